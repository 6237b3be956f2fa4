package store

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/version"
)

// The first copy was lost, so the client may not date the write anew.
func TestWithoutUsersAFloodOfSessionsSparesANewClientsRetry(t *testing.T) {
	s := newStore(t)
	s.riseTo(version.Newest)
	born := s.index
	floodSessions(s)
	result, _ := victim.send(s, smallPut, 7, 1, born)
	knownbug.Expect(t, "B65", "too old to be retried", result.Err)
}
