// Command performance measures Steadyhand with its lab, and draws the plots of
// docs/performance.md. It is a module of its own, to keep the plotting libraries out of the
// server. Run it through scripts/performance.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
)

const usage = `Usage: scripts/performance [COMMAND]

  draw              redraw the plots from the saved data (the default)
  measure [flags]   measure, print the new rows, merge them and redraw; -h lists the flags
  merge [FILE]      merge rows that measure printed, from FILE or standard input, and redraw;
                    they replace the saved rows of the same experiment and system
  print             print the saved data`

// folder holds the data and the plots, relative to the repository's root.
const folder = "docs/performance"

var dataFile = filepath.Join(folder, "data.csv")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:])
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	if len(args) == 0 {
		return save(nil)
	}
	switch args[0] {
	case "draw":
		return save(nil)
	case "measure":
		return measureCommand(ctx, args[1:])
	case "merge":
		var in io.Reader = os.Stdin
		if len(args) > 1 {
			file, err := os.Open(args[1])
			if err != nil {
				return err
			}
			defer file.Close()
			in = file
		}
		rows, err := readRows(in)
		if err == nil && len(rows) == 0 {
			err = errors.New("there are no rows to merge")
		}
		if err != nil {
			return err
		}
		return save(rows)
	case "print":
		rows, err := savedRows()
		return errors.Join(err, writeRows(os.Stdout, rows))
	}
	return errors.New(usage) //nolint:staticcheck // It is a page of help, not a phrase.
}

func measureCommand(ctx context.Context, args []string) error {
	var m measurer
	flags := flag.NewFlagSet("measure", flag.ExitOnError)
	only := flags.String("only", strings.Join(experiments, ","), "the experiments to run; load/etcd is one system of one experiment")
	flags.IntVar(&m.repeats, "repeats", 1, "go through the runs this many times")
	flags.Float64Var(&m.scale, "scale", 1, "multiply rates, keys and clients by this; any other value than 1 saves nothing")
	flags.StringVar(&m.baseline, "baseline", "", "the baseline's binary (default: build commit "+baselineCommit+")")
	flags.StringVar(&m.etcd, "etcd", "etcd", "etcd's binary")
	_ = flags.Parse(args) // it exits on an error
	runs, err := choose(strings.Split(*only, ","))
	if err != nil {
		return err
	}
	rows, err := m.measure(ctx, runs)
	if len(rows) == 0 {
		return err
	}
	if err = errors.Join(err, writeRows(os.Stdout, rows)); m.scale != 1 || ctx.Err() != nil {
		return err
	}
	return errors.Join(err, save(rows))
}

// save merges rows into the data file, and redraws.
func save(fresh []row) error {
	rows, err := savedRows()
	if err != nil {
		return err
	}
	rows = merge(rows, fresh)
	var text strings.Builder
	if err := writeRows(&text, rows); err != nil {
		return err
	}
	if err := os.WriteFile(dataFile, []byte(text.String()), 0o644); err != nil {
		return err
	}
	return draw(rows, folder)
}

func savedRows() ([]row, error) {
	file, err := os.Open(dataFile)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readRows(file)
}
