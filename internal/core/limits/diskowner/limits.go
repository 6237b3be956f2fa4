package diskowner

import "time"

const (
	// step is the time of one piece: a chunk of 256 KiB occupies a disk of 125 MB a second for 2 ms.
	step = 2 * time.Millisecond
	// reviewPeriod is longer than the 100 ms by which disks are rationed. Within one ration, a burst seems to cost nothing.
	reviewPeriod = 200 * time.Millisecond
	// provingPeriod is how long a rate must be kept up to prove itself. A ration that was saved up adds a twentieth to it.
	provingPeriod = 10 * reviewPeriod
	// usualOver is how far back the log's usual rate reaches. A fault of that length and the catch-up after it cancel out.
	usualOver = 10 * time.Second

	// outrun is how much faster than the log a copy of it, or of the state, goes in order to end.
	outrun = 1.5
	// ampleShare of a modest disk, which is 30 MB a second, writes a base of 2 GB in about a minute.
	ampleShare = 0.3
	// leastShare of a modest disk, or of a slower one, is every class's floor. That is four chunks a second, which show when a late disk has recovered.
	leastShare = 0.01
	// leastForWriters of the disk is never taken from clients' writes. Over half of a base, they then use about a twentieth of its size.
	leastForWriters = 0.05
	// mostFloors is the share of the disk that all floors may take together. It lets one class outrun a log that has the rest.
	mostFloors = outrun / (1 + outrun)
	// usablePart of a disk's rate is handed out. The rest is for the log's bursts and padding, and the file system's own writes.
	// With 97% the log still met the ration (journal/bugs/b760-limit-sought-too-often.md).
	usablePart = 5.0 / 6

	// tolerableQueue is how much longer than the quickest a flush may take without being late, and
	// tolerableLateness how much of a period flushes may be late by in all (journal/disk-share.md).
	tolerableQueue    = 3 * time.Millisecond
	tolerableLateness = 0.05
	// busySync is the time of a sync from which clients miss their target of 25 ms.
	busySync = 25 * time.Millisecond
	// The limit falls by a tenth at once, or by its cube if every flush was late. After cutLasts it rises in steps that a log can hardly feel.
	cutFactor    = 0.9
	growthFactor = 1.03
	cutLasts     = 5 * reviewPeriod
	// periodWeight is the latest period's part in the sustained rate. That of one period is often a sixth out.
	periodWeight = 0.25
	// quickestLasts is how soon a disk that has become slower for good is taken as it is.
	quickestLasts = 5 * time.Minute

	// ceilingLasts is how long a disk's ceiling is trusted while work is short of bytes. It then rises, so slowly
	// at first that an unchanged disk is hardly passed, and has doubled after ceilingDoubles.
	ceilingLasts   = 20 * time.Second
	ceilingDoubles = 30 * time.Second
	// shareBesideLog of the log's rate is left to other work by any ceiling, since a busy host can feign one.
	shareBesideLog = 0.25
)
