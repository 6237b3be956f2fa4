package survey

import (
	"fmt"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// An Archive says how much a disaster would lose, by what `steadyhand archive` has told the replicas.
type Archive struct {
	// Revision and Time are the newest restorable moment. They are zero until there is one.
	Revision int64     `json:"revision"`
	Time     time.Time `json:"time,omitzero"`
	Age      float64   `json:"age_s"`
	// Unheard says that the cluster has had an archive, but no archiver has reported since the replicas started.
	Unheard bool `json:"unheard,omitempty"`
}

// archiveOf believes the member that has heard of the newest moment. It returns nil if none has heard of an archiver.
func archiveOf(witness *api.Status) *Archive {
	var best *api.ArchiveVitals
	for _, m := range witness.GetMembers() {
		if v := freshVitals(m).GetArchive(); v != nil && v.Newest.GetUnixMicros() >= best.GetNewest().GetUnixMicros() {
			best = v
		}
	}
	switch {
	case best == nil:
		return nil
	case best.Newest == nil:
		return &Archive{Unheard: best.Unheard}
	}
	return &Archive{best.Newest.Revision, time.UnixMicro(best.Newest.UnixMicros).UTC(), roundSeconds(max(best.Age, 0)), false}
}

func (a *Archive) String() string {
	if a.Unheard {
		return "The cluster is meant to be archived, but no archiver has reported to it."
	}
	if a.Revision == 0 {
		return "The archive has no whole backup yet."
	}
	return fmt.Sprintf("The archive can restore revision %d, from %s ago.", a.Revision, seconds(a.Age))
}
