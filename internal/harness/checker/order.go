package checker

import "time"

// A sighting says that at revision at, a key had last been written at modified (0: absent).
type sighting struct {
	at, modified int64
	value        uint64 // 0 if the answer did not show it
}

func (o *Op) sighting() (sighting, bool) {
	switch {
	case o.Outcome != OK:
	case o.Kind == Get:
		return sighting{o.Revision, o.Modified, o.Value}, true
	case o.Kind == WatchEvent:
		return sighting{o.Revision, o.Revision, o.Value}, true
	case o.Kind == Guard:
		return sighting{at: o.Revision, modified: o.Modified}, true
	case o.Kind == Swap, o.Kind == Delete && o.Modified != 0:
		return sighting{at: o.Revision - 1, modified: o.Modified}, true
	}
	return sighting{}, false
}

// checkRealTime requires that an op sent after another was answered is not ordered before it.
func (c *checker) checkRealTime(o *Op, revision int64) {
	later := c.slot(revision)
	if !o.writes() {
		later++ // reads may share a revision with what came before them
	}
	if seen := c.earliest[later]; seen < o.Sent-c.ClockError {
		c.fail(Linearizable, "%v took its place at revision %d, which another answer had passed %v before it was sent",
			o, revision, o.Sent-seen)
	}
}

// checkSighting requires that an answer shows the last change before it.
func (c *checker) checkSighting(o *Op, s sighting) {
	k := c.key(o.Key)
	var absent change
	want := &absent
	if i := k.at(s.at); i >= 0 {
		want = &k.changes[i]
	}
	switch {
	case s.modified == 0 && want.value == 0:
	case s.modified == 0:
		c.noteVanishing(o, s.at, *want)
	case s.modified == want.revision && want.value != 0 && (s.value == 0 || s.value == want.value):
		want.seenUntil = max(want.seenUntil, s.at)
		if k.leased {
			c.checkOverstay(o, want.value)
		}
	case s.value == 0 && s.modified > want.revision && s.modified <= s.at && k.unknownPuts > 0:
		// A comparison matched a write that was never answered, and whose value nobody saw.
	case o.Kind == Guard:
		c.fail(Fencing, "%v passed, but the lock had last changed at revision %d", o, want.revision)
	case s.modified < want.revision:
		c.fail(Durable, "%v missed the write at revision %d", o, want.revision)
	default:
		c.failStrangeValue(o, s, k)
	}
}

func (c *checker) failStrangeValue(o *Op, s sighting, k *keyLog) {
	// The search is linear, and is only worth its cost while it picks the examples.
	if s.value != 0 && c.Violations < 1000 {
		for _, earlier := range k.changes {
			if earlier.value == s.value && earlier.revision != s.modified {
				c.fail(ExactlyOnce, "%v shows a value that was also written at revision %d", o, earlier.revision)
				return
			}
		}
	}
	c.fail(Linearizable, "%v shows a change that no request made there", o)
}

// A vanishing is a value that was found gone although no acknowledged write had replaced it.
type vanishing struct {
	op       Op    // the answer that missed it at the lowest revision
	at       int64 // that revision
	written  int64
	earliest time.Duration // when it was first known to be gone
}

func (c *checker) noteVanishing(o *Op, at int64, gone change) {
	v, known := c.vanished[gone.value]
	if !known {
		v.earliest = forever
	}
	if !known || at < v.at {
		v.op, v.at, v.written = *o, at, gone.revision
	}
	v.earliest = min(v.earliest, o.Done)
	c.vanished[gone.value] = v
}

// checkVanishings requires a cause for each: an expiry that was due, or an unanswered delete,
// which can explain only one.
func (c *checker) checkVanishings() {
	for _, value := range sortedKeys(c.vanished) {
		v := c.vanished[value]
		k := c.key(v.op.Key)
		lease, leased := c.leases.holding(value)
		switch seen := k.changes[k.at(v.written)].seenUntil; {
		case seen >= v.at:
			c.fail(Linearizable, "%v found the key absent, but revision %d still had its old value", &v.op, seen)
		case leased && v.earliest >= lease.safeUntil-c.ClockError:
			c.Expiries++
		case k.unknownDeletes > 0:
			k.unknownDeletes--
		case leased:
			c.fail(Leases, "%v found the key gone %v before its lease could expire", &v.op, lease.safeUntil-v.earliest)
		default:
			c.fail(Durable, "%v missed the write at revision %d", &v.op, v.written)
		}
	}
}

// checkCount compares a counter's version, which is how often the store wrote it, with how
// often it was asked to.
func (c *checker) checkCount(o *Op) {
	k := c.key(o.Key)
	known := int64(k.at(o.Revision) + 1)
	switch {
	case o.Version < known:
		c.fail(Durable, "%v counted %d, after %d increments", o, o.Version, known)
	case o.Version > known+int64(k.unknownPuts):
		c.fail(ExactlyOnce, "%v counted %d, after %d increments and at most %d unanswered ones", o, o.Version, known, k.unknownPuts)
	}
}

// checkRevisionCount requires that the store made no more revisions than it had reason to.
// It sees a write that was applied twice even if the value was overwritten before anyone read it.
func (c *checker) checkRevisionCount() {
	if !c.Exclusive {
		return
	}
	unclaimed, excuses := 0, c.UnknownWrites+len(c.numbering.skips) // no write makes the revision that a jump reaches
	for _, maker := range c.maker[1:] {
		if maker == 0 {
			unclaimed++
		}
	}
	for _, u := range c.unknown {
		if u.landed != 0 {
			excuses--
		} else if u.op.Lease != 0 {
			excuses++ // it may have expired too
		}
	}
	for _, k := range c.keys {
		if k.leased {
			excuses += c.possibleExpiries(k)
		}
	}
	if unclaimed > excuses {
		c.fail(ExactlyOnce, "the store made %d revisions that no answer accounts for; unanswered writes and expiries explain at most %d",
			unclaimed, excuses)
	}
}

// possibleExpiries counts the leased values that were not seen to last until the key's next change.
func (c *checker) possibleExpiries(k *keyLog) (n int) {
	for i, ch := range k.changes {
		lasted := i+1 < len(k.changes) && ch.seenUntil == k.changes[i+1].revision-1
		if _, leased := c.leases.holding(ch.value); leased && !lasted {
			n++
		}
	}
	return n
}
