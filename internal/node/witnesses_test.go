package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

func TestOnlyThePeersCanRefuteAFolder(t *testing.T) {
	const folders = 7
	flags := withFlags(t, "a=http://a:1,b=http://b:1,c=http://c:1", "new").flags
	var (
		own       = &wire.Hello{ClusterId: folders}
		empty     = &wire.Hello{ClusterId: flags.id, Roster: flags.roster}
		restored  = &wire.Hello{ClusterId: flags.id, Roster: flags.roster, Restored: true}
		unmeant   = &wire.Hello{ClusterId: 8, Roster: flags.roster, Restored: true}
		running   = &wire.Hello{ClusterId: 8, Roster: members.Next(flags.roster)}
		unrelated = &wire.Hello{ClusterId: 8, Roster: &wire.Roster{Version: 5, Members: flags.roster.Members[:1]}}
	)
	for name, c := range map[string]struct {
		a, c           *wire.Hello
		refused, waits bool
	}{
		"silence":                            {waits: true},
		"one agrees, and one is frozen":      {a: own},
		"both were emptied":                  {a: empty, c: empty},
		"their addresses were reused":        {a: unrelated, c: unrelated},
		"one was restored":                   {a: restored, waits: true},
		"both were, with other flags":        {a: unmeant, c: unmeant},
		"both were":                          {a: restored, c: restored, refused: true},
		"one has another cluster's folder":   {a: running, c: own},
		"it was added to another cluster":    {a: running, c: running, refused: true},
		"the same, and one of them is quiet": {a: running, refused: true, waits: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := &witnesses{flags: flags, ownURLs: []string{"http://b:1"}}
			w.inquire = func(ctx context.Context, addresses []string) (*wire.Hello, error) {
				if answer := map[string]*wire.Hello{"a:1": c.a, "c:1": c.c}[addresses[0]]; answer != nil {
					return answer, nil
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}
			began := time.Now()
			err := w.check(t.Context(), folders)
			if took := time.Since(began); errors.Is(err, datadir.ErrOtherCluster) != c.refused || (took > 0) != c.waits {
				t.Errorf("%s: got %v after %v", name, err, took)
			}
		})
	}
}
