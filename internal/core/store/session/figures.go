package session

import "github.com/quarrystone/steadyhand/internal/base/service"

// Queues measures what is kept under a limit.
func (ss *Cache) Queues() []service.Queue {
	return []service.Queue{
		service.Bytes("kept_results", ss.keptBytes, ss.keptLimit()+ss.newestBytes()).Retaining(),
		service.Items("result_stubs", ss.stubs.len, MaxStubs).Retaining(),
		service.Items("sessions", ss.table.len, MaxSessions).Retaining(),
	}
}

// ExportBytes is about the size of an Export.
func (ss *Cache) ExportBytes() int {
	const sessionBytes = 96
	const stubBytes = 24
	return ss.table.len*sessionBytes + ss.keptBytes + (ss.stubs.len+ss.rings.extra)*stubBytes
}

// KeptBytes is the size of the results that have spilled, and are not stubs.
func (ss *Cache) KeptBytes() int { return ss.keptBytes }

func (ss *Cache) keptLimit() int {
	if ss.loweredLimit > 0 {
		return min(ss.loweredLimit, MaxKeptBytes)
	}
	return MaxKeptBytes
}

// Len is the number of sessions.
func (ss *Cache) Len() int { return ss.table.len }

// A Digest is what the sessions add to the hash of the replicated state.
type Digest struct{ Sessions, Floors, MinBorn, Uses uint64 }

// Digest takes constant time.
func (ss *Cache) Digest() Digest {
	return Digest{Sessions: ss.hash, Floors: ss.floors.hash(), MinBorn: ss.minBorn, Uses: ss.uses}
}

// Exports is the number of those that have begun and not ended.
func (ss *Cache) Exports() int { return len(ss.exports) }

// Results is how many results and stubs are kept, beyond each session's freeResults.
func (ss *Cache) Results() int { return ss.rings.extra + ss.kept.len + ss.stubs.len }

// Stubs is how many of those say only that their command ran.
func (ss *Cache) Stubs() int { return ss.stubs.len }
