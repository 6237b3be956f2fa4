// Package diskowner shares the bandwidth of a replica's disk. All work asks the Owner for bytes, a small piece at a time,
// so that the queue for the disk is in the process, and the log finds little in its way.
//
// The log is charged, and never waits. A checkpoint has a floor of the least pace that frees the log in time. What remains
// of the disk's rate goes to catch-ups, then to finishing the checkpoint sooner, and last to backups and scrubbing.
//
// For example, a disk takes 125 MB a second, of which 104 are handed out, and the log takes 27. A base must go at 30 to
// end before the log has used its room. It goes at 77 until a peer needs old entries, which are then read at 47.
//
// Invariants:
//   - Every class has a floor, so none starves.
//   - The floors leave the log two fifths of the disk, unless the log has stopped.
//   - No rate is tried that is above the one stated, or above one that suffices.
//
// The package reads no clock and takes no lock. It belongs to the consensus loop.
package diskowner

import (
	"math"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/limits/bandwidth"
)

// A Class is a kind of work on the disk.
type Class = bandwidth.Class

// The classes, in the order in which they get what the floors leave.
const (
	log Class = iota
	// Fill is writing zeros over the log's new space, which makes its syncs cheaper. It takes only its floor.
	Fill
	// CatchUp is reading old entries for a peer.
	CatchUp
	checkpoint
	// Backup is writing a backup to this disk.
	Backup
	// Scrub is reading files back to check them.
	Scrub
	classes
)

// Config describes a disk. Rates are in bytes a second.
type Config struct {
	// Stated is the operator's figure for the disk, or zero.
	Stated float64
	// Modest is what any disk is assumed to take until it shows otherwise. It must be positive.
	Modest float64
	// Learnt is from an earlier process, if there was one.
	Learnt service.DiskRates
}

// A Demand says how pressing a checkpoint is.
type Demand struct {
	// Least is the bytes a second with which it just ends in time. It may be infinite.
	Least float64
	// Chasing says that it has long failed to outrun the writes.
	Chasing bool
	// LoopDelay is how long the replica has lately waited for a processor. Making chunks takes one, and a flush may wait as long on an idle disk.
	LoopDelay time.Duration
	// Alone says that the log stands still until it ends, so that there is nothing to make way for.
	Alone bool
}

// An Owner shares one disk.
type Owner struct {
	modest float64
	gauge  gauge
	shares *bandwidth.Scheduler
	floors [classes]float64 // in bytes a second
	// askedAt is when each class last had work, and restUntil when its own pace allows more, however much is spare.
	askedAt, restUntil [classes]time.Duration
	waiting            [classes][]piece

	usual    float64 // the log's rate
	usualAt  time.Duration
	lastSync time.Duration

	copyPaidAt time.Duration // when a stated rate will have paid for what a copy has written
	catchUp    float64       // its demand
	demand     Demand
	unflushed  int // of the checkpoint

	writers writers
}

type piece struct {
	bytes int
	start func()
}

// New returns the Owner of an idle disk.
func New(cfg Config, now time.Duration) *Owner {
	o := &Owner{modest: cfg.Modest, gauge: newGauge(cfg, now), usualAt: now}
	o.shares = bandwidth.New(bandwidth.Config{Step: step, MostBacklog: reviewPeriod, Floors: make([]float64, classes)})
	for class := range classes {
		o.askedAt[class] = now - provingPeriod
	}
	o.divide(now)
	return o
}

// Logged charges for a record that has been handed to the log's writer.
func (o *Owner) Logged(bytes int, now time.Duration) {
	o.usual = o.UsualLogRate(now) + float64(bytes)/usualOver.Seconds()
	o.usualAt = now
	o.shares.Spend(log, bytes, now)
	o.writers.period.bytes += float64(bytes)
}

// Synced is told that so many bytes of log have become durable, and how long that took.
func (o *Owner) Synced(bytes int, took, now time.Duration) {
	o.gauge.synced(bytes, took, now)
	o.lastSync = took
}

// UsualLogRate is the bytes a second that have been logged, over about the last ten seconds.
func (o *Owner) UsualLogRate(now time.Duration) float64 {
	return o.usual / (1 + float64(now-o.usualAt)/float64(usualOver))
}

// leisure is the pace of a checkpoint that is in no hurry, on a replica that is short of processor time.
func (o *Owner) leisure(now time.Duration) float64 {
	return ampleShare*o.modest + outrun*max(o.UsualLogRate(now), o.shares.Used(log, now))
}

