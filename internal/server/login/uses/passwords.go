package uses

import (
	"crypto/hmac"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// maxPasswords bounds a Passwords. The one that has been there longest makes way.
const maxPasswords = 1 << 17

// A Digest stands for a password together with the salted hash that it matched.
type Digest [sha256.Size]byte

// DigestOf tells nothing of the password to anyone who lacks the hash.
func DigestOf(hash []byte, password string) Digest {
	mac := hmac.New(sha256.New, hash)
	mac.Write([]byte(password))
	return Digest(mac.Sum(nil))
}

// Passwords has, for each user, the Digest that bcrypt last accepted at any replica. So the clients of a replica that fails
// can all log in elsewhere at once, as they must to renew their leases. It must never reach a disk. Its methods are safe for concurrent use.
type Passwords struct {
	mu      sync.RWMutex
	entries map[uint32]rightPassword // by user
	*feed[uint32]
	forgotten int64 // the latest checkedAt of those that made way, so that members do not pass them round for ever
}

type rightPassword struct {
	digest    Digest
	checkedAt int64 // in Unix nanoseconds
	change    uint64
}

// NewPasswords returns an empty table. Run must be random.
func NewPasswords(run uint64) *Passwords {
	return &Passwords{entries: map[uint32]rightPassword{}, feed: newFeed[uint32](run)}
}

// Has reports whether a digest is known to be right.
func (p *Passwords) Has(user uint32, digest Digest) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	known := p.entries[user].digest
	return hmac.Equal(known[:], digest[:])
}

// Add records a digest that bcrypt has just accepted.
func (p *Passwords) Add(user uint32, digest Digest, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.raise(user, digest, max(now.UnixNano(), p.entries[user].checkedAt+1, p.forgotten+1)) // Clocks differ.
}

// raise needs p.mu.
func (p *Passwords) raise(user uint32, digest Digest, checkedAt int64) {
	old := p.entries[user]
	if checkedAt <= max(old.checkedAt, p.forgotten) {
		return
	}
	p.entries[user] = rightPassword{digest, checkedAt, p.changed(user, old.change)}
	if len(p.entries) > maxPasswords {
		_, oldest, _ := p.byChange.PopMin()
		p.forgotten = max(p.forgotten, p.entries[oldest].checkedAt)
		delete(p.entries, oldest)
	}
}

// Question returns what asks a member for its news.
func (p *Passwords) Question(member uint64) *wire.RightPasswords {
	p.mu.RLock()
	defer p.mu.RUnlock()
	at := p.cursors[member]
	return &wire.RightPasswords{Run: at.run, After: at.change}
}

// Receive takes a member's question or answer, and returns the reply, if any.
func (p *Passwords) Receive(member uint64, m *wire.RightPasswords) *wire.RightPasswords {
	if len(m.Passwords) == 0 {
		return p.answer(m)
	}
	if advanced := p.merge(member, m); advanced && len(m.Passwords) == usesAtOnce {
		return p.Question(member)
	}
	return nil
}

func (p *Passwords) answer(question *wire.RightPasswords) *wire.RightPasswords {
	news := &wire.RightPasswords{Run: p.run}
	p.mu.RLock()
	defer p.mu.RUnlock()
	news.After, news.Through = p.news(cursor{question.Run, question.After}, func(user uint32) {
		e := p.entries[user]
		news.Passwords = append(news.Passwords, &wire.RightPassword{User: user, Digest: e.digest[:], CheckedAt: e.checkedAt})
	})
	if len(news.Passwords) == 0 {
		return nil
	}
	return news
}

func (p *Passwords) merge(member uint64, news *wire.RightPasswords) (advanced bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.raiseAll(news)
	return p.advance(member, cursor{news.Run, news.After}, news.Through)
}

// raiseAll needs p.mu.
func (p *Passwords) raiseAll(news *wire.RightPasswords) {
	for _, right := range news.Passwords {
		if len(right.Digest) == len(Digest{}) {
			p.raise(right.User, Digest(right.Digest), right.CheckedAt)
		}
	}
}

// Version rises with every change. It is zero while the table is empty.
func (p *Passwords) Version() uint64 {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.changes
}

// Export encodes the whole table, for this member's next process. It holds up Add for only one piece at a time.
func (p *Passwords) Export() (encoded []byte) {
	for news := p.answer(new(wire.RightPasswords)); news != nil; {
		piece, _ := news.MarshalVT() // It has no strings.
		encoded = append(encoded, piece...)
		if len(news.Passwords) < usesAtOnce {
			break
		}
		news = p.answer(&wire.RightPasswords{Run: news.Run, After: news.Through})
	}
	return encoded
}

// Import takes what Export returned, and ignores anything else.
func (p *Passwords) Import(encoded []byte) {
	var all wire.RightPasswords
	if all.UnmarshalVTUnsafe(encoded) == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.raiseAll(&all)
	}
}
