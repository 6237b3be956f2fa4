package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

func init() {
	cmd := &cobra.Command{
		Use:   "member",
		Short: "List, add, remove, replace and swap the members",
		Long: "List, add, remove, replace and swap the members. A MEMBER is a name, or an ID in hexadecimal.\n" +
			"A change that would leave too few working members for a quorum is refused.",
	}
	cmd.AddCommand(
		memberCommand("list", "Show the members", 0, (*roster).list),
		memberCommand("remove MEMBER", "Remove a member, once it has handed over and answered its clients", 1, (*roster).removeNamed),
		memberCommand("promote MEMBER", "Give a learner or a standby a vote, so that the cluster has one more voter", 1, (*roster).promote),
		addCommand(), replaceCommand(), swapCommand(), swapsCommand(), leaderZoneCommand(),
	)
	root.AddCommand(cmd)
}

// A roster is an operator's session with a cluster's membership.
type roster struct {
	cli     *clientv3.Client
	withTLS bool // a flag asks for it
	timeout time.Duration
	out     io.Writer

	// As last read.
	members  []*pb.Member
	standbys *api.Standbys
}

func memberCommand(use, short string, args int, run func(*roster, context.Context, []string) error) *cobra.Command {
	var target clusterFlags
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(args),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := target.check(); err != nil {
				return err
			}
			cli, err := target.connect(cmd.Context())
			if err != nil {
				return err
			}
			defer cli.Close()
			r := &roster{cli: cli, withTLS: target.tls != nil, timeout: target.timeout, out: cmd.OutOrStdout()}
			if err := r.read(cmd.Context()); err != nil {
				return err
			}
			return run(r, cmd.Context(), args)
		},
	}
	target.register(cmd, 10*time.Second)
	return cmd
}

func addCommand() *cobra.Command {
	var peerURLs []string
	var learner, standby bool
	cmd := memberCommand("add NAME", "Add a member, which gets its vote when it has caught up", 1,
		func(r *roster, ctx context.Context, args []string) error {
			as := asVoter
			if learner {
				as = asLearner
			} else if standby {
				as = asStandby
			}
			_, err := r.add(ctx, args[0], peerURLs, as)
			return err
		})
	peerURLsFlag(cmd, &peerURLs)
	_ = cmd.MarkFlagRequired("peer-urls") // it fails only for an unknown flag
	cmd.Flags().BoolVar(&learner, "learner", false, "leave it without a vote until it is promoted")
	cmd.Flags().BoolVar(&standby, "standby", false, "leave it without a vote until a voter is slow or silent")
	cmd.MarkFlagsMutuallyExclusive("learner", "standby")
	return cmd
}

func peerURLsFlag(cmd *cobra.Command, urls *[]string) {
	cmd.Flags().StringSliceVar(urls, "peer-urls", nil, "where the other replicas can reach the new one")
}

func (r *roster) read(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	list, standbys, err := client.ListMembers(ctx, r.cli)
	if err != nil {
		return fmt.Errorf("reading the members (`steadyhand status` works without a quorum): %w", err)
	}
	r.members, r.standbys = list, standbys
	return nil
}

func (r *roster) list(context.Context, []string) error {
	w := tabwriter.NewWriter(r.out, 0, 0, 2, ' ', 0)
	zones := survey.ZoneColumn(len(r.standbys.GetZones()) > 0)
	fmt.Fprintln(w, "ID\tNAME\tROLE\tPEER URLS\tCLIENT URLS"+zones.Cell("ZONE"))
	for _, m := range r.members {
		role := "voter"
		if r.isStandby(m) {
			role = "standby"
		} else if m.IsLearner {
			role = "learner"
		}
		fmt.Fprintf(w, "%x\t%s\t%s\t%s\t%s%s\n", m.ID, cmp.Or(m.Name, "(not started)"), role,
			strings.Join(m.PeerURLs, ","), strings.Join(m.ClientURLs, ","), zones.Cell(r.standbys.GetZones()[m.ID]))
	}
	if len(r.standbys.GetIds()) > 0 || survey.HasSwaps(r.standbys.GetSwaps()) {
		fmt.Fprintf(w, "\n%s", survey.SwapsOf(r.standbys.Swaps))
	}
	if zone := r.standbys.GetSwaps().GetSettings().GetLeaderZone(); zone != "" {
		fmt.Fprintf(w, "\n%s\n", survey.DescribeLeaderZone(zone))
	}
	return w.Flush()
}

func (r *roster) isStandby(m *pb.Member) bool { return slices.Contains(r.standbys.GetIds(), m.ID) }

