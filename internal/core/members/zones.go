package members

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A zone is a set of members that may fail together. Each member says which it is in, and the leader logs that in the roster.
// A member without a zone shares one with nobody.

// SameZone reports whether two members are in one zone. Either may be nil.
func SameZone(a, b *wire.Member) bool { return a.GetZone() != "" && a.GetZone() == b.GetZone() }

// LeaderZone is the zone that an operator has said should lead, or "".
func LeaderZone(r *wire.Roster) string { return r.GetSwaps().GetSettings().GetLeaderZone() }

// GivesZoneQuorum reports whether a swap of the voter from for the standby to would give the standby's zone a quorum that it lacks now.
// The loss of that zone would then stop the cluster, and could take acknowledged writes with it.
func GivesZoneQuorum(r *wire.Roster, from, to uint64) bool {
	standby, voters, there := Find(r, to), Voters(r), 0
	for _, id := range voters {
		if SameZone(standby, Find(r, id)) {
			there++
		}
	}
	return there == len(voters)/2 && there > 0 && !SameZone(standby, Find(r, from))
}

// checkLeaderZone refuses a zone that could never lead, since its name is most likely mistyped.
func checkLeaderZone(r *wire.Roster, zone string) error {
	if zone != "" && !slices.ContainsFunc(r.Members, func(m *wire.Member) bool { return m.Zone == zone }) {
		return status.Errorf(codes.FailedPrecondition, "steadyhand: no member is in the zone %q", zone)
	}
	return nil
}

func zonesOf(r *wire.Roster) map[uint64]string {
	zones := map[uint64]string{}
	for _, m := range r.GetMembers() {
		if m.Zone != "" {
			zones[m.Id] = m.Zone
		}
	}
	return zones
}