// fillPace outruns the log, if the disk has shown that it can take both. Late flushes do not lower it, since a log
// in new space makes them late, and would then never leave it. Slow syncs do, since the bytes may be too many after all.
func (o *Owner) fillPace(now time.Duration) float64 {
	logRate, shown := o.shares.Used(log, now), o.gauge.shown()
	if logRate > (1-mostFloors)*shown || o.lastSync >= busySync {
		return 0
	}
	return min(ampleShare*o.modest+logRate, mostFloors*shown)
}

// SurePace is what a checkpoint can count on beside a log of some rate, whatever else wants the disk. Space is planned by it.
func (o *Owner) SurePace(logRate float64) float64 {
	capacity := o.gauge.capacity()
	return min(ampleShare*o.modest+outrun*logRate, mostFloors*capacity, max(capacity-logRate, ampleShare*capacity))
}

// Explains returns how long a well disk needs for so many bytes of log. That part of a sync is load, and the rest is the
// disk's own doing. It is zero unless the disk's rate is known, since a slow sync gathers bytes, and would excuse itself.
// A fault can feign a ceiling at the log's own rate, so one that was learnt must be twice that.
func (o *Owner) Explains(bytes int, now time.Duration) time.Duration {
	if capacity := o.gauge.capacity(); o.gauge.stated > 0 || o.gauge.known() && 2*o.UsualLogRate(now) < capacity {
		return seconds(float64(bytes) / capacity)
	}
	return 0
}

// Rates describes the disk. Its Proven and Ceiling are worth keeping for the next process.
func (o *Owner) Rates(now time.Duration) service.DiskRates {
	rates := service.DiskRates{Limit: o.shares.Rate(), Log: o.UsualLogRate(now), Proven: o.gauge.proven}
	if o.gauge.ceiling.found() {
		rates.Ceiling = o.gauge.ceiling.rate
	}
	return rates
}

// Queue has Step call start once the class may have so many bytes. Start must not block. The callers bound the queue:
// each peer, each backup, the filler and the scrubber have one piece outstanding at most.
func (o *Owner) Queue(class Class, bytes int, start func()) {
	o.waiting[class] = append(o.waiting[class], piece{bytes, start})
}

// SetCatchUpDemand sets the floor of reads for peers, in bytes a second.
func (o *Owner) SetCatchUpDemand(bytesASecond float64) { o.catchUp = bytesASecond }

// ReadForPeer charges for what a read has taken from the disk. Recent log is usually in the kernel's cache, so a read is queued for no bytes.
func (o *Owner) ReadForPeer(bytes int64, now time.Duration) { o.spend(CatchUp, int(bytes), now) }

// Step starts the pieces whose turn has come. It returns when the next one's will, if any is left.
func (o *Owner) Step(now time.Duration) (next time.Duration, waiting bool) {
	next = math.MaxInt64
	for class := range classes {
		for len(o.waiting[class]) > 0 {
			if at := o.readyAt(class, now); at > now {
				next, waiting = min(next, at), true
				break
			}
			p := o.waiting[class][0]
			o.waiting[class] = slices.Delete(o.waiting[class], 0, 1)
			o.spend(class, p.bytes, now)
			p.start()
		}
	}
	return next, waiting
}

// readyAt returns when a class that has work may do its next piece. If that is later than now, it must ask again then.
func (o *Owner) readyAt(class Class, now time.Duration) time.Duration {
	o.askedAt[class] = now
	o.divide(now)
	return max(o.shares.Ask(class, now, now), o.restUntil[class])
}

func (o *Owner) spend(class Class, bytes int, now time.Duration) {
	o.shares.Spend(class, bytes, now)
	switch class {
	case Backup: // Its writer syncs every few megabytes, so the disk takes them about as they are granted.
		o.gauge.stored(bytes, now)
	case Fill:
		o.gauge.stored(bytes, now)
		o.rest(Fill, bytes, o.floors[Fill], now)
	case Scrub:
		pace := o.ScrubRate()
		if o.lastSync >= busySync { // Its reads are not timed, so only the log shows that they are too many.
			pace = o.floors[Scrub]
		}
		o.rest(Scrub, bytes, pace, now)
	}
}

// ScrubRate is the most bytes a second that scrubbing reads.
func (o *Owner) ScrubRate() float64 { return ampleShare * o.modest }

