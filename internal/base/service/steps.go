package service

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// Lock, Campaign, Observe and RangeStream are each made of several commands, their steps. The first step pays for the whole
// call against its user's rate, and the later ones are marked with an api.Step. A server believes its own marks and
// a trusted relay's. Anyone else's is only a claim, which package throttle checks with KindOfStep.

type paidKey struct{}

// WithSteps returns the context of a call whose commands count as one.
func WithSteps(ctx context.Context) context.Context {
	if ctx.Value(paidKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, paidKey{}, new(atomic.Bool))
}

// StepOf returns the mark for the next command that is made with a context.
func StepOf(ctx context.Context) api.Step {
	if paid, ok := ctx.Value(paidKey{}).(*atomic.Bool); ok && paid.Load() {
		return api.Step_STEP_PAID
	}
	return api.Step_STEP_NONE
}

// NoteStep is told the answer to each command that was made with a context.
func NoteStep(ctx context.Context, a Answer) {
	if paid, ok := ctx.Value(paidKey{}).(*atomic.Bool); ok && a.Outcome == Final {
		paid.Store(true)
	}
}

// A StepKind says which step of the Lock and Election services a command could be.
type StepKind uint8

// The kinds. They must follow package locks.
const (
	NoLockStep StepKind = iota
	// OpeningStep is the read of its own key with which a contender begins.
	OpeningStep
	// JoiningStep is the write that then puts the key in its line.
	JoiningStep
	// WaitingStep is any that follows, or an observer's read of the head of its line: see MayOutlastToken.
	WaitingStep
)

// KindOfStep goes by the command alone, so it shows only that the command can do no more than such a step.
func KindOfStep(c *api.Command) StepKind {
	if len(c.Body) > api.SmallFrameBytes {
		return NoLockStep
	}
	var read pb.RangeRequest
	if c.Op == api.Op_OP_RANGE && proto.Unmarshal(c.Body, &read) == nil && readsHeadOfLine(&read) {
		return WaitingStep
	}
	var txn pb.TxnRequest
	if c.Op != api.Op_OP_TXN || proto.Unmarshal(c.Body, &txn) != nil {
		return NoLockStep
	}
	name, key, found := contenderOf(&txn)
	if !found {
		return NoLockStep
	}
	readsKey := func(ops []*pb.RequestOp) bool {
		return len(ops) == 1 && proto.Equal(ops[0].GetRequestRange(), &pb.RangeRequest{Key: key})
	}
	switch {
	case isWaitersTxn(&txn, name, key):
		return WaitingStep
	case len(txn.Compare) == 0 || !readsKey(txn.Failure):
		return NoLockStep
	case len(txn.Compare) == 1 && txn.Compare[0].Result == api.UnchangedSince && readsKey(txn.Success):
		return OpeningStep
	case putsContender(txn.Success[0], key) && isWaitersTxn(&pb.TxnRequest{Compare: txn.Compare, Success: txn.Success[1:]}, name, key):
		return JoiningStep
	}
	return NoLockStep
}

// readsHeadOfLine allows any revision, and clears it.
func readsHeadOfLine(read *pb.RangeRequest) bool {
	read.Revision = 0
	return proto.Equal(read, HeadOfLine(bytes.TrimSuffix(read.Key, slash)))
}

// contenderOf returns the key NAME/LEASE that a transaction begins with, if it does.
func contenderOf(txn *pb.TxnRequest) (name, key []byte, found bool) {
	if len(txn.Success) == 0 {
		return nil, nil, false
	}
	key = txn.Success[0].GetRequestRange().GetKey()
	if len(txn.Compare) > 0 {
		key = txn.Compare[0].Key
	}
	lease := len(key) - len(bytes.TrimRight(key, "-0123456789abcdef"))
	name, inLine := bytes.CutSuffix(key[:len(key)-lease], slash)
	return name, key, lease > 0 && inLine
}

// isWaitersTxn reports whether a transaction only deletes a contender's key, writes it again unchanged or after its eviction, and reads no value.
func isWaitersTxn(txn *pb.TxnRequest, name, key []byte) bool {
	failure := txn.Failure
	if undoesEviction(txn, key) {
		failure = failure[1:]
	}
	foreign := func(c *pb.Compare) bool {
		return !bytes.Equal(c.Key, key) || len(c.RangeEnd) > 0 || c.Target != pb.Compare_CREATE && c.Target != pb.Compare_MOD
	}
	return !slices.ContainsFunc(txn.Compare, foreign) &&
		!slices.ContainsFunc(slices.Concat(txn.Success, failure), func(op *pb.RequestOp) bool { return !isContendersStep(op, name, key) })
}
