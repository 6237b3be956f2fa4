package top

import (
	"cmp"
	"net"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/quarrystone/steadyhand/api"
)

// cutMark follows a key that has been cut off.
const cutMark = " ..."

// printable quotes a text as Go does, unless a terminal would show it as it is.
func printable(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return text
	}
	return strconv.Quote(text)
}

// word also quotes what could be taken for several words, or for a remark.
func word[T string | []byte](name T) string {
	if strings.ContainsAny(string(name), ` "(`) {
		return strconv.Quote(string(name))
	}
	return printable(string(name))
}

func keyText(key []byte, cut bool) string {
	if cut {
		return word(key) + cutMark
	}
	return word(key)
}

func withUser(user []byte, address string) string {
	if len(user) == 0 {
		return word(address)
	}
	return word(user) + "@" + word(address)
}

func via(c *api.SampledCall) string {
	if c.Relay == "" {
		return ""
	}
	return " via " + word(c.Relay)
}

func callerOf(c *api.SampledCall) string { return withUser(c.User, c.Client) + via(c) }

func hostOf(c *api.SampledCall) string {
	host, _, _ := net.SplitHostPort(c.Client)
	return cmp.Or(word(host), "(Unix socket)") + via(c)
}

// requestOf says what a call did.
func requestOf(c *api.SampledCall) string {
	return strings.TrimSpace(VerbOf(c) + " " + keyText(c.Key, c.KeyCut))
}

// VerbOf names a call's operation.
func VerbOf(c *api.SampledCall) string {
	switch {
	case c.Op == api.Op_OP_RANGE && c.Ranged:
		return "scan"
	case c.Op == api.Op_OP_RANGE:
		return "get"
	case c.Op == api.Op_OP_DELETE_RANGE && !c.Ranged:
		return "delete"
	}
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(c.Op.String(), "OP_"), "_", "-"))
}
