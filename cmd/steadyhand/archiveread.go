package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/backup/archive"
	"github.com/quarrystone/steadyhand/internal/backup/bucket"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

// archiveFlags say which archive a command reads.
type archiveFlags struct {
	from     string
	identity identityFlags
}

func (f *archiveFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.from, "from", "", "the archive: a folder, or s3://BUCKET/PREFIX")
}

func (f *archiveFlags) open() (a archive.Archive, err error) {
	if f.from == "" {
		return archive.Archive{}, errors.New("give the archive with --from: a folder, or s3://BUCKET/PREFIX")
	}
	if a.Keys, err = f.identity.keys(); err == nil {
		a.Bucket, err = bucket.Open(f.from, os.Getenv)
	}
	return a, err
}

// momentFlags say which moment of an archive a command rebuilds.
type momentFlags struct {
	archiveFlags
	at, history string
	revision    int64
}

func (f *momentFlags) register(cmd *cobra.Command) {
	f.archiveFlags.register(cmd)
	f.identity.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.at, "at", "", "the archive's state at this time, such as 2027-01-31T09:30:00Z (default: its newest)")
	flags.Int64Var(&f.revision, "revision", 0, "the archive's state at this revision")
	flags.StringVar(&f.history, "history", "", "which of the archive's histories, if that is in doubt")
	cmd.MarkFlagsMutuallyExclusive("at", "revision")
}

// target goes by which flags were given, so that a script's empty variable does not mean the newest moment.
func (f *momentFlags) target(cmd *cobra.Command) (t archive.Target, err error) {
	given := cmd.Flags().Changed
	if t.Revision = f.revision; given("revision") && t.Revision <= 0 {
		return t, errors.New("--revision must be positive")
	}
	if t.Time, err = time.Parse(time.RFC3339, f.at); given("at") && (err != nil || t.Time.IsZero()) {
		return t, fmt.Errorf("--at takes a time with its zone, such as 2027-01-31T09:30:00Z, and not %q", f.at)
	}
	if t.History, err = strconv.ParseUint(f.history, 16, 64); given("history") && (err != nil || t.History == 0) {
		return t, fmt.Errorf("--history takes an ID as `steadyhand archive list` shows it, and not %q", f.history)
	}
	return t, nil
}

// load fills an empty store, unless accept refuses the cluster that the archive is of.
func (f *momentFlags) load(cmd *cobra.Command, st *store.Store, accept func(*archive.Plan) error) (*archive.History, archive.Position, error) {
	target, err := f.target(cmd)
	if err != nil {
		return nil, archive.Position{}, err
	}
	a, err := f.open()
	if err != nil {
		return nil, archive.Position{}, err
	}
	plan, err := a.Plan(cmd.Context(), target)
	if err == nil {
		err = accept(plan)
	}
	if err != nil {
		return nil, archive.Position{}, fmt.Errorf("%s: %w", f.from, err)
	}
	bar := newByteBar(cmd.ErrOrStderr(), "replaying", plan.Bytes())
	at, err := plan.Restore(cmd.Context(), st, bar)
	if bar.Close(); err != nil {
		err = fmt.Errorf("%s: %w", f.from, cmp.Or(cmd.Context().Err(), err))
	} else if plan.Inexact {
		cmd.PrintErrf("Warning: this part of the archive dates each write by when one replica applied it. If that replica was behind, "+
			"revision %d lacks writes that were acknowledged before --at. Give further restores --revision, so that all get the same state.\n", at.Revision)
	}
	return plan.History, at, err
}

// An archivedSpan is one line of what list and verify print.
type archivedSpan struct {
	History string           `json:"history"`
	First   archive.Position `json:"first"`
	Last    archive.Position `json:"last"`
	Backups int              `json:"backups"`
}

func printHistory(out io.Writer, h *archive.History, asJSON bool) {
	id := fmt.Sprintf("%x", h.ID)
	if !asJSON {
		fmt.Fprintf(out, "History %s, of cluster %x: %s\n", id, h.Head.ClusterID, humanize.Bytes(uint64(h.Bytes)))
	}
	for i, span := range h.Spans {
		if asJSON {
			_ = json.NewEncoder(out).Encode(archivedSpan{id, span.First, span.Last, span.Backups()})
			continue
		}
		if i > 0 {
			fmt.Fprintf(out, "  a gap of %v\n", span.First.Time.Sub(h.Spans[i-1].Last.Time).Round(time.Millisecond))
		}
		fmt.Fprintf(out, "  from %v to %v; backups: %d\n", span.First, span.Last, span.Backups())
	}
}

// inspectCommand prints each history of an archive, and fails if check does for any.
func inspectCommand(cmd *cobra.Command, f *archiveFlags, check func(archive.Archive, *archive.History) error) *cobra.Command {
	var asJSON bool
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a, err := f.open()
		if err != nil {
			return err
		}
		histories, err := a.Histories(cmd.Context())
		if err != nil {
			return err
		}
		for _, h := range histories {
			err = errors.Join(err, check(a, h))
			printHistory(cmd.OutOrStdout(), h, asJSON)
		}
		if err == nil && !slices.ContainsFunc(histories, func(h *archive.History) bool { return len(h.Spans) > 0 }) {
			return fmt.Errorf("%s: %w", f.from, archive.ErrEmpty)
		}
		return cmp.Or(cmd.Context().Err(), err)
	}
	f.register(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON for each stretch that can be restored")
	return cmd
}

func archiveListCommand() *cobra.Command {
	return inspectCommand(&cobra.Command{
		Use:   "list --from URL",
		Short: "Show which moments an archive can restore",
		Long:  "Show which moments an archive can restore, by the names of its objects. This needs no key.\nThe exit code is 1 if objects are missing.\n\n" + s3Help,
	}, new(archiveFlags), func(_ archive.Archive, h *archive.History) error { return h.Problems() })
}

