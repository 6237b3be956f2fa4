package snapshot

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

// Stall is how long a backup may make no progress before it counts as hung. It is far above the
// pause between two chunks, and above a sync of syncBytes on any disk that can keep backups.
const Stall = 10 * time.Second

// Health follows one replica's scheduled backups, and says what is wrong with them. It works out hung and overdue
// backups when it is asked, so it needs nothing of a schedule that is stuck in its folder.
//
// The schedule calls Expect with each turn, Progress while it works, and End after each attempt. A failure stands
// until an attempt succeeds. The zero value has no trouble, and its methods are safe for concurrent use.
type Health struct {
	mu       sync.Mutex
	savedAt  time.Time // when the newest backup began, or zero
	dueAt    time.Time // the earliest turn that has no backup yet, or zero
	activeAt time.Time // the latest progress of the attempt under way, or zero between attempts
	failure  error     // of the latest attempt
}

// Expect notes a turn. An earlier one that has no backup yet still counts.
func (h *Health) Expect(turn time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.dueAt.IsZero() {
		h.dueAt = turn
	}
}

// Progress notes that an attempt has begun, or got further.
func (h *Health) Progress(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.activeAt = now
}

// End notes how an attempt ended. SavedAt is when the newest backup began, or zero if the attempt saved and found none.
// An attempt can both save a backup and fail, if it cannot remove old ones.
func (h *Health) End(savedAt time.Time, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.activeAt, h.failure = time.Time{}, err
	if !savedAt.IsZero() {
		h.savedAt, h.dueAt = savedAt, time.Time{}
	}
}

// SavedAt returns when the newest backup began, or zero if none is known.
func (h *Health) SavedAt() time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.savedAt
}

// Trouble returns a clause for an operator, or "" if all is well. A backup is overdue once the next one's turn has come too.
func (h *Health) Trouble(now time.Time, interval time.Duration) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case !h.activeAt.IsZero() && now.Sub(h.activeAt) >= Stall:
		return fmt.Sprintf("a scheduled backup has hung, with no progress for over %.0f s", Stall.Seconds())
	case h.failure != nil:
		// A path may be any bytes, and the clause travels in a protobuf string.
		return "scheduled backups are failing: " + strings.ToValidUTF8(h.failure.Error(), "?")
	case !h.dueAt.IsZero() && now.Sub(h.dueAt) >= max(interval, Stall):
		return "a scheduled backup is overdue by more than --backup-interval"
	}
	return ""
}

// Follow returns a writer that passes its bytes to w, and counts each finished write as progress.
func (h *Health) Follow(w io.Writer) io.Writer { return followedWriter{w, h} }

type followedWriter struct {
	out    io.Writer
	health *Health
}

func (w followedWriter) Write(b []byte) (int, error) {
	defer func() { w.health.Progress(time.Now()) }()
	return w.out.Write(b)
}
