package store

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

const maxAlarms = 64

var (
	errTooManyAlarms = status.Error(codes.ResourceExhausted, "steadyhand: too many alarms are raised; disarm some first")
)

// alarms are of two kinds. Those that an operator raises block writes until they are disarmed,
// as in etcd. The store's own NOSPACE only reports that the quota has refused a write: it
// blocks nothing, and ends by itself when there is room.
type alarms struct {
	raised []service.Alarm // replaced, never modified
	wanted int64           // the room that ends the store's own alarm; 0 if there is none
}

// hash leaves out wanted, which decides no write's result.
func (a *alarms) hash() (h uint64) {
	for _, alarm := range a.raised {
		h += mix(alarm.Member, uint64(alarm.Type))
	}
	return h
}

// Alarms lists the alarms, which the caller must not modify. The store's own has no member.
func (s *Store) Alarms() []service.Alarm {
	if s.alarms.wanted == 0 {
		return s.alarms.raised
	}
	return append(slices.Clip(s.alarms.raised), service.Alarm{Type: pb.AlarmType_NOSPACE})
}

// noteFull raises the store's own alarm, until the refused write would fit. Growth that no store
// could take, or that is more than one request's, keeps it up only until a tenth of the quota is free.
func (s *Store) noteFull(growth int64) {
	if growth > min(s.quotaLimit, service.DefaultRequestBytes) {
		growth = min(growth, s.quotaLimit/10+1)
	}
	s.alarms.wanted = growth
}

func (s *Store) noteRoom() {
	if !s.noSpace && s.table.liveBytes+s.alarms.wanted <= s.quotaLimit {
		s.alarms.wanted = 0
	}
}

func appendAlarm(b []byte, a service.Alarm) []byte {
	b = appendNested(b, 2, intSize(int64(a.Member))+intSize(int64(a.Type)))
	return appendInt(appendInt(b, 1, int64(a.Member)), 2, int64(a.Type))
}

func (s *Store) listAlarms(kind pb.AlarmType) []byte {
	b := appendHeader(nil, s.rev)
	for _, a := range s.Alarms() {
		if kind == pb.AlarmType_NONE || kind == a.Type {
			b = appendAlarm(b, a)
		}
	}
	return b
}

// alarm raises or disarms one, and answers with it unless there was nothing to disarm.
func (w *writer) alarm(r *request.Request) error {
	all, a := &w.s.alarms, service.Alarm{Member: uint64(r.Second), Type: pb.AlarmType(r.Third)}
	i := slices.Index(all.raised, a)
	w.out = appendHeader(w.out, w.s.rev)
	switch raise := r.First == int64(pb.AlarmRequest_ACTIVATE); {
	case a.Type == pb.AlarmType_NONE:
		return nil
	case raise && i >= 0:
	case raise && len(all.raised) >= maxAlarms:
		return errTooManyAlarms
	case raise:
		all.raised = append(slices.Clip(all.raised), a)
	case i >= 0:
		all.raised = slices.Concat(all.raised[:i], all.raised[i+1:])
	case a.Type == pb.AlarmType_NOSPACE && all.wanted != 0:
		all.wanted = 0
	default:
		return nil
	}
	w.out = appendAlarm(w.out, a)
	return nil
}

// refusal says whether an operator's alarm blocks a write. Renewals always pass.
func (a *alarms) refusal(op api.Op, r *request.Request) (err error) {
	adds := adds(op, r)
	changes := adds || op == api.Op_OP_TXN || op == api.Op_OP_DELETE_RANGE || op == api.Op_OP_COMPACT || op == api.Op_OP_LEASE_REVOKE
	for _, alarm := range a.raised {
		if alarm.Type == pb.AlarmType_CORRUPT && changes {
			return rpctypes.ErrGRPCCorrupt
		}
		if alarm.Type == pb.AlarmType_NOSPACE && adds {
			err = rpctypes.ErrGRPCNoSpace
		}
	}
	return err
}

func adds(op api.Op, r *request.Request) bool {
	return op == api.Op_OP_PUT || op == api.Op_OP_LEASE_GRANT || op == api.Op_OP_TXN && r.Txn.MayPut()
}

func (a *alarms) export(b []byte) []byte {
	b = codec.AppendNumbers(b, a.wanted, int64(len(a.raised)))
	for _, alarm := range a.raised {
		b = codec.AppendNumbers(b, int64(alarm.Member), int64(alarm.Type))
	}
	return b
}

// restore allows for a state that was written before there were alarms.
func (a *alarms) restore(d *codec.Decoder) {
	if *a = (alarms{}); d.Len() == 0 {
		return
	}
	a.wanted = d.Int()
	for n := d.Count(); n > 0; n-- {
		a.raised = append(a.raised, service.Alarm{Member: d.Uint(), Type: pb.AlarmType(d.Int())})
	}
}
