package frontend

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A rig is a frontend whose batches wait until a test applies them.
type rig struct {
	*Frontend
	view      View
	forwarded []*wire.Batch
	sequence  uint64
}

const rigSpacing = 400 * time.Microsecond

func newRig() *rig {
	r := &rig{view: View{Now: time.Second, Serving: true, HasLeader: true}}
	r.Frontend = New(Config{
		Incarnation: 1, Room: admission.Bytes{1 << 30, 1 << 30}, BatchBytes: 1 << 28, BatchSpacing: rigSpacing, CallTimeout: time.Hour, CostUnit: 1 << 20,
		Effects: Effects{
			Forward:  func(b *wire.Batch) { r.forwarded = append(r.forwarded, b) },
			AskIndex: func(uint64, bool) {}, Queued: func(time.Duration) {}, WakeAt: func(time.Duration) {},
		},
	})
	return r
}

// step lets time pass, in which so many calls of a kind come.
func (r *rig) step(passed time.Duration, calls int, kind store.Kind) {
	r.view.Now += passed
	r.view.TickAt = r.view.Now
	for range calls {
		r.sequence++
		client := 2 + r.sequence%600
		command := &api.Command{Op: api.Op_OP_PUT, Session: client, Sequence: r.sequence}
		r.Submit(r.view, &service.Call{Command: command, Client: client, Done: func(service.Answer) {}}, kind, r.view.Now)
	}
	r.Step(r.view)
	r.StepReadRounds(r.view)
}

// BenchmarkWrites reports the time for each of a cluster's writes, of which a fifth come through this frontend.
func BenchmarkWrites(b *testing.B) {
	const calls, frontends = 32, 5
	for _, unanswered := range []int{256, 16384} {
		b.Run(fmt.Sprint(unanswered, "-unanswered"), func(b *testing.B) {
			r := newRig()
			apply := func(batch *wire.Batch) {
				for i, command := range batch.Commands {
					r.Awaits(command)
					r.AnswerWrite(r.view, batch, i, store.Result{})
				}
			}
			for range unanswered / calls {
				r.step(time.Millisecond, calls, store.Write)
			}
			for b.Loop() {
				r.step(time.Millisecond, calls, store.Write)
				batch := r.forwarded[0]
				r.forwarded = r.forwarded[1:]
				apply(batch)
				r.BatchApplied(r.view, batch.Number, false)
				for range frontends - 1 {
					batch.Incarnation++
					for _, command := range batch.Commands {
						command.Session += 1000
					}
					apply(batch)
				}
			}
			if r.PendingWrites() != unanswered {
				b.Fatalf("%d writes are unanswered", r.PendingWrites())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*calls*frontends), "ns/write")
		})
	}
}
