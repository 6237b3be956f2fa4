package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func TestSeedsWithUselessDonors(t *testing.T) {
	testSeeds(t, SeedWithUselessDonors, seedsToRun(50), []string{
		passedOver + "it was silent", passedOver + "it refused", passedOver + "it gave too little", passedOver + "its state was rejected",
	})
}

const passedOver = "a donor is passed over, fault="

// This seed found B2140. Any change of timing may take it elsewhere, so catchup has a scripted test too.
func TestALateFetchOfAnEarlierProcessStallsNoCopy(t *testing.T) {
	if v := SeedWithUselessDonors(8966069977136, nil, false).Violation; v != nil {
		t.Fatal(v)
	}
}

// B1510. Every follower is useless in the same way. In a bare cluster no write completes until the returning replica has caught up.
func TestAReturningReplicaLeavesDonorsThatGiveNothing(t *testing.T) {
	for _, fault := range donorFaults {
		for _, shape := range []struct{ replicas, down int }{{3, 0}, {5, 0}, {5, 2}} {
			for _, needs := range []struct {
				name string
				puts int
				wipe bool
			}{{"entries in memory", 60, false}, {"entries on disk", 300, false}, {"changed records", 2500, false}, {"everything", 60, true}} {
				t.Run(fmt.Sprintf("%s/%d of %d/%s", fault.name, shape.replicas-shape.down, shape.replicas, needs.name), func(t *testing.T) {
					t.Parallel()
					cfg := smallPieces(shape.replicas, 0)
					cfg.Records = true // or the returning replica would not count towards a bare majority
					cfg.Limits.CopyBytesASecond = 4 << 20
					c := founded(t, cfg)
					leader, others := c.Leader(), followers(c)
					put := func(key int) error { return settle(t, c, leader, putOf(key, 2000)) }
					mustPutAll(t, put, 1000)
					returning := others[0]
					returning.Kill()
					if needs.wipe {
						returning.Replace(vfs.NewMem())
					}
					mustPutAll(t, put, needs.puts)
					c.Run(10 * time.Second)
					for _, m := range others[1:] {
						fault.strike(m)
					}
					if !needs.wipe { // An emptied replica needs a majority of the others to admit it.
						for _, m := range others[1 : 1+shape.down] {
							m.Kill()
						}
					}
					returning.Start()
					began := c.Now()
					within(t, c, 20*time.Second, "the catch-up", func() bool { return returning.Status().Serving })
					t.Logf("it took %v", c.Now()-began)
					mustPut(t, c, returning, 1)
				})
			}
		}
	}
}
