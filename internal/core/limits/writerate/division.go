package writerate

import "time"

// A Division gives one frontend its part of the cluster's rate. Every frontend sees in the log what the others have sent,
// so they need no messages: each takes what the others leave, and never less than an equal part. The zero value is ready.
type Division struct {
	others float64 // bytes a second, over about the last second
	at     time.Duration
}

// OthersWrote counts a write that came through another frontend.
func (d *Division) OthersWrote(bytes int) { d.others += float64(bytes) }

// Part returns this frontend's part of a rate, among so many frontends.
func (d *Division) Part(bytesASecond float64, frontends int, now time.Duration) float64 {
	d.others /= 1 + (now - d.at).Seconds()
	d.at = now
	return max(bytesASecond-d.others, bytesASecond/float64(frontends))
}
