package wholenode

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// B2340, B2342. The disks hold ten times the keys, and their stated rate holds checkpoints to 1.7 MB a second.
// One of etcd's clients writes as fast as it is answered, while another makes small puts and renews a lease.
func TestAHeavyWriterStopsNobodyElse(t *testing.T) {
	const keys, valueBytes, lasts = 150, 100_000, 90 * time.Second
	for name, keepsValues := range map[string]bool{"plain": false, "ignore_value": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			smallAndSlow := func(c *cluster) {
				for _, m := range c.replicas {
					m.diskMB = 2
					m.disk.mem.SetCapacity(10 * keys * valueBytes)
				}
			}
			playScene(t, smallAndSlow, func(s *scene) {
				stock := clientKind{"stock", false, allReplicas}
				hog, bystander := s.client(stock), s.client(stock)
				lease := must(bystander.Grant(s.within(callTimeout), 5)).ID
				must(bystander.KeepAlive(s.within(2*lasts), lease))

				end, value := time.Now().Add(lasts), strings.Repeat("v", valueBytes)
				var revisions [keys]atomic.Int64
				var puts atomic.Int64
				var writers sync.WaitGroup
				for writer := range uint64(8) {
					writers.Go(func() {
						for random := rand.New(rand.NewPCG(writer, 1)); time.Now().Before(end); time.Sleep(10 * ms) {
							i := random.IntN(keys)
							op := clientv3.OpPut(fmt.Sprint("hog/", i), value)
							if keepsValues && revisions[i].Load() > 0 {
								op = clientv3.OpPut(fmt.Sprint("hog/", i), "", clientv3.WithIgnoreValue())
							}
							if resp, err := hog.Do(s.within(callTimeout), op); err == nil {
								revisions[i].Store(resp.Put().Header.Revision)
								puts.Add(1)
							}
						}
					})
				}
				for ; time.Now().Before(end) && !t.Failed(); time.Sleep(200 * ms) {
					if _, err := bystander.Put(s.within(time.Second), "pulse", "", clientv3.WithLease(lease)); err != nil {
						t.Errorf("with %v to go, a small put ended with %v", time.Until(end), err)
					}
				}
				writers.Wait()
				if rate := float64(puts.Load()*valueBytes) / lasts.Seconds(); rate < 0.5e6 {
					t.Errorf("the heavy writer wrote %.1f MB a second", rate/1e6)
				}

				for _, m := range s.replicas {
					s.powerOff(m)
				}
				for _, m := range s.replicas {
					s.start(m)
				}
				if !s.awaitServing() {
					return
				}
				reader := s.client(stock)
				for i := range revisions {
					kvs := must(reader.Get(s.within(callTimeout), fmt.Sprint("hog/", i))).Kvs
					if want := revisions[i].Load(); want > 0 && (len(kvs) == 0 || kvs[0].ModRevision < want || string(kvs[0].Value) != value) {
						t.Errorf("after a power cut, key %d lacks its put at revision %d", i, want)
					}
				}
			})
		})
	}
}

// B2520. The client always has writes open, so nothing that it is charged can lapse by itself.
func TestOneLargeWriteDoesNotSlowItsSendersLaterOnes(t *testing.T) {
	t.Parallel()
	playScene(t, func(c *cluster) {
		for _, m := range c.replicas {
			m.diskMB = 2
		}
	}, func(s *scene) {
		cli := s.client(clientKind{"stock", false, func(c *cluster) []*machine { return c.replicas[:1] }})
		must(cli.Put(s.within(callTimeout), "large", strings.Repeat("v", 1e6)))
		var puts atomic.Int64
		var writers sync.WaitGroup
		end := time.Now().Add(8 * time.Second)
		for range 16 {
			writers.Go(func() {
				for ; time.Now().Before(end); time.Sleep(50 * ms) {
					if _, err := cli.Put(s.within(callTimeout), "small", ""); err == nil {
						puts.Add(1)
					}
				}
			})
		}
		time.Sleep(time.Second)
		before := puts.Load()
		for range 3 {
			must(cli.Put(s.within(callTimeout), "large", "", clientv3.WithIgnoreValue()))
		}
		time.Sleep(time.Until(end) - time.Second)
		puts.Store(0)
		if writers.Wait(); puts.Load() < before*9/10 {
			t.Errorf("it made %d puts in a second before, and %d in one long after", before, puts.Load())
		}
	})
}
