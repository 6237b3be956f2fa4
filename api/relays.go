package api

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// These are the verdicts against a relay.
const (
	RelaySilent  = "silent"
	RelayStarved = "cpu"
	RelayCutOff  = "cut off"
)

// CheckRelayName refuses what could not be shown as one line of a terminal.
func CheckRelayName(name string) error {
	unprintable := func(r rune) bool { return !unicode.IsPrint(r) }
	if name == "" || len(name) > 256 || !utf8.ValidString(name) || strings.ContainsFunc(name, unprintable) {
		return errors.New("a relay's name must be printable text of 1 to 256 bytes")
	}
	return nil
}

// FreshestReports sorts reports by name, and keeps the latest of each relay.
func FreshestReports(reports []*RelayReport) []*RelayReport {
	slices.SortFunc(reports, func(a, b *RelayReport) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Id, b.Id), cmp.Compare(a.Age, b.Age))
	})
	return slices.CompactFunc(reports, func(a, b *RelayReport) bool { return a.Name == b.Name && a.Id == b.Id })
}
