package bandwidth

import "time"

// window is the time over which use and waits are measured. It holds a hundred steps of a millisecond, so
// one piece more or less moves a figure by a hundredth, and it is short beside the second in which a fault must be met.
const window = 100 * time.Millisecond
