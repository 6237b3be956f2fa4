package service

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// PublicWaiting is Waiting for a caller who may be no user. With authentication on, members are named by their IDs.
func (s *Status) PublicWaiting() string {
	if !s.AuthEnabled || s.Waiting == "" {
		return s.Waiting
	}
	var public strings.Builder
	for rest, startsWord := s.Waiting, true; rest != ""; {
		if id, length := s.memberNamedAt(rest); startsWord && length > 0 {
			fmt.Fprintf(&public, "%x", id)
			rest = rest[length:]
			continue
		}
		public.WriteByte(rest[0])
		rest, startsWord = rest[1:], !isWordByte(rest[0])
	}
	return public.String()
}

// memberNamedAt finds the longest name or URL of a member with which text begins, as whole words. The length is zero if there is none.
func (s *Status) memberNamedAt(text string) (id uint64, length int) {
	for _, m := range s.Members {
		for _, names := range [][]string{{m.Name}, m.PeerURLs, m.ClientURLs} {
			for _, name := range names {
				if after, found := strings.CutPrefix(text, name); found && len(name) > length && (after == "" || !isWordByte(after[0])) {
					id, length = m.ID, len(name)
				}
			}
		}
	}
	return id, length
}

func isWordByte(b byte) bool { return unicode.IsLetter(rune(b)) || unicode.IsDigit(rune(b)) }

// Nameless returns a copy of s whose members have no names, zones or URLs, so that Label gives their IDs.
func (s *Status) Nameless() *Status {
	out := *s
	out.Waiting, out.Members = s.PublicWaiting(), slices.Clone(s.Members)
	for i := range out.Members {
		m := &out.Members[i]
		m.Name, m.Zone, m.PeerURLs, m.ClientURLs = "", "", nil, nil
	}
	return &out
}
