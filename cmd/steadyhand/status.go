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

	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

func init() { root.AddCommand(statusCommand()) }

type statusFlags struct {
	clusterFlags
	json, watch bool
	interval    time.Duration
}

func statusCommand() *cobra.Command {
	var s statusFlags
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show who leads, who is slow and why, and what anyone is waiting for",
		Long: `Ask the replicas at once, and show what they know. Each answers from its own memory, so this
works without a quorum, and one that has been judged slow is not waited for. A member that does
not answer, or is not among the endpoints, is described as the others see it. With authentication
on, it takes a user: give --user, or a --cert that names one.

LAG is in log entries. CALLS/S, P99 and FSYNC (also a p99) cover the last second.

The exit code is 0 if every endpoint answered, every member is serving, there is a leader, all
have one history, and no member or relay is judged slow. Otherwise it is 1. With --watch it is 0 once
interrupted. Give every member's endpoint: one that is cut off may be serving a history of its own.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := s.check(); err != nil {
				return err
			}
			if s.watch {
				return s.keepShowing(cmd.Context(), cmd.OutOrStdout())
			}
			healthy, err := s.show(cmd.Context(), cmd.OutOrStdout())
			if err == nil && !healthy {
				err = errors.New("the cluster is not in full health")
			}
			return err
		},
	}
	s.register(cmd, 500*time.Millisecond)
	cmd.Flags().BoolVar(&s.json, "json", false, "print each report as one line of JSON")
	cmd.Flags().BoolVarP(&s.watch, "watch", "w", false, "keep looking until interrupted")
	cmd.Flags().DurationVar(&s.interval, "interval", 500*time.Millisecond, "the time between looks, with --watch")
	return cmd
}

func (s *statusFlags) show(ctx context.Context, out io.Writer) (healthy bool, err error) {
	report := survey.Summarize(survey.Glance(ctx, s.endpoints, s.access(), s.timeout))
	if s.json {
		return report.Healthy, json.NewEncoder(out).Encode(report)
	}
	return report.Healthy, report.WriteText(out)
}

// keepShowing redraws a terminal, and appends to anything else.
func (s *statusFlags) keepShowing(ctx context.Context, out io.Writer) error {
	const clearScreen = "\x1b[H\x1b[J"
	if s.interval <= 0 {
		return errors.New("--interval must be positive")
	}
	separator := "\n"
	if isTerminal(out) {
		separator = clearScreen
	}
	ticker := time.NewTicker(s.interval)
	defer ticker.Stop()
	for {
		var frame bytes.Buffer
		if !s.json {
			fmt.Fprintf(&frame, "%s%s\n", separator, time.Now().Format(time.DateTime))
		}
		if _, err := s.show(ctx, &frame); err != nil || ctx.Err() != nil {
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
