package sim

import "github.com/quarrystone/steadyhand/internal/base/wire"

// A fetchSeen is the latest fetch that a process has opened.
type fetchSeen struct {
	number      uint64
	firstCredit int64
	spent       int64
}

// followCredit counts the pieces that only further credit can have brought. A fetcher offers that even to a stream that never needs it.
func (l *ledger) followCredit(p *process, to uint64, m *wire.Message) {
	if m.Fetch != nil && !m.Fetch.More {
		p.witness.fetch = fetchSeen{number: m.Fetch.Number, firstCredit: m.Fetch.Credit}
	}
	if m.Piece == nil {
		return
	}
	fetcher := l.c.machine(to).process
	if fetcher == nil || fetcher.witness.fetch.number != m.Piece.Fetch {
		return
	}
	fetch := &fetcher.witness.fetch
	if fetch.spent >= fetch.firstCredit {
		l.c.Reached["a fetch outlasts its first credit"]++
	}
	fetch.spent = m.Piece.Spent
}
