package audit

import (
	"strconv"
	"time"
)

// A Line is one line of the file. docs/quotas.md describes its fields.
type Line struct {
	Time     time.Time `json:"time"`
	Member   string    `json:"member"`
	Action   string    `json:"action"`
	User     string    `json:"user,omitempty"`
	Client   string    `json:"client,omitempty"`
	Relay    string    `json:"relay,omitempty"`
	Outcome  Outcome   `json:"outcome,omitempty"`
	Error    string    `json:"error,omitempty"`
	Revision int64     `json:"revision,omitempty"`
	// Repeated says that the call was answered with the result of an earlier one, whose request ID it had.
	Repeated bool     `json:"repeated,omitempty"`
	Details  Details  `json:"details,omitempty"`
	Changes  []Change `json:"changes,omitempty"`
	// Since and Lost are a gap's. Lost counts lines by their class, and is absent if a crash has lost the count too.
	Since time.Time         `json:"since,omitzero"`
	Lost  map[string]uint64 `json:"lost,omitempty"`
}

// An Outcome says how an action ended.
type Outcome string

// These are the outcomes.
const (
	OK      Outcome = "ok"
	Failed  Outcome = "failed"
	Denied  Outcome = "denied"
	Unknown Outcome = "unknown" // it may have been applied, or may be yet
)

// Details say what an action was about. Whatever a client chose must have been through escape.
type Details map[string]string

// A Change is a put or a delete.
type Change struct {
	Op       string `json:"op"`
	Key      string `json:"key"`
	RangeEnd string `json:"range_end,omitempty"`
	Lease    string `json:"lease,omitempty"`
	Deleted  *int64 `json:"deleted,omitempty"` // how many keys, if the delete is known to have run
}

// bytes is about the memory that the line holds.
func (l *Line) bytes() int {
	size := lineBytes + len(l.User) + len(l.Error)
	for _, text := range l.Details {
		size += len(text)
	}
	for _, c := range l.Changes {
		size += lineBytes/4 + len(c.Key) + len(c.RangeEnd)
	}
	return size
}

// escape returns a copy of some text as it would stand in a Go string literal, so that every byte can be recovered and none can
// move a terminal's cursor. What is too long ends in `\...`, which no text is escaped to.
func escape[T string | []byte](text T) string {
	quoted := strconv.Quote(string(text[:min(len(text), textBytes)]))
	if quoted = quoted[1 : len(quoted)-1]; len(text) > textBytes {
		return quoted + `\...`
	}
	return quoted
}

// ID formats a member's or a lease's as etcdctl does. Zero, which means none, is empty.
func ID[T int64 | uint64](id T) string {
	if id == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(id), 16)
}
