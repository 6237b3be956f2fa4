package client

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

// refusedWatch returns the response that clientv3 gives for a watch that the server would not
// create. Only clientv3 can make one whose Err is the bare reason, so this has its watcher fail
// to open a stream.
func refusedWatch(reason string) clientv3.WatchResponse {
	w := clientv3.NewWatchFromWatchClient(refusingStub(reason), nil)
	defer w.Close()
	return <-w.Watch(context.Background(), "")
}

type refusingStub string

func (reason refusingStub) Watch(context.Context, ...grpc.CallOption) (pb.Watch_WatchClient, error) {
	return nil, errors.New(string(reason))
}
