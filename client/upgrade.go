package client

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// FinalizeUpgrade moves the cluster to the newest cluster version that any member can run, which must be atLeast or more.
// It is refused, with their names, if any members are absent or cannot run that. It cannot be undone.
// The client must be from New, and be root's if authentication is on.
func FinalizeUpgrade(ctx context.Context, cli *clientv3.Client, atLeast uint32) (*api.FinalizeResponse, error) {
	out, err := ownCommand[finalizeResponse](ctx, cli, api.Op_OP_FINALIZE_UPGRADE, write, &api.FinalizeRequest{AtLeast: atLeast})
	if err != nil {
		return nil, err
	}
	return &out.FinalizeResponse, nil
}

// ownCommand sends a command for which clientv3 has no method.
func ownCommand[R any, P interface {
	*R
	response
}](ctx context.Context, cli *clientv3.Client, op api.Op, class class, in proto.Message) (*R, error) {
	own, ok := cli.KV.(*kv)
	if !ok {
		return nil, errors.New("steadyhand: this call needs a client from client.New, whose KV has not been replaced")
	}
	out, err := command[R, P](ctx, own.r, op, class, in)
	return out, clientv3.ContextError(ctx, err)
}

type finalizeResponse struct{ api.FinalizeResponse }

func (*finalizeResponse) GetHeader() *pb.ResponseHeader { return nil }
