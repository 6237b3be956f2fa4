package survey

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// servedLineage is empty, and so conflicts with none, unless the replica serves.
func servedLineage(a Answer) lineage.Lineage {
	encoded := new(wire.Lineage)
	if !a.Status.GetServing() || encoded.UnmarshalVTUnsafe(a.Status.Lineage) != nil {
		return lineage.Lineage{}
	}
	return lineage.Decode(encoded)
}

// rivals returns two answers from replicas that serve different histories, if there are any.
func rivals(answers []Answer) (a, b Answer, found bool) {
	for i, a := range answers {
		for _, b := range answers[i+1:] {
			if lineage.Compare(servedLineage(a), servedLineage(b)) != lineage.None {
				return a, b, true
			}
		}
	}
	return Answer{}, Answer{}, false
}

// explainHistories returns the finding that there are two histories, or "".
func explainHistories(answers []Answer) string {
	if a, b, found := rivals(answers); found {
		return fmt.Sprintf("EMERGENCY: two histories are being served, so clients get different answers and a lock can have two holders. "+
			"%s, and %s. Stop the members whose history is not wanted now, move their data folders aside, and start them "+
			"on empty ones with --initial-cluster-state existing.", describeSide(a), describeSide(b))
	}
	var aware []string
	for _, a := range answers {
		if a.Status.GetOtherHistory() {
			aware = append(aware, bare(a.Endpoint))
		}
	}
	if len(aware) == 0 {
		return ""
	}
	return fmt.Sprintf("EMERGENCY: there are two histories, according to %s. They are kept apart, but each may hold "+
		"acknowledged writes that the other lacks. A member that has stopped says what to do.", strings.Join(aware, ", "))
}

func describeSide(a Answer) string {
	var names []string
	for _, m := range a.Status.Members {
		names = append(names, m.Name)
	}
	return fmt.Sprintf("%s is at revision %d with the members %s", bare(a.Endpoint), a.Status.Revision, strings.Join(names, ", "))
}

// explainStrays names those that serve as members, and that the witness does not count as such.
func explainStrays(witness *api.Status, answers []Answer) (findings []string) {
	for _, a := range answers {
		isIt := func(m *api.Member) bool { return m.Id == a.Status.MemberId }
		if a.Status.GetServing() && isMember(a.Status) && !slices.ContainsFunc(witness.Members, isIt) {
			findings = append(findings, bare(a.Endpoint)+" is serving, but is not among these members.")
		}
	}
	return findings
}
