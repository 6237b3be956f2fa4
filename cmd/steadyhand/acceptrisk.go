package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

const (
	// electionWait is as long as a replica remembers the operator's word.
	electionWait = 30 * time.Second
	electionPoll = 100 * time.Millisecond

	riskWarning = `Acknowledged writes may be lost for good: those whose only remaining copies are on the missing
members or on learners, which takes a voter present whose disk is old, empty or damaged. A lock
may then have two holders. The revision jumps, so new fencing tokens are above all earlier ones
if the clocks are right, and every watch ends with an error.

A missing member that returns with writes that the others lack keeps them, and stays out of
service. Empty the data folder of such a member, once you have kept a copy. Do the same with
any folder that a member present has left on another machine.`
)

func init() { root.AddCommand(acceptRiskCommand()) }

// riskFlags say where the risk is accepted, and whether to ask first.
type riskFlags struct {
	clusterFlags
	dataDir       string
	yes           bool
	keepRevisions bool
	bump          int64
}

func acceptRiskCommand() *cobra.Command {
	var target riskFlags
	cmd := &cobra.Command{
		Use:   "accept-risk",
		Short: "Go on without the members that a restarted cluster is waiting for, at the risk of losing writes",
		Long: `After most replicas have restarted, the cluster waits for every member, because a restarted
replica cannot tell whether its disk is old. Bringing the missing members back loses nothing.
If they cannot come back, first consider an empty replica in the place of each, as ` + "`status`" + `
explains. Otherwise this command lets those present, who must be a majority, elect a
leader. It does nothing unless the cluster is waiting for just that, or while a missing member
is seen to be starting. It succeeds once the cluster has committed a write.

Run it on the machine of a member that is present, as a user who may write to that member's data
folder, and have that member among the endpoints. It asks before it acts.

` + riskWarning,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := target.check(); err != nil {
				return err
			}
			if target.keepRevisions != (target.bump != 0) || target.bump < 0 || target.bump > store.MaxFoundingRevision/2 {
				return errors.New("for an exact bump, give both --keep-revisions and a --bump-revision from 1 to 2^61; without them the revision jumps to the clock")
			}
			if !target.yes {
				if err := confirmRisk(cmd, target.clusterFlags); err != nil {
					return err
				}
			}
			return acceptRisk(cmd.Context(), cmd.OutOrStdout(), target)
		},
	}
	target.register(cmd, 2*time.Second)
	cmd.Flags().StringVar(&target.dataDir, "data-dir", "", "a running member's data folder, if its path here is not the member's own")
	cmd.Flags().BoolVar(&target.yes, "yes", false, "do not ask for confirmation")
	cmd.Flags().BoolVar(&target.keepRevisions, "keep-revisions", false, "do not jump to the clock, whose 16 digits Lua's clients cannot hold; it needs --bump-revision")
	cmd.Flags().Int64Var(&target.bump, "bump-revision", 0, "with --keep-revisions, raise the revision by exactly so much, which must cover all that clients have seen")
	return cmd
}

// askWaiting returns what the endpoints say, or else why there is no risk to accept.
func askWaiting(ctx context.Context, target clusterFlags) ([]survey.Answer, error) {
	answers := target.ask(ctx)
	if survey.Mixed(answers) {
		return nil, errMixed
	}
	// A replica that is cut off may wait while the others work. Its view must not decide.
	if leader := survey.Summarize(answers).Leader; leader != "" {
		return nil, fmt.Errorf("the cluster is not waiting for an operator: %s leads it; if it takes no writes, `steadyhand status` says why", leader)
	}
	var known []*api.Status
	for _, a := range answers {
		known = append(known, a.Status)
	}
	ctx, cancel := context.WithTimeout(ctx, target.timeout)
	defer cancel()
	return answers, client.CheckNoVoterIsStarting(ctx, target.endpoints, target.tls, known...)
}

// confirmRisk shows what is at stake, and returns an error unless the operator agrees.
func confirmRisk(cmd *cobra.Command, target clusterFlags) error {
	ctx, out := cmd.Context(), cmd.ErrOrStderr()
	answers, err := askWaiting(ctx, target)
	if err != nil {
		return err
	}
	for _, a := range answers {
		if a.Err != nil {
			fmt.Fprintln(out, a.Err)
		} else {
			fmt.Fprintf(out, "%s says: %s\n", a.Endpoint, a.Status.Waiting)
		}
	}
	fmt.Fprintf(out, "\n%s\n\nGo on with the members present? Type yes: ", riskWarning)
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // Input that fails is no consent.
		typed <- strings.TrimSpace(line)
	}()
	select {
	case reply := <-typed:
		if strings.EqualFold(reply, "yes") {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("nothing was done, since the answer was not yes; a script can give --yes")
}

func acceptRisk(ctx context.Context, out io.Writer, target riskFlags) error {
	answers, err := askWaiting(ctx, target.clusterFlags) // A member may have come back while the operator thought.
	if err != nil {
		return err
	}
	var refusals []string
	for _, a := range answers {
		if a.Err != nil {
			refusals = append(refusals, a.Err.Error())
			continue
		}
		// One replica is enough, since it tells the others.
		asking, cancel := context.WithTimeout(ctx, target.timeout)
		err := client.AcceptRiskWithBump(asking, a.Endpoint, cmp.Or(target.dataDir, a.Status.DataDir), target.tls, target.user, target.password, target.bump)
		cancel()
		if err == nil {
			waiting, _, _ := strings.Cut(a.Status.Waiting, ";")
			fmt.Fprintf(out, "The cluster was %s.\nIt will now go on with the members present.\n", waiting)
			if target.yes {
				fmt.Fprintf(out, "\n%s\n\n", riskWarning)
			}
			return awaitWrite(ctx, out, target.clusterFlags)
		}
		refusals = append(refusals, a.Endpoint+": "+status.Convert(err).Message())
	}
	return fmt.Errorf("no replica confirmed that it will go on:\n  %s", strings.Join(refusals, "\n  "))
}

// awaitWrite waits until a serving replica has seen a commit, such as a tick of the lease clock. A leader alone shows
// nothing, and nor does its first commit, which may have added a voter and so cost it its quorum.
func awaitWrite(ctx context.Context, out io.Writer, target clusterFlags) error {
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	last := map[string]*api.Status{}
	for {
		answers := target.ask(ctx)
		for _, a := range answers {
			before, now := last[a.Endpoint], a.Status
			committed := before.GetServing() && now.GetServing() && now.Term == before.Term && now.Commit > before.Commit
			if leader := survey.Summarize(answers).Leader; committed && leader != "" {
				_, err := fmt.Fprintf(out, "%s now leads, and writes are being committed.\n", leader)
				return err
			}
			last[a.Endpoint] = now
		}
		select {
		case <-ctx.Done():
			return errors.New("the risk was accepted, but no write has been committed since; `steadyhand status` says why, and whether to run this again")
		case <-time.After(electionPoll):
		}
	}
}
