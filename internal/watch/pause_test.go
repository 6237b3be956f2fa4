package watch

import (
	"testing"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/knownbug"
)

func TestAFullStreamOutlastsAPause(t *testing.T) {
	r := newRig(t, 1<<20)
	c := r.client()
	c.room = 1
	c.watch(on("k", 0))
	r.Pause(api.ErrNotServing)
	r.Unpause()
	knownbug.Expect(t, "B270", c.ended)
}
