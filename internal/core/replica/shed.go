package replica

import "github.com/quarrystone/steadyhand/internal/core/store"

const misreadAdvice = "a command has read history that this replica lacks, as after a start with less memory: first try one restart"

func (r *Replica) divergeIfMisread() {
	if r.summary.Misread && !r.diverged {
		r.log.Error(misreadAdvice)
		r.diverge()
	}
}

// ShedHistory keeps a store that is being loaded within its memory and spareBytes more, as far as its history is to blame.
// The replica then serves only once a leader has trimmed what was shed, as it does itself at once.
func ShedHistory(st *store.Store, l *Limits, spareBytes int64) {
	// The keys' bytes are less than their footprint, so this is no less than the limit that it would log.
	st.Shedder().Shed(l.historyCeiling(st.Bytes()), l.Memory.ArenaBytes+spareBytes)
}
