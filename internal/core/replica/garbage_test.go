//go:build !race

// The race detector makes pools drop a share of what they are given.

package replica_test

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A round of the log allocates, but the puts in it hardly may: with two replicas slow, a collection on any other is everybody's pause.
func TestAPutAllocatesLittleButItsRecordAtItsFrontend(t *testing.T) {
	const few, many = 40, 400
	s := newScript(t)
	s.play(t, "cluster size=3")
	n := s.node("r2")
	body, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k"), Value: []byte("value")})
	calls, commands := make([]service.Call, many), make([]api.Command, many)
	var sent, answered uint64
	done := func(a service.Answer) { must(a.Err); answered++ }
	allAnswered := func() bool { return answered == sent }
	allocations := func(puts int) float64 {
		return testing.AllocsPerRun(20, func() {
			for i := range puts {
				sent++
				commands[i] = api.Command{Op: api.Op_OP_PUT, Body: body, Session: 7, Sequence: sent, LowestUnanswered: answered + 1, Born: 1}
				calls[i] = service.Call{Command: &commands[i], Done: done}
				n.replica.Submit(&calls[i], store.Write, n.now)
			}
			s.waitFor("the answers", allAnswered)
		})
	}
	if each := (allocations(many) - allocations(few)) / (many - few); each >= 1.5 { // Its record at its frontend is one.
		t.Errorf("each further put allocates %.2f objects on the three replicas", each)
	}
}
