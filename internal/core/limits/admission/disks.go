package admission

import "time"

const (
	// rationWait is a little over the 100 ms by which disks are rationed. A sync may wait so long whatever its size.
	rationWait = 125 * time.Millisecond
	// logRateOver is how far back the log's usual rate reaches.
	logRateOver = 2 * time.Second
)

// A SyncGauge tells a disk whose every sync is slow from one that is being given more than it can write. The first needs
// more writes in flight, to keep up its rate. Given those, the second would only take longer over each sync, without end.
//
// Once either has settled they look alike, since a sync holds what came during the one before. They differ in how
// they began: a disk that has become slow takes long over a sync that holds little. The zero value is ready.
type SyncGauge struct {
	latency  time.Duration // of the disk's own, as far as it has been shown
	rate     float64       // the log's usual bytes a second
	syncedAt time.Duration
	syncing  int // bytes of the sync in progress
}

// Synced is told that a sync of so many bytes has ended, how long it took, and how many bytes wait for the next.
func (g *SyncGauge) Synced(bytes, waiting int, took, now time.Duration) {
	g.latency = min(g.latency, took)
	if g.unexplained(took) {
		g.latency = took
	}
	elapsed := max(now-g.syncedAt, 1)
	g.rate += (float64(bytes)/elapsed.Seconds() - g.rate) * min(elapsed.Seconds()/logRateOver.Seconds(), 1)
	g.syncedAt, g.syncing = now, waiting
}

// unexplained reports whether the sync in progress has taken longer than its bytes would at the usual rate.
func (g *SyncGauge) unexplained(took time.Duration) bool {
	return took > rationWait && (took-rationWait).Seconds()*g.rate >= float64(g.syncing)
}

// Latency returns the part of a sync's time for which a window should have room. It is told how long the latest
// sync took, and how long the one in progress has.
func (g *SyncGauge) Latency(latest, inProgress time.Duration) time.Duration {
	if g.unexplained(inProgress) {
		return max(inProgress, g.latency)
	}
	return min(max(latest, inProgress), g.latency+rationWait)
}
