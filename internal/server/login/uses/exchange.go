package uses

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// Question returns what asks a member for its news.
func (t *Table) Question(member uint64) *wire.TokenUses {
	t.mu.RLock()
	defer t.mu.RUnlock()
	at := t.cursors[member]
	return &wire.TokenUses{Run: at.run, After: at.change}
}

// Receive takes a member's question or answer, and returns the reply, if any.
func (t *Table) Receive(member uint64, m *wire.TokenUses, now time.Time) *wire.TokenUses {
	defer t.heard(member, len(m.Uses) == usesAtOnce, now)
	if len(m.Uses) == 0 {
		return t.answer(m)
	}
	if advanced := t.merge(member, m); advanced && len(m.Uses) == usesAtOnce {
		return t.Question(member)
	}
	return nil
}

func (t *Table) answer(question *wire.TokenUses) *wire.TokenUses {
	news := &wire.TokenUses{Run: t.run}
	t.mu.RLock()
	defer t.mu.RUnlock()
	news.After, news.Through = t.news(cursor{question.Run, question.After}, func(k key) {
		news.Uses = append(news.Uses, &wire.TokenUse{Token: []byte(k.token().String()), Deadline: t.entries[k].deadline})
	})
	if len(news.Uses) == 0 {
		return nil
	}
	return news
}

func (t *Table) merge(member uint64, news *wire.TokenUses) (advanced bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, use := range news.Uses {
		if token, ok := api.ParseToken(use.Token); ok {
			t.raise(keyOf(token), use.Deadline)
		}
	}
	return t.advance(member, cursor{news.Run, news.After}, news.Through)
}