func archiveVerifyCommand() *cobra.Command {
	var f archiveFlags
	cmd := &cobra.Command{
		Use:   "verify --from URL",
		Short: "Prove that every moment of an archive can be restored",
		Long: "Read every object, load each backup, and replay the log after it. The state after each entry must have\n" +
			"the hash that it had in the cluster. This takes as much memory as a replica's data.\n\n" + s3Help,
		PostRun: func(cmd *cobra.Command, _ []string) { cmd.PrintErrln("Every moment that is listed can be restored.") },
	}
	f.identity.register(cmd)
	return inspectCommand(cmd, &f, func(a archive.Archive, h *archive.History) error {
		st, closeStore := node.NewOfflineStore()
		defer closeStore()
		bar := newByteBar(cmd.ErrOrStderr(), "verifying", h.Bytes)
		defer bar.Close()
		return a.Verify(cmd.Context(), h, st, bar)
	})
}

func archiveGetCommand() *cobra.Command {
	var f momentFlags
	var cluster clusterFlags
	var putBack, otherCluster, asJSON bool
	cmd := &cobra.Command{
		Use:   "get --from URL [--at TIME] PREFIX",
		Short: "Print the keys under a prefix as they were, or put the missing ones back",
		Long: `Rebuild a moment of an archive in memory, and print the keys under PREFIX with their values.
For keys that were deleted, give a moment before the deletion, with --at or --revision.

With --put-back, write those that the running cluster lacks instead. A key is created only if it is
still absent, so nothing is overwritten, and the command can be repeated. Keys that had leases are
listed and left out, so that no dead worker's lock returns. Keys that the cluster refuses are listed
too, and the exit code is then 1.

` + s3Help,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := cluster.check(); putBack && err != nil {
				return err
			}
			st, closeStore := node.NewOfflineStore()
			defer closeStore()
			_, at, err := f.load(cmd, st, func(plan *archive.Plan) error {
				if !putBack || otherCluster {
					return nil
				}
				return keepEndpointsOf(cmd.Context(), plan, &cluster)
			})
			if err != nil {
				return err
			}
			kvs, err := archive.KeysUnder(st, args[0])
			if err != nil {
				return err
			}
			cmd.PrintErrf("Keys under %q at %v: %d\n", args[0], at, len(kvs))
			if len(kvs) == 0 {
				cmd.PrintErrln("If they had been deleted by then, give an earlier moment with --at or --revision.")
			}
			if putBack {
				return putKeysBack(cmd, &cluster, kvs)
			}
			return printKeys(cmd.OutOrStdout(), kvs, asJSON)
		},
	}
	f.register(cmd)
	cluster.register(cmd, 2*time.Second)
	cmd.Flags().BoolVar(&putBack, "put-back", false, "create the keys that the cluster at --endpoints lacks")
	cmd.Flags().BoolVar(&otherCluster, "other-cluster", false, "let --put-back write to a cluster that is not the archive's, and was not restored from it")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON for each key, with the key and its value in base64")
	cmd.MarkFlagsMutuallyExclusive("put-back", "json")
	return cmd
}

// printKeys prints them as etcdctl does.
func printKeys(to io.Writer, kvs []*mvccpb.KeyValue, asJSON bool) error {
	out := bufio.NewWriter(to)
	for _, kv := range kvs {
		if asJSON {
			_ = json.NewEncoder(out).Encode(kv) // Flush reports a failure.
		} else {
			fmt.Fprintf(out, "%s\n%s\n", kv.Key, kv.Value)
		}
	}
	return out.Flush()
}

// keepEndpointsOf drops the endpoints that do not say which cluster they are in, and fails if any is in another than the plan's.
func keepEndpointsOf(ctx context.Context, plan *archive.Plan, cluster *clusterFlags) error {
	var known []string
	failures := errors.New("no endpoint has said which cluster it is in")
	for _, a := range survey.Glance(ctx, cluster.endpoints, cluster.access(), cluster.timeout) {
		switch ancestry := a.Status.GetAncestry(); {
		case len(ancestry) == 0:
			failures = errors.Join(failures, a.Err)
		case plan.IsOf(ancestry):
			known = append(known, a.Endpoint)
		default:
			return fmt.Errorf("%s is not in the cluster that was archived, or in one that was restored from it: "+
				"check --endpoints, or give --other-cluster", a.Endpoint)
		}
	}
	if cluster.endpoints = known; len(known) == 0 {
		return failures
	}
	return nil
}

func putKeysBack(cmd *cobra.Command, cluster *clusterFlags, kvs []*mvccpb.KeyValue) error {
	if cluster.mixed(cmd.Context()) {
		return errMixed
	}
	cfg := cluster.config()
	cfg.MaxCallSendMsgSize = math.MaxInt32 // The cluster says what is too large.
	cli, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer cli.Close()
	plan, err := archive.PlanPutBack(cmd.Context(), cli, kvs)
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	for _, kv := range plan.Leased {
		fmt.Fprintf(out, "Leaving out %q, which had lease %x\n", kv.Key, kv.Lease)
	}
	fmt.Fprintf(out, "Putting back %d, leaving %d that exist as they are, and leaving out %d that had leases\n", len(plan.Missing), plan.Present, len(plan.Leased))
	created, err := plan.Do(cmd.Context(), cli)
	if err != nil {
		return fmt.Errorf("only %d are known to have been put back, and it is safe to run this again: %w", created, err)
	}
	if others := len(plan.Missing) - created; others > 0 {
		fmt.Fprintf(out, "Keys that other clients created first: %d\n", others)
	}
	_, err = fmt.Fprintf(out, "Keys put back: %d\n", created)
	return err
}
