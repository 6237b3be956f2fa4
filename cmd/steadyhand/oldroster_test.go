package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A greeting has only a roster, so that is all that a founder with a disk from before the growth is shown.
func TestAnUpgradedClustersRosterShowsAFork(t *testing.T) {
	const archive, mark = "e153f93-of-3", 77
	dir := unpack(t, archive)
	lineages := func() (ofLog, ofRoster lineage.Lineage) {
		st := store.New()
		defer st.Close()
		readFolder(t, filepath.Join(dir, "r1"), replica.Machine(st))
		return st.Lineage(), lineage.Decode(st.Roster().GetLineage())
	}
	old, _ := lineages()
	fork := old.Commit(old.Committed()/2, old.Encode().Term, mark)

	c := startOnOldFolders(t, archive, dir, 3)
	eventually(t, func() error {
		must(t, c.WaitServing(patient(t)))
		c.Kill(0)
		_, shown := lineages()
		must(t, c.Restart(0))
		if conflict := lineage.Compare(fork, shown); conflict != lineage.Parted {
			return fmt.Errorf("of the roster and a fork, %v", conflict)
		}
		return nil
	})
}
