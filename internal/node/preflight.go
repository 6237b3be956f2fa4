package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/peer"
)

// preflightTimeout is waited out only if most of the witnesses hang.
const preflightTimeout = 500 * time.Millisecond

// checkProgram comes before the data folder is touched. It returns an error if this program cannot work with so many
// witnesses that the rest are no quorum. Safety does not rest on it: a program that passes for want of answers
// makes no connection that it should not, and ends when it hears of a version beyond its own.
func (w *witnesses) checkProgram(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, preflightTimeout)
	defer cancel()
	named := len(w.flags.roster.Members)
	dispensable := named - (named/2 + 1)
	answers := w.ask(ctx)
	var objections []error
	for awaited := named - 1; len(objections)+awaited > dispensable; awaited-- {
		if awaited == 0 {
			return fmt.Errorf("this program cannot join the cluster, and has left the data folder as it was (see docs/upgrades.md):\n%w", errors.Join(objections...))
		}
		answer := <-answers
		if err := w.objection(answer); err != nil {
			objections = append(objections, fmt.Errorf("%s: %w", answer.name, err))
		}
	}
	return nil
}

func (w *witnesses) objection(answer witnessReply) error {
	switch {
	case peer.IsOtherVersion(answer.err):
		return answer.err
	case w.isListedIn(answer.GetRoster()):
		return cmp.Or(version.CheckCluster(answer.Roster.ClusterVersion, version.Newest),
			members.CheckPeer(answer.Roster, version.Newest, answer.NewestVersion))
	}
	return nil
}
