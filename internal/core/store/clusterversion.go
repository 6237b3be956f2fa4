package store

import (
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
)

// The store follows the cluster version of the last roster that it applied, and keeps that through a restore.
//
//   - At one cluster version, every program gives the same results, Hash and format of export.
//   - A store that meets a version beyond its program's stops for good: it applies, reads and exports nothing more.

// ClusterVersion is as of the last entry applied.
func (s *Store) ClusterVersion() uint32 { return s.clusterVersion }

// NewestVersion is the newest cluster version that the store will run.
func (s *Store) NewestVersion() uint32 { return s.newestVersion }

// LimitVersion makes the store that of an older program, for a simulation.
func (s *Store) LimitVersion(newest uint32) { s.newestVersion = newest }

// Outdated returns a version.OutdatedError once the store has stopped. It is then not Whole.
func (s *Store) Outdated() error { return version.CheckCluster(s.clusterVersion, s.newestVersion) }

// runs is the gate for whatever came with a cluster version.
func (s *Store) runs(cluster uint32) bool {
	return version.Newest >= cluster && s.clusterVersion >= cluster
}

// riseTo follows a roster's cluster version, and makes the changes to the state that come with it.
func (s *Store) riseTo(cluster uint32) {
	before := s.clusterVersion
	s.clusterVersion = max(before, cluster)
	if before < version.Third && s.runs(version.Third) {
		s.auth = s.auth.WithoutEmptyKeys()
	}
	if before < version.Fourth && s.runs(version.Fourth) {
		s.locks.BeginFourth(s.lockRules(), s.rev)
	}
}

func (s *Store) checkFormat(format uint8) error {
	if newest := version.StateOf(s.newestVersion); format > newest {
		return &version.FormatError{What: "the state", Found: int(format), Readable: int(newest)}
	}
	return nil
}

// The versioned state is what the small state has gained since the first cluster version. It follows the leases.

func (s *Store) versionedStages() codec.Stages {
	if !s.runs(version.LeaseHolders) {
		return nil
	}
	head := codec.AppendNumbers(nil, int64(s.clusterVersion))
	head = s.locks.AppendRecords(head, s.lockRules())
	if s.runs(version.Fourth) {
		head = s.reserve.Append(s.quotas.Append(head))
	}
	if s.runs(version.Fifth) {
		head = codec.AppendNumbers(head, s.explicitAt)
	}
	return append(codec.Stages{codec.BytesStage(&head)}, s.leases.HoldersStages()...)
}

func (s *Store) importVersioned(d *codec.Decoder, format uint8) (ok bool) {
	s.clusterVersion = version.First
	versioned := version.Newest >= version.LeaseHolders && format >= version.HoldersState
	if versioned {
		s.clusterVersion = uint32(d.Uint())
	}
	s.locks.ImportRecords(d, format)
	s.quotas, s.reserve, s.quotaFiguresFresh = quota.NewTable(s.table.eachSize), quota.Reserve{}, false
	if format >= version.FourthState {
		s.quotas.Import(d)
		s.reserve.Import(d)
	}
	if s.explicitAt = 0; format >= version.FifthState {
		s.explicitAt = d.Int()
	}
	if versioned {
		s.leases.ImportHolders(d)
	}
	return !d.Short()
}
