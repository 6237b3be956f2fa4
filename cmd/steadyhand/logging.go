package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"

	"github.com/spf13/pflag"

	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/node/logqueue"
)

// logFlags say how a replica writes its log. They are etcd's.
type logFlags struct{ level, format string }

func (l *logFlags) register(f *pflag.FlagSet) {
	f.StringVar(&l.level, "log-level", "info", "debug, info, warn or error")
	f.StringVar(&l.format, "log-format", "console", "console for key=value lines, or json")
}

// open gives cfg a log on standard error. Its LogOutput must be closed.
func (l *logFlags) open(cfg *node.Config) error {
	var level slog.Level
	if slices.Contains([]string{"dpanic", "panic", "fatal"}, l.level) {
		level = slog.LevelError + 1 // What ends the program is printed, and not logged.
	} else if err := level.UnmarshalText([]byte(cmp.Or(l.level, "info"))); err != nil {
		return fmt.Errorf("--log-level must be debug, info, warn or error, not %q", l.level)
	}
	if l.format != "" && l.format != "console" && l.format != "json" {
		return fmt.Errorf("--log-format must be console or json, not %q", l.format)
	}
	cfg.LogOutput = logqueue.New(os.Stderr)
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: addressAsText}
	if cfg.Log = slog.New(slog.NewTextHandler(cfg.LogOutput, options)); l.format == "json" {
		cfg.Log = slog.New(slog.NewJSONHandler(cfg.LogOutput, options))
	}
	return nil
}

// addressAsText keeps JSON from spelling out the fields of an address.
func addressAsText(_ []string, a slog.Attr) slog.Attr {
	if address, ok := a.Value.Any().(net.Addr); ok {
		return slog.String(a.Key, address.String())
	}
	return a
}
