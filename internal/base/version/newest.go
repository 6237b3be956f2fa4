//go:build !previous

package version

// Newest is the newest cluster version that this program can run.
const Newest = Fourth

const newestState = FourthState