// rest keeps a class to a pace. Time that was lost is not made up for, beyond two steps.
func (o *Owner) rest(class Class, bytes int, pace float64, now time.Duration) {
	o.restUntil[class] = max(o.restUntil[class], now-2*step) + seconds(float64(bytes)/pace)
}

// CheckpointReadyAt returns when a checkpoint may make its next chunk. One that is Alone is held only to a stated rate.
// Otherwise its flushes pace it, and show what the disk can take.
func (o *Owner) CheckpointReadyAt(d Demand, now time.Duration) time.Duration {
	o.demand = d
	if d.Alone {
		o.restUntil[checkpoint] = now
	}
	if at := o.readyAt(checkpoint, now); !d.Alone || o.gauge.stated > 0 {
		return at
	}
	return now
}

// Checkpointed charges for a chunk. It returns how many bytes must be flushed once the chunk is written, or zero if more may gather.
// The last chunk of a file is synced, and is not timed.
func (o *Owner) Checkpointed(bytes int, last bool, now time.Duration) (flush int) {
	o.shares.Spend(checkpoint, bytes, now)
	o.writers.period.bytes += float64(bytes)
	o.writers.received += float64(bytes)
	// With twice the least pace, time is gained for a later fault.
	most := max(o.leisure(now), 2*o.demand.Least)
	if o.demand.LoopDelay < tolerableQueue { // A restart replays the log until the checkpoint has ended.
		most = max(most, o.modest)
	}
	o.rest(checkpoint, bytes, most, now)
	pace := min(most, max(o.spare(now), o.floors[checkpoint]))
	if o.demand.Alone { // It then writes as fast as memory takes it.
		pace = 2 * o.gauge.capacity()
	}
	o.unflushed += bytes
	if last {
		o.unflushed = 0
	}
	if float64(o.unflushed) >= pace*o.gauge.gather(o.demand.Least > o.spare(now)).Seconds() {
		flush, o.unflushed = o.unflushed, 0
	}
	return flush
}

// Copied is Checkpointed for a chunk of the state that a peer has sent. No log is written meanwhile.
func (o *Owner) Copied(bytes int, last bool, loopDelay, now time.Duration) (flush int) {
	o.demand = Demand{Least: math.Inf(1), LoopDelay: loopDelay, Alone: true}
	if o.gauge.stated > 0 {
		o.copyPaidAt = max(o.copyPaidAt, now) + seconds(float64(bytes)/o.gauge.capacity())
	}
	return o.Checkpointed(bytes, last, now)
}

// CopyAhead is how many bytes a copy has written beyond a stated rate. They cannot wait here, so the peer must be asked for so many fewer.
func (o *Owner) CopyAhead(now time.Duration) int {
	return int(max(o.copyPaidAt-now, 0).Seconds() * o.gauge.capacity())
}

// Flushed takes the time of a flush of so many bytes.
func (o *Owner) Flushed(bytes int, took, now time.Duration) {
	enough := max(ampleShare*o.modest, o.demand.Least)
	if o.demand.Chasing {
		enough = max(enough, outrun*o.UsualLogRate(now))
	}
	o.gauge.stored(bytes, now)
	o.gauge.flushed(took, o.demand.LoopDelay, o.spare(now) < enough, now)
}

// spare is what the log leaves of the limit.
func (o *Owner) spare(now time.Duration) float64 { return o.shares.Rate() - o.shares.Used(log, now) }

func (o *Owner) active(class Class, now time.Duration) bool {
	return now-o.askedAt[class] < cutLasts
}

// divide brings the limit and the floors up to date.
func (o *Owner) divide(now time.Duration) {
	rate := o.gauge.rate(o.shares.Used(log, now), now)
	if rate != o.shares.Rate() {
		o.shares.SetRate(rate, now)
	}
	// A backup ends only by outrunning the log. It may pass a limit that is only a guess, until the log feels that.
	copying := o.leisure(now)
	if o.gauge.known() || o.lastSync >= busySync {
		copying = ampleShare * o.modest
	}
	wanted := [classes]float64{checkpoint: o.demand.Least, CatchUp: o.catchUp, Backup: copying, Fill: o.fillPace(now)}
	left := mostFloors * o.gauge.capacity()
	for _, class := range [...]Class{checkpoint, CatchUp, Backup, Fill, Scrub} {
		o.floors[class] = max(min(wanted[class], left), leastShare*min(o.modest, o.gauge.capacity()))
		o.shares.SetFloor(class, o.floors[class]/rate)
		if o.active(class, now) {
			left -= o.floors[class]
		}
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
