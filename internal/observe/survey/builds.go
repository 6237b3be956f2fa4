package survey

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
)

// A Build is the program that a member ran when it was last heard, as in api.Build.
type Build struct {
	Name          string `json:"name"`
	OldestVersion uint32 `json:"oldest_cluster_version"`
	NewestVersion uint32 `json:"newest_cluster_version"`
}

func (b *Build) String() string {
	return fmt.Sprintf("%s (%v)", b.Name, version.Range{Oldest: b.OldestVersion, Newest: b.NewestVersion})
}

// buildOf believes the replica that has heard a member last. It returns nil if none has.
func buildOf(id uint64, answers []Answer) *Build {
	var latest *api.Observation
	for _, a := range answers {
		for _, m := range a.Status.GetMembers() {
			known := m.Id == id && m.Observed.GetVitals().GetBuild() != nil
			if known && (latest == nil || m.Observed.VitalsAge < latest.VitalsAge) {
				latest = m.Observed
			}
		}
	}
	if latest == nil {
		return nil
	}
	b := latest.Vitals.Build
	return &Build{Name: b.Name, OldestVersion: b.OldestVersion, NewestVersion: b.NewestVersion}
}

// writeBuilds says who runs what. An upgrade that is under way is no finding, since the cluster is in full health.
func (r *Report) writeBuilds(w io.Writer) {
	if r.ClusterVersion == 0 {
		return
	}
	runners := map[string][]string{}
	mayFinalize := true
	for _, m := range r.Members {
		mayFinalize = mayFinalize && m.Build != nil && m.Build.NewestVersion > r.ClusterVersion
		if m.Build != nil {
			runners[m.Build.String()] = append(runners[m.Build.String()], m.Name)
		}
	}
	for _, build := range slices.Sorted(maps.Keys(runners)) {
		fmt.Fprintf(w, "Build %s: %s.\n", build, strings.Join(runners[build], ", "))
	}
	advice := ""
	if mayFinalize {
		advice = " Every member can run a newer one: `steadyhand upgrade finalize` switches to it."
	}
	fmt.Fprintf(w, "The cluster is at version %d.%s\n", r.ClusterVersion, advice)
}
