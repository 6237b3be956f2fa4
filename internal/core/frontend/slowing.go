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
	part := f.division.Part(bytesASecond, len(v.Roster.GetMembers()), v.Now)
	f.slowed.SetRate(part, int(part*EmptyBatchAfter.Seconds()), v.Now)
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
	if written <= 2*logged { // A checkpoint holds an ordinary put in a few bytes more or less.
		return
	}
	sender, advance := writerate.Sender{Adds: true}, 0
	if c := f.callFor(b, b.Commands[i]); c != nil {
		sender, advance = writerate.Sender{Holder: c.Holder(), Adds: store.Adds(c.Command)}, c.advance
	}
	f.slowed.Charge(sender, written-logged, advance)
}

// owesForHistory reports whether a costly write must not have its turn yet. Its sender may have had thousands
// pass for small, before the first was seen to add much.
func (f *Frontend) owesForHistory(c *call) bool {
	return !answered(c) && c.write && c.advance == 0 && f.slowed.InDebt(writerate.Sender{Holder: c.Holder(), Adds: true}) && store.Adds(c.Command)
}
