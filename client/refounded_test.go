package client

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/knownbug"
	"github.com/quarrystone/steadyhand/internal/service"
)

func TestAWatchEndsWhenItsClusterIsReplaced(t *testing.T) {
	ending := func(successor api.Ancestry) (err error) {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			c.update(func(s *service.Status) { s.HistoryID, s.Ancestry = 1, api.Ancestry{1} })
			watch := c.client().Watch(t.Context(), "k")
			c.update(func(s *service.Status) { s.HistoryID, s.Ancestry = 2, successor })
			time.Sleep(time.Minute)
			if got := pending(watch); len(got) == 0 || !errors.Is(got[0].Err(), ErrHistoryChanged) {
				err = errors.New("the watch has not ended with ErrHistoryChanged")
			}
		})
		return err
	}
	if err := ending(api.Ancestry{2, 1}); err != nil {
		t.Errorf("after a restore: %v", err)
	}
	knownbug.Expect(t, "B151", ending(api.Ancestry{2}))
}
