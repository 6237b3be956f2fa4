package disklimit

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

func TestAFloodIsRationedAndKeepsOutNoPatientSender(t *testing.T) {
	const room, bytes = 1 << 20, 300
	var r Rations
	logged := 0
	for i := range uint64(600_000) {
		now := time.Duration(i) * time.Millisecond
		if r.Take(Write{Bytes: bytes, Adds: i%3 == 0, Sender: share.Holder{Client: 1 + i%100}}, room, now) {
			logged += bytes
		}
		if i%2000 == 0 && !r.Take(Write{Bytes: bytes}, room, now) {
			t.Fatalf("a lone delete was refused at %v", now)
		}
	}
	if logged > room {
		t.Errorf("ten minutes of the flood took %d bytes", logged)
	}
}
