package store

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/lockqueue"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// This file joins package lockqueue to the keys and the log.

// MissedTurns returns the keys that the next tick should evict. They never change.
func (s *Store) MissedTurns() []*wire.MissedTurn { return s.locks.MissedTurns() }

func (s *Store) lockRules() lockqueue.Rules {
	return lockqueue.Rules{Entry: s.rules, Cluster: min(s.clusterVersion, version.Newest)}
}

// tickLocks deletes, in one revision, the keys that a tick evicts. It then looks for the next.
func (s *Store) tickLocks(t *wire.Tick) {
	if s.callers.stoppedAt(s.rev) {
		return
	}
	s.writeRev = s.rev + 1
	for _, turn := range t.MissedTurns {
		if s.locks.Evict(turn) {
			s.change(s.table.find(turn.Key), record{}, nil)
		}
	}
	// A full store still takes a waiter's key back, into its reserve.
	full := s.noSpace || s.table.liveBytes > s.quotaLimit
	putsRefused := s.noPuts || len(s.alarms.raised) > 0 || full && !s.runs(version.Fourth)
	s.locks.TimeTurns(t.ElapsedMs, ExpiryLag(t), !putsRefused)
}

// showsTicket reports whether a command only undoes the write whose ticket it has. If so, it has been parsed.
func (s *Store) showsTicket(c *api.Command) bool {
	if !s.runs(version.Third) || c.GetOp() != api.Op_OP_TXN {
		return false
	}
	const besideKeys = 48 // which leaves a stranger little to have parsed
	if key := request.LikelyKey(c); len(c.Body) > 2*len(key)+besideKeys || !s.locks.IsWithdrawable(key) {
		return false
	}
	_, err := s.request.Parse(c.Op, c.Body, request.Limits{Bytes: len(c.Body), TxnOps: 1})
	return err == nil && s.locks.ShowsTicket(&s.request.Txn, s.lockRules())
}

// lockKeys is a table as a lockqueue.Keys.
type lockKeys struct{ t *table }

func (k lockKeys) Find(name []byte) (_ lockqueue.Key, found bool) {
	if r := k.t.live(k.t.find(name)); r != nil {
		return lockKey(r), true
	}
	return lockqueue.Key{}, false
}

func (k lockKeys) Each(from, end []byte, visit func([]byte, lockqueue.Key) bool) {
	k.t.eachLive(from, end, func(e ref) bool { return visit(k.t.entry(e).Key(), lockKey(k.t.live(e))) })
}

func (k lockKeys) Count(from, end []byte) int64 { return k.t.countLive(from, end) }

func (lockKeys) CountCost() int { return visitsPerCount }

func lockKey(r *record) lockqueue.Key {
	return lockqueue.Key{Created: r.Create, Modified: r.Rev, Version: r.Version, Lease: r.Lease}
}
