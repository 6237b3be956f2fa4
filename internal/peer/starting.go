package peer

import (
	"context"
	"net"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A member that is reading its data folder can answer no greeting, yet its peers must not take it for gone.
// So it sends a notice ahead of the answer. That has the form of a refusal, which needs no cluster version.

const (
	startingNotice = "it is still reading its data folder"
	// noticeAfter spares a quick start the notices.
	noticeAfter = 250 * time.Millisecond
)

// HoldUntil keeps an incoming connection waiting until started is closed, and tells the caller why.
// It closes the connection, and returns false, if ctx ends first or the caller must have given up.
func (t *Transport) HoldUntil(ctx context.Context, conn net.Conn, started <-chan struct{}) bool {
	ctx, cancel := context.WithTimeout(ctx, maxHelloTimeout+noticeAfter)
	defer cancel()
	notice := time.After(noticeAfter)
	for {
		select {
		case <-started:
			return true
		case <-notice:
			_ = writeHello(conn, &wire.Hello{ClusterId: t.cfg.ClusterID, From: t.cfg.ID, Refusal: startingNotice}) // The caller will call again.
		case <-ctx.Done():
			_ = conn.Close()
			return false
		}
	}
}

// IsStarting reports whether a peer is running, but has yet to read its data folder.
func (t *Transport) IsStarting(id uint64) bool {
	r := t.route(id)
	if r == nil {
		return false
	}
	until := r.startingUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// readAnswer returns the answer to a greeting. It passes on any notice that comes first, unless noticed is nil.
func readAnswer(l *link, noticed func(*wire.Hello)) (*wire.Hello, error) {
	answer, err := readHello(l.reader)
	if answer.GetRefusal() != startingNotice {
		return answer, err
	}
	if noticed != nil {
		noticed(answer)
	}
	return readHello(l.reader)
}
