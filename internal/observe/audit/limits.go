package audit

import "time"

const (
	// queueBytes bounds the lines of each class that wait for the file. It is about 10,000 ordinary ones, and as
	// many again may be in the writer's hands.
	queueBytes = 4 << 20
	// lineBytes is about what a line holds in memory beside its keys and details.
	lineBytes = 400
	// textBytes is the most of a key, a name or an error that is logged. Clients choose those, up to megabytes.
	textBytes = 1 << 10
	// denialsASecond keeps strangers, who need no password to be denied, from filling the disk: a flood writes about
	// 2 GB a day. A burst may still fill the queue, as when thousands of tokens are voided at once.
	denialsASecond = 100
	// timeout is how long a start or a stop waits for the file, which a healthy disk needs milliseconds for.
	// It is also how often the file is synced, a failed write is tried again, and a gap is recorded.
	timeout = time.Second
)
