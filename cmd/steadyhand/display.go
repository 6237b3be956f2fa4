package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
)

// displayFlags say how, and how often, a command shows its report.
type displayFlags struct {
	json, watch bool
	interval    time.Duration
}

// A showFunc takes one look, writes its report, and says whether all is well.
type showFunc func(context.Context, io.Writer) (well bool, err error)

func (d *displayFlags) register(cmd *cobra.Command, interval time.Duration) {
	cmd.Flags().BoolVar(&d.json, "json", false, "print each report as one line of JSON")
	cmd.Flags().BoolVarP(&d.watch, "watch", "w", false, "keep looking until interrupted")
	cmd.Flags().DurationVar(&d.interval, "interval", interval, "the time between looks, with --watch")
}

// run returns unwell if it takes a single look, and that is not well.
func (d *displayFlags) run(cmd *cobra.Command, show showFunc, unwell error) error {
	if d.watch {
		return d.keepShowing(cmd.Context(), cmd.OutOrStdout(), show)
	}
	well, err := show(cmd.Context(), cmd.OutOrStdout())
	if err == nil && !well {
		return unwell
	}
	return err
}

func (d *displayFlags) write(out io.Writer, report interface{ WriteText(io.Writer) error }) error {
	if d.json {
		return json.NewEncoder(out).Encode(report)
	}
	return report.WriteText(out)
}

// keepShowing redraws a terminal, and appends to anything else.
func (d *displayFlags) keepShowing(ctx context.Context, out io.Writer, show showFunc) error {
	const clearScreen = "\x1b[H\x1b[J"
	if d.interval <= 0 {
		return errors.New("--interval must be positive")
	}
	separator := "\n"
	if isTerminal(out) {
		separator = clearScreen
	}
	ticker := time.NewTicker(d.interval)
	defer ticker.Stop()
	for {
		var frame bytes.Buffer
		if !d.json {
			fmt.Fprintf(&frame, "%s%s\n", separator, time.Now().Format(time.DateTime))
		}
		if _, err := show(ctx, &frame); err != nil || ctx.Err() != nil {
			return err
		}
		if _, err := frame.WriteTo(out); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
