package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// B1134.
func TestAnAlarmIsNotBlamedOnALimitThatIsFarOff(t *testing.T) {
	var out strings.Builder
	log := newSpaceLog(slog.New(slog.NewTextHandler(&out, &slog.HandlerOptions{Level: slog.LevelError})))
	alarms := []service.Alarm{{Type: pb.AlarmType_NOSPACE}}
	memory, disk := service.Bytes(service.MemorySpace, 100<<20, 450<<20), service.Bytes(service.DiskSpace, 99<<20, 100<<20)
	log.observe([]service.Queue{memory}, alarms, 0)
	log.observe([]service.Queue{memory, disk}, alarms, time.Second)
	if said := out.String(); strings.Contains(said, service.MemorySpace) || !strings.Contains(said, service.DiskSpace) {
		t.Errorf("it said: %s", said)
	}
}
