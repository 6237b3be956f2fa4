package steadyhandtest_test

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/steadyhandtest"
)

// A write succeeds while the leader is frozen. In a test, use Start in place of New and Close.
func Example() {
	ctx := context.Background()
	cluster, err := steadyhandtest.New(ctx, 3)
	check(err)
	defer cluster.Close()
	etcd, err := client.New(clientv3.Config{Endpoints: cluster.Endpoints()})
	check(err)
	defer etcd.Close()

	leader, err := cluster.Leader(ctx)
	check(err)
	check(cluster.Inflict(leader, steadyhandtest.Frozen))

	_, err = etcd.Put(ctx, "greeting", "hello")
	check(err)
	got, err := etcd.Get(ctx, "greeting")
	check(err)
	fmt.Printf("%s\n", got.Kvs[0].Value)
	// Output: hello
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
