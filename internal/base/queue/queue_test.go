package queue

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestAFullQueueTakesOnlyForcedItems(t *testing.T) {
	q := New[string](10)
	if !q.Offer("small", 9) || !q.Offer("large", 1000) {
		t.Error("a queue below its limit refused an item")
	}
	if q.Offer("refused", 0) || !q.Force("forced") {
		t.Error("a full queue must refuse Offer, and not Force")
	}
	if got := q.Take(nil); !slices.Equal(got, []string{"small", "large", "forced"}) {
		t.Errorf("took %q", got)
	}
	if !q.Offer("exact", 10) || q.Offer("over", 1) {
		t.Error("Take must free exactly the limit")
	}
}

func TestPutWaitsForRoomOrClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, results := New[int](1), make(chan bool, 3)
		go func() {
			for i := range 3 {
				results <- q.Put(i, 1)
			}
		}()
		if synctest.Wait(); len(results) != 1 {
			t.Fatalf("%d puts returned, with room for one", len(results))
		}
		q.Take(nil)
		if synctest.Wait(); len(results) != 2 {
			t.Fatalf("%d puts returned after one Take", len(results))
		}
		q.Close()
		if got := []bool{<-results, <-results, <-results}; !slices.Equal(got, []bool{true, true, false}) {
			t.Errorf("the puts returned %v", got)
		}
		if got := q.Take(nil); !slices.Equal(got, []int{1}) {
			t.Errorf("took %v from the closed queue", got)
		}
		if q.Offer(3, 0) || q.Force(3) {
			t.Error("a closed queue took an item")
		}
	})
}

// A lost wake-up would leave every goroutine blocked, which synctest reports.
func TestTheConsumerGetsEverythingInEachProducersOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const producers, each, limit = 4, 2000, 8
		type item struct{ producer, number int }
		q := New[item](limit)
		var wg sync.WaitGroup
		defer wg.Wait()
		for p := range producers {
			wg.Go(func() {
				for i := range each {
					q.Put(item{p, i}, 1)
				}
			})
		}
		var next [producers]int
		var items []item
		for taken := 0; taken < producers*each; taken += len(items) {
			<-q.Ready()
			if items = q.Take(items); len(items) > limit {
				t.Errorf("the queue held %d items", len(items))
			}
			for _, it := range items {
				if it.number != next[it.producer] {
					t.Errorf("got %v, want number %d", it, next[it.producer])
				}
				next[it.producer]++
			}
		}
	})
}

func TestTakeLetsGoOfThePreviousItems(t *testing.T) {
	q := New[*int](1)
	q.Force(new(1))
	previous := q.Take(nil)
	if q.Take(previous); previous[0] != nil {
		t.Error("the reused slice still holds its item")
	}
}

func TestLazyItemsAreUrgentOnlyOnceTheQueueIsFilling(t *testing.T) {
	q := New[int](80)
	q.PutLazily(1, 1)
	if len(q.Ready()) != 1 || len(q.Urgent()) != 0 {
		t.Error("a lazy item must be ready, and not urgent")
	}
	q.Put(2, 1)
	if len(q.Urgent()) != 1 {
		t.Error("an item behind a lazy one is not urgent")
	}
	q.Take(nil)
	if len(q.Ready())+len(q.Urgent()) != 0 {
		t.Error("an empty queue would wake its consumer")
	}
	q.OfferLazily(3, 10)
	if len(q.Urgent()) != 1 {
		t.Error("lazy items could fill the queue unseen")
	}
}