func (r *roster) find(word string) (*pb.Member, error) {
	id, _ := strconv.ParseUint(word, 16, 64)
	found := slices.DeleteFunc(slices.Clone(r.members), func(m *pb.Member) bool { return m.ID != id && (m.Name != word || word == "") })
	switch len(found) {
	case 0:
		return nil, fmt.Errorf("no member has the name or ID %q", word)
	case 1:
		return found[0], nil
	}
	return nil, fmt.Errorf("%d members are called %q: give the ID, from `steadyhand member list`", len(found), word)
}

func describeMember(m *pb.Member) string {
	return strings.TrimSpace(fmt.Sprintf("%s (%x)", m.Name, m.ID))
}

// A role is what a new member is meant to become.
type role uint8

const (
	asVoter role = iota
	asLearner
	asStandby
)

func (r *roster) add(ctx context.Context, name string, peerURLs []string, as role) (*pb.Member, error) {
	if name == "" || strings.ContainsAny(name, ",= ") {
		return nil, fmt.Errorf("%q cannot be a name in --initial-cluster", name)
	}
	if !slices.ContainsFunc(r.members, func(m *pb.Member) bool { return m.Name != "" && m.Name != name }) {
		return nil, fmt.Errorf("the only member is called %q too: give the new one another name, since its --initial-cluster must name both", name)
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	add, atFirst := r.cli.MemberAdd, "learner"
	switch as {
	case asLearner:
		add = r.cli.MemberAddAsLearner
	case asStandby:
		atFirst, add = "standby", func(ctx context.Context, urls []string) (*clientv3.MemberAddResponse, error) {
			return client.AddStandby(ctx, r.cli, urls)
		}
	}
	resp, err := add(ctx, peerURLs)
	if err != nil {
		return nil, fmt.Errorf("adding %s: %w", name, err)
	}
	r.members = resp.Members
	fmt.Fprintf(r.out, "Added %s (%x), as a %s.\n", name, resp.Member.ID, atFirst)
	r.explainStart(name, resp.Member)
	return resp.Member, nil
}

// explainStart prints the flags with which the new member joins.
func (r *roster) explainStart(name string, added *pb.Member) {
	var initial []string
	for _, m := range r.members {
		for _, u := range m.PeerURLs {
			if m.ID == added.ID {
				initial = append(initial, name+"="+u)
			} else if m.Name != "" && m.Name != name {
				initial = append(initial, m.Name+"="+u)
			}
		}
	}
	fmt.Fprintf(r.out, "Start it on an empty data folder, with its own --data-dir, --listen-* and any TLS flags, and these:\n\n"+
		"    --name %s --initial-advertise-peer-urls %s --initial-cluster-state existing --initial-cluster %s\n\n",
		name, strings.Join(added.PeerURLs, ","), strings.Join(initial, ","))
}

func (r *roster) removeNamed(ctx context.Context, args []string) error {
	m, err := r.find(args[0])
	if err != nil {
		return err
	}
	return r.remove(ctx, m)
}

// withMembers adds the members' URLs to the endpoints given, but none that would give up TLS, or that
// means this machine when those given do not.
func withMembers(given []string, withTLS bool, members []*pb.Member) []string {
	secure := func(u string) bool {
		return strings.HasPrefix(u, "https://") || strings.HasPrefix(u, "unixs:") || withTLS && !strings.HasPrefix(u, "http://")
	}
	scheme, local := "http://", slices.ContainsFunc(given, api.IsLocal)
	if slices.ContainsFunc(given, secure) {
		scheme = "https://"
	}
	all := slices.Clone(given)
	for _, m := range members {
		for _, u := range m.ClientURLs {
			known := slices.ContainsFunc(all, func(endpoint string) bool { return strings.HasSuffix(u, endpoint) })
			if !known && strings.HasPrefix(u, scheme) && (local || !api.IsLocal(u)) {
				all = append(all, u)
			}
		}
	}
	return all
}

func (r *roster) remove(ctx context.Context, m *pb.Member) error {
	r.cli.SetEndpoints(withMembers(r.cli.Endpoints(), r.withTLS, r.members)...) // Those given may be only that member's.

	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	resp, err := client.RemoveMember(ctx, r.cli, m)
	if err != nil {
		return fmt.Errorf("removing %s: %w", describeMember(m), err)
	}
	r.members = resp.Members
	_, err = fmt.Fprintf(r.out, "Removed %s. It can be switched off.\n", describeMember(m))
	return err
}

func (r *roster) promote(ctx context.Context, args []string) error {
	m, err := r.find(args[0])
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	if _, err := r.cli.MemberPromote(ctx, m.ID); err != nil {
		return fmt.Errorf("promoting %s: %w", describeMember(m), err)
	}
	_, err = fmt.Fprintf(r.out, "%s now votes.\n", describeMember(m))
	return err
}
