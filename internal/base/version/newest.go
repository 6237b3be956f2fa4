//go:build !previous

package version

// Newest is the newest cluster version that this program can run.
const Newest = Fifth

// State is the format of the chunks in checkpoints, catch-ups and backups: see StateOf.
const State = FifthState
