package frontend

import (
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/limits/writerate"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// This file slows ordinary writes while a quorum's checkpoints need that: see package writerate. Renewals never wait here.

// SetWriteRate is told, before each Step, the bytes a second that the cluster's writes may take. Zero means any number.
func (f *Frontend) SetWriteRate(v View, bytesASecond float64) {
	f.view = v
	frontends := max(len(v.Roster.GetMembers()), 1)
	// Together they save up one second's writes, so that the backlog of a short stall need not wait.
	f.slowed.SetRate(f.division.Part(bytesASecond, frontends, v.Now), int(bytesASecond)/frontends, v.Now)
	for c, advance, ok := f.slowed.Pop(); ok; c, advance, ok = f.slowed.Pop() {
		if !answered(c) {
			c.advance = advance
			f.waiting[admission.Ordinary].push(c)
		}
	}
	if at, waiting := f.slowed.Due(); waiting {
		f.cfg.Effects.WakeAt(max(at, v.Now+f.cfg.BatchSpacing))
	}
}

// queueWrite lets a new write wait for a batch, once it has been paid for.
func (f *Frontend) queueWrite(c *call) {
	if bytes := c.Command.SizeVT(); f.slowed.Pass(bytes) {
		f.waiting[admission.Ordinary].push(c)
	} else {
		f.slowed.Push(writerate.Sender{Holder: c.Holder(), Adds: store.Adds(c.Command)}, c, bytes)
		f.again()
	}
}

// Wrote is told what each logged command has added to the history, before AnswerWrite.
func (f *Frontend) Wrote(b *wire.Batch, i int, written int) {
	logged := b.Commands[i].SizeVT()
	if b.Incarnation != f.cfg.Incarnation {
		f.division.OthersWrote(max(logged, written))
		return
	}
	hidden := 0
	if written > 2*logged { // A checkpoint holds an ordinary put in a few bytes more or less.
		hidden = written - logged
	}
	// A deletion is not charged. Each key that it marks was paid for when it was put.
	if hidden == 0 && f.slowed.Idle() || !store.Adds(b.Commands[i]) {
		return
	}
	sender, advance := writerate.Sender{Adds: true}, 0
	if c := f.callFor(b, b.Commands[i]); c != nil {
		sender.Holder, advance = c.Holder(), c.advance
		c.advance = 0
	}
	// A write that adds more than its free cost is a costly one, which owesForHistory holds back.
	f.slowed.Charge(sender, hidden, advance, min(hidden, store.FreeCost(0)))
}

// owesForHistory reports whether a costly write must not have its turn yet, because its sender has yet to pay for an earlier one.
func (f *Frontend) owesForHistory(c *call) bool {
	return !answered(c) && c.write && f.slowed.InDebt(writerate.Sender{Holder: c.Holder(), Adds: true}) && store.Adds(c.Command)
}
