package relay

import (
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// classify says whether a command needs an identity, and whether it is a transaction that only reads. One beyond the
// default limits is taken for a write, since the replicas' limits may be higher, and each copy would then run.
func classify(c *api.Command) (isWrite, isRead bool) {
	kind, err := store.Check(c.Op, c.Body)
	if err != nil {
		return errors.Is(err, rpctypes.ErrGRPCRequestTooLarge) || errors.Is(err, rpctypes.ErrGRPCTooManyOps), false
	}
	return kind == store.Write, kind != store.Write && c.Op == api.Op_OP_TXN
}

// OnlyReads reports whether a command may be run any number of times.
func OnlyReads(command *api.Command) bool {
	c := call{Call: &service.Call{Command: command}, isRead: command.Op == api.Op_OP_RANGE}
	if command.Op == api.Op_OP_TXN {
		_, c.isRead = classify(command)
	}
	return c.changesNothing()
}
