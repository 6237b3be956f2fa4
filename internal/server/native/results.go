package native

import (
	"sync"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A write's result that is too large for the cluster to keep exists only where it waits to be sent. That may be behind a
// long answer which its client has abandoned. So a copy of the write that comes on another connection gets it from there.

// A resultKey is the same for two copies of a write that may share an answer.
type resultKey struct {
	session, sequence uint64
	user              uint32 // of a token, which may have been renewed in between
	name              string // likewise, of a JWT
	credential        string // any other
}

// keyOf need not check a token's seal: the store does, before it says that a result was dropped.
// With authentication off it checks nothing, and gives the results that it keeps to any copy too.
func keyOf(c *api.Command) resultKey {
	if token, ok := api.ParseToken(c.Credential); ok {
		return resultKey{session: c.Session, sequence: c.Sequence, user: token.User, name: token.Name}
	}
	if claim, ok := service.ParseClaim(c.Credential); ok {
		return resultKey{session: c.Session, sequence: c.Sequence, name: string(claim.Name)}
	}
	return resultKey{session: c.Session, sequence: c.Sequence, credential: string(c.Credential)}
}

// waitingResults lists the results that are queued on congested connections, each for as long as its frame is.
type waitingResults struct {
	mu     sync.Mutex
	bodies map[resultKey][]byte
}

// list returns the key for the result's frame, or nil if another frame has it.
func (w *waitingResults) list(c *api.Command, body []byte) *resultKey {
	key := keyOf(c)
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, listed := w.bodies[key]; listed {
		return nil
	}
	if w.bodies == nil {
		w.bodies = map[resultKey][]byte{}
	}
	w.bodies[key] = body
	return &key
}

func (w *waitingResults) find(c *api.Command) (body []byte, found bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	body, found = w.bodies[keyOf(c)]
	return body, found
}

// unlist is told of frames that have been sent, or never will be.
func (w *waitingResults) unlist(frames []outgoing) {
	for i := range frames {
		if key := frames[i].result; key != nil {
			w.mu.Lock()
			delete(w.bodies, *key)
			w.mu.Unlock()
		}
	}
}
