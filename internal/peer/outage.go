package peer

import (
	"context"
	"errors"
	"log/slog"
	"time"
)

const (
	// outageGrace keeps a peer's restart out of the log.
	outageGrace       = time.Second
	repeatOutageEvery = 30 * time.Second
)

// An outage logs why one peer cannot be called, but not at each attempt. Only one goroutine may use it.
type outage struct {
	log   *slog.Logger
	dueAt time.Time
}

func newOutage(log *slog.Logger) *outage {
	return &outage{log: log, dueAt: time.Now().Add(outageGrace)}
}

// note does nothing on a nil outage.
func (o *outage) note(address string, err error) {
	if o == nil || err == nil || errors.Is(err, context.Canceled) || time.Now().Before(o.dueAt) {
		return
	}
	o.dueAt = time.Now().Add(repeatOutageEvery)
	o.log.Warn("a peer cannot be reached", "address", address, "error", err)
}
