package rejoin

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
)

// Safety depends on none of these times. They decide only how soon a process tries to resume.
const (
	// saveRecordEvery is how soon the record is stored again although nothing has changed, since another program may
	// have removed it. That is two steps of an idle replica, and the write goes only to memory.
	saveRecordEvery = 100 * time.Millisecond
	// listenFor is how long a new process waits for every voter's report before it concludes that its vote is needed.
	// Idle peers report once in a heartbeat's interval, and it takes two reports each way to count as present.
	listenFor = 4 * group.HeartbeatInterval
	// stillAfter is how long the log may stand still before a process resumes although enough others are confirmed.
	// It allows them to notice a dead leader and elect another.
	stillAfter = 2 * group.LeaderTimeout
)
