package client

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// maxIdleCalls is how many finished calls a client keeps for reuse.
const maxIdleCalls = 32

// A callTable holds the calls whose callers are waiting, which is what bounds it. No ID is used twice, by a call or by a watch.
type callTable struct {
	scheduler *scheduler

	byID           map[uint64]*call
	lastID         uint64
	idle           []*call // for reuse
	bytes          int     // of the calls' bodies
	begunSinceSend uint32  // calls, renewals aside; see api.Request.HeldBack
}

func (t *callTable) newID() uint64 {
	t.lastID++
	return t.lastID
}

func (t *callTable) add(op api.Op, class class, body []byte, now time.Time) (c *call) {
	if n := len(t.idle); n > 0 {
		c, t.idle = t.idle[n-1], t.idle[:n-1]
	} else {
		c = &call{wake: make(chan struct{}, 1)}
	}
	c.id, c.class, c.paid, c.began = t.newID(), class, true, now
	c.command.Op, c.command.Body = op, body
	t.byID[c.id] = c
	t.bytes += len(body)
	if class != renewal {
		t.begunSinceSend++
	}
	return c
}

// rename gives c a new ID, so that no answer to an earlier copy reaches it.
func (t *callTable) rename(c *call) {
	delete(t.byID, c.id)
	c.id = t.newID()
	t.byID[c.id] = c
}

func (t *callTable) remove(c *call) {
	t.bytes -= len(c.command.Body)
	delete(t.byID, c.id)
	if len(t.byID) == 0 {
		t.scheduler.rest()
	}
	if len(t.idle) < maxIdleCalls {
		*c = call{wake: c.wake}
		t.idle = append(t.idle, c)
	}
}

// takeHeldBack returns the HeldBack of a request that is about to be sent.
func (t *callTable) takeHeldBack() uint32 {
	others := max(t.begunSinceSend, 1) - 1
	t.begunSinceSend = 0
	return others
}

func (t *callTable) owesWrite(l *link) bool {
	for _, c := range t.byID {
		if c.class == write && c.route.Awaits(l.endpoint.route) {
			return true
		}
	}
	return false
}

func (t *callTable) rescheduleAll() {
	for _, c := range t.byID {
		t.scheduler.reschedule(c)
	}
}
