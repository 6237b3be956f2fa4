package wire

import "slices"

// Suspects reports whether r, which may be nil, accuses or has a verdict against a member.
func (r *Report) Suspects(id uint64) bool {
	accused := slices.ContainsFunc(r.GetAccusations(), func(a *Accusation) bool { return a.Member == id })
	return accused || slices.Contains(r.GetSlowMembers(), id)
}
