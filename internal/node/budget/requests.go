package budget

import (
	"cmp"
	"fmt"

	"github.com/quarrystone/steadyhand/internal/core/store"
)

// requestShare is the largest request, as a fraction of the budget. Every queue may pass its limit by one.
const requestShare = 48

// fitRequests allows requests as large as the operator wishes, or as the budget can take.
func (p *Plan) fitRequests(w Wishes) error {
	usual, most := store.DefaultRequestLimits, store.HighestRequestLimits
	most.Bytes = min(most.Bytes, max(int(p.Total/requestShare), usual.Bytes))
	p.Requests = store.RequestLimits{
		Bytes:  p.atMost("--max-request-bytes", cmp.Or(w.RequestBytes, uint64(usual.Bytes)), most.Bytes),
		TxnOps: p.atMost("--max-txn-ops", cmp.Or(w.TxnOps, uint64(usual.TxnOps)), most.TxnOps),
	}
	l := &p.Limits
	l.MaxCost = cmp.Or(w.MaxCommandCost, p.Requests.Cost())
	if l.MaxCost < p.Requests.Cost() {
		return fmt.Errorf("--max-command-cost must be at least %d MiB, or some valid requests could never run", (p.Requests.Cost()-1)>>20+1)
	}
	return nil
}

func (p *Plan) atMost(flag string, wish uint64, most int) int {
	if wish <= uint64(most) {
		return int(wish)
	}
	p.Warnings = append(p.Warnings, fmt.Sprintf("%s is lowered from %d to %d, the most with a memory budget of %s", flag, wish, most, text(p.Total)))
	return most
}
