// Package version names this build, and numbers every format that it stores or sends.
package version

import (
	"fmt"
	"runtime/debug"
	"sync"
)

// A format's number goes up with any change that an older program would misread.
const (
	Folder     = 6 // which files a data folder has, and what the log's entries may say
	Log        = 3 // a segment of the log
	Checkpoint = 1 // a checkpoint file
	Backup     = 1 // a backup file
	Archive    = 1 // the objects of an archive, and their names
	Peer       = 9 // the greeting between replicas. What follows it goes by the cluster version.

	// Rules is the edition of what commands do. Each entry names its own, so that one which was
	// logged by an older program replays as it first ran. Entries that name none have edition 0.
	Rules = 3

	// OldestFolder is the oldest that can still be read. It is marked as Folder before the first write to it.
	OldestFolder = 1
	// OldestLog is the oldest that can still be read.
	OldestLog = 1
	// OldestState is the oldest that can still be read.
	OldestState = 2
)

// release is set by scripts/release.
var release string

// String names this build: a release, or else what Go knows of its source.
func String() string { return name() }

var name = sync.OnceValue(func() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "development"
})

// A FormatError refuses something that is intact, but for another version to read.
type FormatError struct {
	What            string
	Found, Readable int
}

func (e *FormatError) Error() string {
	advice := "a newer"
	if e.Found < e.Readable {
		advice = "an older"
	}
	return fmt.Sprintf("%s has format %d, and this version of Steadyhand reads only format %d: it needs %s one", e.What, e.Found, e.Readable, advice)
}
