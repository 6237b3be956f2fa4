package main

import (
	"errors"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quarrystone/steadyhand/internal/observe/audit"
)

// auditFlags are off by default, since the log needs a place and a rotation that only the operator can choose. Turn it on
// where several teams share a cluster, to learn who changed what. See journal/audit-log.md.
func auditFlags(f *pflag.FlagSet, cfg *audit.Config) {
	f.StringVar(&cfg.Path, "audit-log", "", "append a JSON line to this file for each administrative change and each denial (default: log none)")
	f.StringArrayVar(&cfg.Prefixes, "audit-prefix", nil, "also log the writes and deletes under this prefix in --audit-log; may be repeated, or be a list with commas")
	prefix := f.Lookup("audit-prefix")
	prefix.Value = prefixList{prefix.Value, prefix.Value.(pflag.SliceValue)}
}

// A prefixList reads the flag as package etcdflags reads the variable and the file, where commas separate prefixes. A prefix that has
// a comma is still covered, by its part before that. It refuses what etcdflags would drop or trim, so that no prefix goes unlogged unnoticed.
type prefixList struct {
	pflag.Value
	pflag.SliceValue
}

func (l prefixList) Set(list string) error {
	for prefix := range strings.SplitSeq(list, ",") {
		if prefix == "" || prefix != strings.TrimSpace(prefix) {
			return errors.New("a prefix may not be empty, nor begin or end with a space")
		}
		if err := l.Value.Set(prefix); err != nil {
			return err
		}
	}
	return nil
}
