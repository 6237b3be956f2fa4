package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/quarrystone/steadyhand/client"
)

// The examples run against `steadyhand serve` with no flags.
var endpoints = []string{"127.0.0.1:2379"}

// A lock's holder may be paused, lose the lock and not know it. So the lock comes with a fencing
// token, which is higher for each new holder: a resource that remembers the highest token it has
// seen can refuse a former holder.
func Example_lock() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	cli, err := client.New(clientv3.Config{Endpoints: endpoints})
	if err != nil {
		log.Fatal(err)
	}
	defer cli.Close()

	session, err := concurrency.NewSession(cli, concurrency.WithTTL(10), concurrency.WithContext(ctx))
	if err != nil {
		log.Fatal(err)
	}
	defer session.Close()
	lock := concurrency.NewMutex(session, "/locks/scheduler")
	if err := lock.Lock(ctx); err != nil {
		log.Fatal(err)
	}
	defer lock.Unlock(ctx)

	// The token is the revision that created the lock's key. A write to Steadyhand itself needs
	// no token: it can be made conditional on still holding the lock.
	resp, err := cli.Txn(ctx).If(lock.IsOwner()).Then(clientv3.OpGet(lock.Key()), clientv3.OpPut("/plan", "v2")).Commit()
	if err != nil || !resp.Succeeded {
		log.Fatalf("lost the lock: %v", err)
	}
	fmt.Println("fencing token:", resp.Responses[0].GetResponseRange().Kvs[0].CreateRevision)
}

// A write that timed out may have been applied. Repeating it under its identity is safe either way.
func ExampleWithIdentity() {
	cli, err := client.New(clientv3.Config{Endpoints: endpoints})
	if err != nil {
		log.Fatal(err)
	}
	defer cli.Close()

	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	resp, err := cli.Put(ctx, "/jobs/17", "started")
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		resp, err = cli.Put(client.WithIdentity(context.Background(), unknown.Identity), "/jobs/17", "started")
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("written once, at revision", resp.Header.Revision)
}
