package native

import (
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// stubBytes is what a stub and its timer cost once its stand-in has ended.
const stubBytes = 192

// A stub is the digest of a stand-in's purpose, and of a secret of the client that asked for it. It is zero if there was none.
type stub [sha256.Size]byte

func stubOf(p purpose, blank []byte) stub {
	if len(blank) == 0 {
		return stub{}
	}
	secret := sha256.Sum256(blank)
	return sha256.Sum256(slices.Concat(secret[:], p.scope[:], []byte(p.token)))
}

// stubs are how a relay knows a client that has connected again since its token expired.
type stubs struct {
	mu     sync.Mutex
	counts map[stub]int
}

func (s *stubs) has(key stub) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return key != stub{} && s.counts[key] > 0
}

func (s *stubs) count(key stub, more int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.counts == nil {
		s.counts = map[stub]int{}
	}
	if s.counts[key] += more; s.counts[key] == 0 {
		delete(s.counts, key)
	}
}

// retireStub forgets the stub of a stand-in that has ended: after api.ReceiptLife, if there is room.
func (s *Server) retireStub(key stub, holder share.Holder) {
	if key == (stub{}) || !s.standInRoom.Take(holder, stubBytes) {
		s.stubs.count(key, -1)
		return
	}
	time.AfterFunc(api.ReceiptLife, func() {
		s.stubs.count(key, -1)
		s.standInRoom.Release(holder, stubBytes)
	})
}
