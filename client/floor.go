package client

import "time"

// A latencyFloor is about the least latency of the last few hundred calls of a kind.
type latencyFloor struct{ value time.Duration }

func (f *latencyFloor) observe(latency time.Duration) {
	if f.value == 0 || latency < f.value {
		f.value = latency
	}
	f.value += min(latency-f.value, f.value) / 256
}
