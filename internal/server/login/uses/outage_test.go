package uses

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func TestATokenThatWasUsedThroughoutAnOutageOutlastsIt(t *testing.T) {
	const life, step = 4 * time.Second, 100 * time.Millisecond
	genuine := func(api.Token) bool { return true }
	back, stillCutOff := New(life, 1, genuine), New(life, 2, genuine)
	back.SetQuorum([]uint64{2, 3}, 1)
	now := time.Now()
	token := api.Token{User: 1, Expires: now.Add(life).Unix()}
	for elapsed := time.Duration(0); elapsed < 3*life; elapsed += step {
		if now = now.Add(step); !stillCutOff.Use(token, now) {
			t.Fatal("it expired where it is used")
		}
		if elapsed > 2*life {
			back.Receive(3, new(wire.TokenUses), now)
		}
	}
	var err error
	if !back.Use(token, now) && !back.MayHaveMissedUse(token, now) {
		err = errors.New("the new majority calls it invalid")
	}
	knownbug.Expect(t, "B1102", "calls it invalid", err)
}
