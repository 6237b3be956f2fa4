//go:build previous

package version

// Newest is one behind in a build with this tag, which is the older program in the tests of upgrades.
// Gates test this constant, so the compiler leaves out the code of the newest version.
const Newest = Fourth

// State is the format of the chunks in checkpoints, catch-ups and backups: see StateOf.
const State = FourthState
