package replica

import (
	"cmp"
	"fmt"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// This file is how this program stands to the cluster version. Package members decides when that rises.
//
// No check by a leader can keep a member from being given its old program just afterwards. So each process looks after
// itself: it takes part until it learns that a version beyond its own is committed, and then ends. Until then
// it may store, pass on and vote by entries that it cannot read, but its store applies none of them.

// Outdated returns a version.OutdatedError or BehindError once this process can go no further. Its owner must then end it.
func (r *Replica) Outdated() error { return r.gate.Outdated() }

// meetVersion is shown a committed cluster version, and reports whether this process can go on.
func (r *Replica) meetVersion(cluster uint32) bool {
	if err := version.CheckCluster(cluster, r.newestVersion); err != nil {
		r.gate.SetOutdated(err)
		r.diverged = true // Its state is no longer one to answer from, to save or to give away.
		r.again()
	}
	return r.gate.Outdated() == nil
}

// admitsProgram reports whether a message may be heard. Below version.Oldest, that takes a report which shows
// that its sender's program is as new as this one. A process that finds an older program at its own roster ends.
func (r *Replica) admitsProgram(p *group.Peer, m *wire.Message) bool {
	roster := r.group.Roster()
	err := members.CheckPeer(roster, r.newestVersion, cmp.Or(m.Report, p.Report).NewestVersion)
	if err != nil && m.Report.GetRosterVersion() == roster.Version {
		r.gate.SetOutdated(fmt.Errorf("this program cannot work with %s: %w", p.Name, err))
	}
	return err == nil
}
