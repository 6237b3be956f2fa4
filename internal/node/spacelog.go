package node

import (
	"log/slog"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

const (
	// nearlyFull is where the alert on a limit fires too.
	nearlyFull = 0.8
	// A shortage is over once it has not been seen for so long, so one that comes and goes is logged once.
	shortageOverAfter = time.Minute
)

// remedies has a line for each limit that refuses writes until an operator acts.
var remedies = map[string]string{
	service.QuotaSpace:  "delete keys, or raise --quota-backend-bytes",
	service.MemorySpace: "delete keys or leases, or raise --memory-budget",
	service.DiskSpace:   "delete keys, or give the disks room",
	service.AuthSpace:   "delete users, roles or permissions",
}

// A spaceLog tells the log when writes are refused for want of room, or soon will be, and when that is over.
type spaceLog struct {
	log    *slog.Logger
	seenAt map[string]time.Duration // each shortage that has been logged
}

func newSpaceLog(log *slog.Logger) *spaceLog {
	return &spaceLog{log: log, seenAt: map[string]time.Duration{}}
}

func (l *spaceLog) observe(queues []service.Queue, alarms []service.Alarm, now time.Duration) {
	var fullest service.Queue
	for _, q := range queues {
		if remedies[q.Name] == "" {
			continue
		}
		if q.Fullness() > nearlyFull && l.begins(q.Name, now) {
			l.log.Warn("nearly out of space: at the limit, writes that need more will be refused", describeLimit(q)...)
		}
		if q.Name != service.AuthSpace && q.Fullness() >= fullest.Fullness() {
			fullest = q
		}
	}
	isAutomatic := func(a service.Alarm) bool { return a == service.Alarm{Type: pb.AlarmType_NOSPACE} }
	// After a start the alarm can be known before the limit that raised it.
	explainsAlarm := fullest.Fullness() > nearlyFull || fullest.Limit-fullest.Depth < service.DefaultRequestBytes
	if (fullest.Fullness() >= 1 || explainsAlarm && slices.ContainsFunc(alarms, isAutomatic)) && l.begins("space", now) {
		l.log.Error("out of space: writes that need more are refused", describeLimit(fullest)...)
	}
	for _, a := range alarms {
		if !isAutomatic(a) && l.begins(a.Type.String(), now) {
			l.log.Error("an alarm has been raised: writes are refused until it is disarmed", "alarm", a.Type.String())
		}
	}
	for shortage, at := range l.seenAt {
		if now-at >= shortageOverAfter {
			delete(l.seenAt, shortage)
			l.log.Info("a shortage or an alarm is over", "was", shortage)
		}
	}
}

// begins notes a shortage, and reports whether it is new.
func (l *spaceLog) begins(shortage string, now time.Duration) bool {
	_, known := l.seenAt[shortage]
	l.seenAt[shortage] = now
	return !known
}

func describeLimit(q service.Queue) []any {
	return []any{"limit", q.Name, "used_bytes", q.Depth, "limit_bytes", q.Limit, "remedy", remedies[q.Name]}
}
