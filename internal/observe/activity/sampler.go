package activity

import (
	"container/heap"
	"math/rand/v2"
	"slices"
)

const samplesASecond = 256

// A sampler holds the calls of the highest priority. Once it is full, the lowest of those serves only as the threshold.
//
// A call's weight is its work plus the last second's mean. So half the samples go by work and half by
// number, and a few heavy calls leave enough of them to find a key that many light ones use.
type sampler struct {
	random    rand.PCG
	threshold float64 // zero until it is full
	ranks     ranks   // a heap, once it is full
	samples   []sample

	calls, work int64 // offered in this second
	meanWork    int64 // of the last
}

type rank struct {
	priority float64
	sample   int
}

type ranks []rank

func (r *ranks) Len() int           { return len(*r) }
func (r *ranks) Less(i, j int) bool { return (*r)[i].priority < (*r)[j].priority }
func (r *ranks) Swap(i, j int)      { (*r)[i], (*r)[j] = (*r)[j], (*r)[i] }
func (r *ranks) Push(any)           { panic("the heap has a fixed size") }
func (r *ranks) Pop() any           { panic("the heap has a fixed size") }

// offer returns the sample that is to describe a call, or nil.
func (s *sampler) offer(work int64) *sample {
	s.calls++
	s.work += work
	weight := s.weight(work)
	fraction := float64(int64(s.random.Uint64()>>11)+1) / (1 << 53)
	if weight <= s.threshold*fraction {
		return nil
	}
	priority, place := weight/fraction, len(s.samples)
	if s.threshold > 0 {
		place = s.ranks[0].sample
		s.ranks[0].priority = priority
		heap.Fix(&s.ranks, 0)
		s.threshold = s.ranks[0].priority
		return &s.samples[place]
	}
	s.samples = append(s.samples, sample{})
	s.ranks = append(s.ranks, rank{priority, place})
	if len(s.samples) > samplesASecond {
		heap.Init(&s.ranks)
		s.threshold = s.ranks[0].priority
	}
	return &s.samples[place]
}

func (s *sampler) weight(work int64) float64 { return float64(work + s.meanWork) }

// take returns the samples with the number of calls that each stands for, and begins again.
func (s *sampler) take() []sample {
	taken := slices.Clone(s.samples)
	if s.threshold > 0 {
		lowest := s.ranks[0].sample
		taken = slices.Delete(taken, lowest, lowest+1)
	}
	for i := range taken {
		taken[i].calls = max(1, s.threshold/s.weight(taken[i].work))
	}
	s.threshold, s.ranks, s.samples = 0, s.ranks[:0], s.samples[:0]
	s.meanWork = s.work / max(s.calls, 1)
	s.calls, s.work = 0, 0
	return taken
}
