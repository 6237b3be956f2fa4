package frontend

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestACopyThatOutlivesTheFirstGivesBackItsOwnShare(t *testing.T) {
	f := New(Config{Incarnation: 1, Room: admission.Bytes{1 << 20, 1 << 20}, BatchBytes: 1 << 10, CallTimeout: time.Minute})
	for copies := 1; copies <= 2; copies++ {
		command := &api.Command{Op: api.Op_OP_PUT, Session: 7, Sequence: 1, Body: make([]byte, 100*copies)}
		request := &service.Call{Command: command, Timeout: time.Duration(copies) * time.Second, Done: func(service.Answer) {}}
		f.Submit(View{Serving: true}, request, store.Write, 0)
	}
	for second, want := range []int{300 + 2*callOverhead, 200 + callOverhead, 0} {
		f.ExpireWrites(View{Now: time.Duration(second) * time.Second})
		if f.HeldBytes() != want {
			t.Errorf("after %d s it holds %d bytes, want %d", second, f.HeldBytes(), want)
		}
	}
}
