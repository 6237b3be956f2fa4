package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testRegionBytes = 32 << 20

// startPopulating returns a way to report a region, and the count of bytes that have been populated.
func startPopulating(t *testing.T) (report func(), populated *atomic.Int64) {
	regions, region := make(chan []byte, 1), make([]byte, testRegionBytes)
	populated = new(atomic.Int64)
	go populateEach(regions, new(atomic.Bool), func(piece []byte) { populated.Add(int64(len(piece))) })
	t.Cleanup(func() { close(regions) })
	return func() {
		regions <- region
		synctest.Wait()
	}, populated
}

func TestARegionIsPopulatedAtThePaceOfTheStoresGrowth(t *testing.T) {
	for _, lasts := range []time.Duration{time.Second, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			report, populated := startPopulating(t)
			report()
			time.Sleep(lasts)
			report()
			time.Sleep(lasts / 16)
			if populated.Load() >= 2*testRegionBytes {
				t.Errorf("a region that lasts for %v was populated in a burst", lasts)
			}
			time.Sleep(lasts - lasts/16)
			if got := populated.Load(); got != 2*testRegionBytes {
				t.Errorf("when the region was needed, after %v, %d bytes of two had been populated", lasts, got)
			}
		})
	}
}

func TestAStoreThatSpeedsUpDoesNotWaitForAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report, populated := startPopulating(t)
		report()
		report()
		if got := populated.Load(); got != 2*testRegionBytes {
			t.Errorf("%d bytes of two regions were populated at once", got)
		}
	})
}

func TestStoppingDoesNotWaitForAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		regions, began := make(chan []byte, 1), time.Now()
		regions <- make([]byte, testRegionBytes)
		close(regions)
		populateEach(regions, new(atomic.Bool), func([]byte) {})
		if took := time.Since(began); took != 0 {
			t.Errorf("stopping took %v", took)
		}
	})
}
