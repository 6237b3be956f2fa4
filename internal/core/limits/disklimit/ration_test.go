package disklimit

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

func TestAFloodIsRationedAndKeepsOutNoPatientSender(t *testing.T) {
	const room, bytes = 1 << 20, 300
	var r rations
	logged := 0
	for i := range uint64(600_000) {
		now := time.Duration(i) * time.Millisecond
		if r.take(write{Bytes: bytes, Adds: i%3 == 0, Sender: share.Holder{Client: 1 + i%100}}, room, now) {
			logged += bytes
		}
		if i%2000 == 0 && !r.take(write{Bytes: bytes}, room, now) {
			t.Fatalf("a lone delete was refused at %v", now)
		}
	}
	if logged > room {
		t.Errorf("ten minutes of the flood took %d bytes", logged)
	}
}

func TestLimitsAgree(t *testing.T) {
	if burst := leastRationedRoom * burstLasts / roomLasts; burst < 60*loneCommandBytes {
		t.Errorf("the least ration allows a burst of only %d bytes", int64(burst))
	}
	if burstLasts >= roomLasts/3 {
		t.Error("bursts on the three rations could take all the room")
	}
	if absenceLasts >= hangLasts {
		t.Error("a voter that is absent should be given up sooner than a disk that is only slow")
	}
}
