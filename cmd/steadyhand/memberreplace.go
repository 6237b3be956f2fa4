package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const promotionPoll = 200 * time.Millisecond

func replaceCommand() *cobra.Command {
	var peerURLs []string
	cmd := memberCommand("replace MEMBER NAME", "Swap a member for a new machine", 2,
		func(r *roster, ctx context.Context, args []string) error {
			return r.replace(ctx, args[0], args[1], peerURLs)
		})
	cmd.Long = `Swap a member, working or dead, for a new machine called NAME. This adds the new member, says how
to start it, waits for as long as it takes to catch up and get its vote, and only then removes
the old one. So the cluster never has fewer copies than before, and clients carry on.
A standby is replaced by a standby. If NAME is a learner or a standby already, leave out --peer-urls.

If it is interrupted, run it again. If the new member has taken the old one's name by then, give the
old one's ID, since nothing else says which of the two is to go.`
	peerURLsFlag(cmd, &peerURLs)
	return cmd
}

func (r *roster) replace(ctx context.Context, oldName, name string, peerURLs []string) error {
	old, err := r.find(oldName)
	if err != nil {
		return err
	}
	as := asVoter
	if r.isStandby(old) {
		as = asStandby
	} else if old.IsLearner {
		return fmt.Errorf("%s is a learner, and has no place to pass on: use `steadyhand member remove`, and then `steadyhand member add`", describeMember(old))
	}
	if len(peerURLs) == 0 {
		named, err := r.find(name)
		if err != nil || !named.IsLearner || named == old {
			return fmt.Errorf("give --peer-urls, since no other learner or standby is called %q", name)
		}
		peerURLs = named.PeerURLs
	}
	var next *pb.Member
	for _, m := range r.members {
		if slices.ContainsFunc(m.PeerURLs, func(u string) bool { return slices.Contains(peerURLs, u) }) {
			next = m
		}
	}
	switch {
	case next == old:
		return errors.New("a machine that takes over a member's peer URL needs no change of membership: " +
			"switch the old one off, and start the new one with the same flags and an empty data folder")
	case next == nil:
		if next, err = r.add(ctx, name, peerURLs, as); err != nil {
			return err
		}
	case next.Name != name && next.Name != "":
		return fmt.Errorf("%s already has that peer URL", describeMember(next))
	case as == asStandby && next.IsLearner && !r.isStandby(next):
		return fmt.Errorf("only a standby can replace a standby, and %s is a learner: remove it, "+
			"run this again with --peer-urls, and start it on an empty data folder", describeMember(next))
	case next.Name == "":
		r.explainStart(name, next)
	}
	return r.retire(ctx, old, next, name)
}

// retire removes old once next has taken its place. A swap may give or take old's vote at any moment, and the removal is then refused.
func (r *roster) retire(ctx context.Context, old, next *pb.Member, name string) error {
	current := func(m *pb.Member) *pb.Member {
		if now, err := r.find(fmt.Sprintf("%x", m.ID)); err == nil {
			return now
		}
		return m
	}
	if hasVoteToPassOn := !old.IsLearner; hasVoteToPassOn {
		fmt.Fprintf(r.out, "Waiting for %s to start and catch up.\n", name)
		if err := r.awaitVote(ctx, next.ID); err != nil {
			return fmt.Errorf("%s has not been removed; the same command carries on from here: %w", describeMember(old), err)
		}
		fmt.Fprintf(r.out, "%s has caught up, and votes.\n", name)
		if old = current(old); r.isStandby(old) {
			fmt.Fprintf(r.out, "%s has become a standby meanwhile, so the cluster now has one voter more, and will have one standby fewer.\n", describeMember(old))
		}
	}
	err := r.remove(ctx, old)
	if err == nil || r.read(ctx) != nil || current(old).IsLearner == old.IsLearner {
		return err
	}
	fmt.Fprintf(r.out, "A swap has changed the role of %s meanwhile.\n", describeMember(old))
	return r.retire(ctx, current(old), current(next), name)
}

// awaitVote also asks for the promotion, in case the member was added as a standing learner.
func (r *roster) awaitVote(ctx context.Context, id uint64) error {
	var told string
	for {
		if err := r.read(ctx); err != nil {
			return err
		}
		switch i := slices.IndexFunc(r.members, func(m *pb.Member) bool { return m.ID == id }); {
		case i < 0:
			return errors.New("somebody has removed the new member")
		case !r.members[i].IsLearner:
			return nil
		case r.members[i].Name != "":
			asking, cancel := context.WithTimeout(ctx, r.timeout)
			_, err := r.cli.MemberPromote(asking, id) // It is refused with one of etcd's errors until the learner is ready.
			cancel()
			if refusal := status.Convert(err); refusal.Code() == codes.FailedPrecondition && refusal.Message() != told {
				told = refusal.Message()
				fmt.Fprintln(r.out, told)
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(promotionPoll):
		}
	}
}
