package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// The search is exponential at worst, so it gets the busiest keys that are small enough,
// over the whole run, and limited time.
const (
	sampleKeys      = 200
	sampleOpsPerKey = 5000
	searchTimeLimit = 2 * time.Second // for one key
	maxUndecided    = 10
)

func (c *checker) chooseSample() {
	var fit []Key
	for key, k := range c.keys {
		if k.ops >= 2 && k.ops <= sampleOpsPerKey && !k.leased {
			fit = append(fit, key)
		}
	}
	slices.SortFunc(fit, func(a, b Key) int { return cmp.Or(cmp.Compare(c.keys[b].ops, c.keys[a].ops), cmp.Compare(a, b)) })
	c.sample = map[Key][]Op{}
	for _, key := range fit[:min(len(fit), sampleKeys)] {
		c.sample[key] = nil
	}
}

// A step is one op on a register, whose state is the ID of its value (0: absent).
type step struct {
	requires, stores bool
	requiresPresence bool
	required, stored uint64
}

var register = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		value, s := state.(uint64), input.(step)
		if s.requires && value != s.required || s.requiresPresence && value == 0 {
			return false, state
		}
		if s.stores {
			return true, s.stored
		}
		return true, state
	},
}

// search asks porcupine for an order of each sampled key's ops that real time allows.
func (c *checker) search() {
	keys := sortedKeys(c.sample)
	slices.SortStableFunc(keys, func(a, b Key) int { return len(c.sample[a]) - len(c.sample[b]) }) // the easy ones first
	for _, key := range keys {
		if c.UndecidedKeys == maxUndecided {
			return
		}
		var ops []porcupine.Operation
		for _, o := range c.sample[key] {
			s, matters := c.stepOf(&o)
			if !matters {
				continue
			}
			done := o.Done + c.ClockError
			if o.Outcome == Unknown {
				done = forever
			}
			ops = append(ops, porcupine.Operation{Input: s, Call: int64(o.Sent), Return: int64(done)})
		}
		switch porcupine.CheckOperationsTimeout(register, ops, searchTimeLimit) {
		case porcupine.Ok:
			c.SearchedKeys++
		case porcupine.Illegal:
			c.SearchedKeys++
			c.fail(Linearizable, "porcupine finds no order for the %d ops on key %#x", len(ops), uint32(key))
		default:
			c.UndecidedKeys++
		}
	}
}

// stepOf translates an op. Unanswered puts that nobody saw are left out, to keep the search
// small; the price is that a delete on such a key is not required to have found something.
func (c *checker) stepOf(o *Op) (s step, matters bool) {
	k := c.key(o.Key)
	switch {
	case o.Outcome == Refused, o.Outcome == Unknown && !o.writes():
		return s, false
	case o.Outcome == Unknown && o.puts() && c.unknown[o.Value].landed == 0:
		return s, false
	case o.puts():
		s.stores, s.stored = true, o.Value
	case o.Kind == Delete:
		s.stores, s.requiresPresence = true, o.Outcome == OK && k.unknownPuts == 0
	}
	if seen, ok := o.sighting(); ok {
		s.requires, s.required = true, seen.value
		if seen.value == 0 && seen.modified != 0 { // a comparison names the value by its revision
			i := k.at(seen.modified)
			if s.requires = i >= 0 && k.changes[i].revision == seen.modified; s.requires {
				s.required = k.changes[i].value
			}
		}
	}
	return s, true
}
