package native

import (
	"testing"

	"github.com/quarrystone/steadyhand/api"
)

func TestALoginIsUnwantedOnceForgoneOrItsConnectionCloses(t *testing.T) {
	c, first, second := new(conn), &call{id: 1}, &call{id: 2}
	c.trackLogin(first)
	c.trackLogin(second)
	forgo, _ := (&api.Request{Id: first.id}).MarshalVT()
	if err := c.settleOffer(forgo, false); err != nil || !first.IsUnwanted() || second.IsUnwanted() {
		t.Errorf("with the first forgone, they are unwanted: %v and %v (%v)", first.IsUnwanted(), second.IsUnwanted(), err)
	}
	if c.closed = true; !second.IsUnwanted() {
		t.Error("a closed connection's login is still wanted")
	}
}
