package lease

import "github.com/quarrystone/steadyhand/internal/base/splitmix"

// SiblingSession returns one of 2²⁴ sessions whose stamps are all the same, so that they must share one sequence.
// A session has one user, and a relay needs several that count as its own. Number 0 is the session itself.
func SiblingSession(session uint64, number int) uint64 {
	const unspread = 0xf1de83e19937733d // spread's inverse
	return (session*splitmix.Gamma ^ uint64(number)&userMask) * unspread
}
