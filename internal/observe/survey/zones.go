package survey

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quarrystone/steadyhand/api"
)

// A ZoneColumn says whether a table ends with a column of zones. One in which nothing has a zone does not.
type ZoneColumn bool

// Cell is the end of a row, with its tab.
func (shown ZoneColumn) Cell(zone string) string {
	if !shown {
		return ""
	}
	return "\t" + cmp.Or(zone, "-")
}

// DescribeLeaderZone says in a sentence which zone should lead.
func DescribeLeaderZone(zone string) string {
	if zone == "" {
		return "Any zone may lead."
	}
	return "The zone " + zone + " should lead."
}

// addZones gives warnings, and no findings: a cluster in one or two zones may be just what its operator wants.
func (r *Report) addZones(witness *api.Status) {
	voters := slices.DeleteFunc(slices.Clone(witness.GetMembers()), (*api.Member).GetLearner)
	votes, leads := map[string]int{}, ""
	for _, m := range voters {
		if votes[m.Zone]++; m.Id == witness.Leader {
			leads = m.Zone
		}
	}
	for zone, n := range votes {
		if zone != "" && n > len(voters)/2 && n > 1 {
			r.Warnings = append(r.Warnings, fmt.Sprintf(
				"The zone %s has %d of the %d votes. Its loss would stop the cluster, and could take acknowledged writes with it.", zone, n, len(voters)))
		}
	}
	switch r.LeaderZone = witness.GetSwaps().GetSettings().GetLeaderZone(); {
	case r.LeaderZone == "" || r.LeaderZone == leads:
	case votes[r.LeaderZone] == 0:
		r.Warnings = append(r.Warnings, fmt.Sprintf("The zone %s should lead, but has no voter.", r.LeaderZone))
	default:
		r.Warnings = append(r.Warnings, fmt.Sprintf("The zone %s should lead, and will once a voter there has been healthy for long enough.", r.LeaderZone))
	}
}
