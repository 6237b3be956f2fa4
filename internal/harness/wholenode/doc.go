// Package wholenode tests whole replicas, relays and clients in virtual time. The package has only tests.
//
// The simulator runs the pure core. These tests run all that is around it too: node.Run and node.RunRelay with
// their goroutines, the links between peers, the servers, Steadyhand's client and etcd's. Only the network (memnet),
// the data folders (vfs.Mem) and the clock (testing/synctest) are stand-ins.
//
// A seed fixes the cluster's shape and the list of faults. A run founds the cluster, applies the faults under load,
// heals everything, and requires every client and replica to work again. Package checker then judges every answer.
// The seed does not fix the order in which goroutines run, so a failure may need several runs to recur:
//
//	go test ./internal/harness/wholenode -run TestSeeds -seed 17 -count 20
//
// Virtual time passes only while every goroutine waits on a channel, a timer, a sync.Cond or a sync.WaitGroup. So the
// product must not spin, nor wait for a sync.Mutex that is held across a wait for the disk or the network. A run
// in which that happens fails, and prints the goroutines concerned.
package wholenode
