package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/bucket"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

func init() {
	cmd := &cobra.Command{
		Use: "snapshot", Short: "Save, salvage, verify and restore backups, or convert them from and to etcd's",
	}
	cmd.AddCommand(saveCommand(), verifyCommand(), restoreCommand(), importCommand(), exportCommand(), salvageCommand(nil))
	for _, sub := range cmd.Commands() {
		sub.Args = cobra.MatchAll(sub.Args, localFiles)
	}
	root.AddCommand(cmd)
}

// standardOutput is the FILE that has `snapshot save` write to a pipe.
const standardOutput = "-"

// localFiles checks the arguments of a command, which are all backups. Only the first of some commands may be in S3.
func localFiles(cmd *cobra.Command, paths []string) error {
	for i, path := range paths {
		if i == 0 && bucket.IsS3(path) && slices.Contains([]string{"save", "verify", "restore", "export"}, cmd.Name()) {
			if _, _, err := locateFile(path); err != nil {
				return err
			}
			continue
		}
		if path == standardOutput && cmd.Name() != "save" {
			return errors.New("only snapshot save takes - as a file; for a file of that name, write ./-")
		}
		if err := snapshot.CheckPath(path); err != nil {
			return err
		}
	}
	return nil
}

// locateFile returns the bucket that a backup in S3 is in, and its name there.
func locateFile(url string) (_ bucket.Bucket, name string, _ error) {
	folder, name := path.Split(url)
	if name == "" || !bucket.IsS3(strings.TrimSuffix(folder, "/")) {
		return nil, "", errors.New("a backup in S3 is s3://BUCKET/NAME")
	}
	b, err := bucket.Open(folder, os.Getenv)
	return b, name, err
}

// A backup is what the commands say of one.
type backup struct {
	snapshot.Origin
	snapshot.Summary
	// These say where in an archive it is from, if it is.
	History string    `json:"history,omitempty"`
	Moment  time.Time `json:"moment,omitzero"`
}

func (b backup) print(cmd *cobra.Command, asJSON bool, outcome string) error {
	if asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(b)
	}
	text := outcome + "\n"
	if b.History != "" {
		text += fmt.Sprintf("  as of       %s, in history %s of cluster %x\n", b.Moment.Format(time.RFC3339Nano), b.History, b.ClusterID)
	} else if b.ClusterID != 0 {
		text += fmt.Sprintf("  taken       %s, from %s of cluster %x (%s)\n", b.Began.Format(time.RFC3339), b.Member, b.ClusterID, b.Version)
	}
	text += fmt.Sprintf("  revision    %d\n  contents    %d bytes of keys and values, %d leases\n  keys' hash  %d\n", b.Revision, b.Bytes, b.Leases, b.KeysHash)
	if b.Stale {
		text += "  It was taken without a quorum, and may lack the latest writes.\n"
	}
	_, err := io.WriteString(cmd.OutOrStdout(), text)
	return err
}

func saveCommand() *cobra.Command {
	var s saver
	var recipients []string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "save FILE",
		Short: "Save a backup of a running cluster",
		Long: `Save the cluster's state at one revision, with every write acknowledged before this began.

It comes from a healthy follower if the endpoints have one, at a pace that leaves clients
undisturbed. If that replica fails, the next is asked. FILE appears only once it is whole.

If FILE is -, the backup goes to standard output, and its description to standard error. No other
replica is asked once that has begun, and it is whole only if the exit status is 0.

FILE may be in S3.
` + s3Help,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if err := s.target.check(); err != nil {
				return err
			}
			if s.keys, err = bucket.NewKeys(recipients, ""); err != nil {
				return err
			}
			s.stdout, s.stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
			saved, err := s.save(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			if args[0] == standardOutput {
				cmd.SetOut(s.stderr)
				return saved.print(cmd, asJSON, "Saved to standard output")
			}
			return saved.print(cmd, asJSON, "Saved "+args[0])
		},
	}
	s.target.register(cmd, 2*time.Second)
	registerRecipients(cmd, &recipients)
	cmd.Flags().BoolVar(&s.allowStale, "allow-stale", false, "save even from a replica that has no quorum, and so may lack the latest writes")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON")
	return cmd
}

type saver struct {
	target     clusterFlags
	allowStale bool
	keys       bucket.Keys
	stdout     io.Writer
	stderr     io.Writer
}

func (s *saver) save(ctx context.Context, path string) (saved backup, err error) {
	piped := pipe{out: s.stdout}
	store := func(write func(io.Writer) error) error { return snapshot.WriteFile(path, write) }
	if path == standardOutput {
		store = func(write func(io.Writer) error) error { return write(&piped) }
	} else if bucket.IsS3(path) {
		b, name, err := locateFile(path)
		if err != nil {
			return saved, err
		}
		store = func(write func(io.Writer) error) error { return b.Upload(ctx, name, write) }
	}
	sources, err := s.sources(ctx)
	for i, endpoint := range sources {
		if i > 0 {
			fmt.Fprintf(s.stderr, "%s; trying %s\n", forOperator(err), endpoint)
		}
		err = store(func(file io.Writer) error {
			return s.keys.Encrypt(file, func(plain io.Writer) (err error) {
				if saved, err = s.fetch(ctx, endpoint, plain); err != nil {
					err = fmt.Errorf("saving from %s: %w", endpoint, err)
				}
				return err
			})
		})
		// No other replica can help with this machine's own files, or with a pipe that has part of a backup.
		if err == nil || piped.begun || ctx.Err() != nil || errors.As(err, new(*os.PathError)) || errors.As(err, new(*os.LinkError)) {
			break
		}
	}
	return saved, err
}

// A pipe is an output whose bytes cannot be taken back.
type pipe struct {
	out   io.Writer
	begun bool
}

func (p *pipe) Write(b []byte) (int, error) {
	p.begun = p.begun || len(b) > 0
	return p.out.Write(b)
}

// sources returns the endpoints that serve: healthy followers, the leader, the slow, and then
// those without a leader, the furthest on first.
func (s *saver) sources(ctx context.Context) (endpoints []string, err error) {
	type source struct {
		endpoint string
		rank     int
		applied  uint64
	}
	var sources []source
	answers := s.target.ask(ctx)
	if survey.Mixed(answers) {
		return nil, errMixed
	}
	for _, a := range answers {
		st, rank := a.Status, 0
		switch {
		case a.Err != nil:
			err = errors.Join(err, a.Err)
			continue
		case !st.Serving:
			err = errors.Join(err, fmt.Errorf("%s: %s", a.Endpoint, st.Waiting))
			continue
		case st.Leader == 0:
			rank = 3
		case slices.ContainsFunc(st.Members, func(m *api.Member) bool { return m.Id == st.MemberId && m.Slow != "" }):
			rank = 2
		case st.Leader == st.MemberId:
			rank = 1
		}
		sources = append(sources, source{a.Endpoint, rank, st.Applied})
	}
	if len(sources) == 0 {
		return nil, fmt.Errorf("no replica can give a backup:\n%w", err)
	}
	slices.SortStableFunc(sources, func(a, b source) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(b.applied, a.applied)) })
	for _, source := range sources {
		endpoints = append(endpoints, source.endpoint)
	}
	return endpoints, nil
}

// fetch copies one replica's backup to file, checking it on the way.
func (s *saver) fetch(ctx context.Context, endpoint string, file io.Writer) (_ backup, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(snapshot.Stall, func() { cancel(fmt.Errorf("nothing came for %v", snapshot.Stall)) })
	defer stalled.Stop()
	defer func() {
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
	}()
	cfg := s.target.config(endpoint)
	cfg.Context = ctx
	cli, err := clientv3.New(cfg)
	if err != nil {
		return backup{}, err
	}
	defer cli.Close()
	stream, err := cli.SnapshotWithVersion(metadata.AppendToOutgoingContext(ctx, api.AllowStaleKey, strconv.FormatBool(s.allowStale)))
	if err != nil {
		return backup{}, err
	}
	defer stream.Snapshot.Close()

	bar := newByteBar(s.stderr, "saving from "+endpoint, 0)
	defer bar.Close()
	in, err := snapshot.NewReader(readerFunc(func(b []byte) (int, error) {
		stalled.Reset(snapshot.Stall)
		n, err := stream.Snapshot.Read(b)
		stalled.Stop() // this machine's disk may take its time
		_, _ = bar.Write(b[:n])
		if _, err := file.Write(b[:n]); err != nil {
			return 0, err // A reader that has got all that it asked for may drop an error beside the bytes.
		}
		return n, err
	}))
	if err != nil {
		return backup{}, err
	}
	if in.Origin.Stale && !s.allowStale { // A replica that has yet to be upgraded leaves the refusal to its caller.
		return backup{}, api.ErrStaleBackup
	}
	bar.expect(in.Origin.EstimatedBytes)
	summary, err := in.Check()
	return backup{Origin: in.Origin, Summary: summary}, err
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

func verifyCommand() *cobra.Command {
	var asJSON bool
	var identity identityFlags
	cmd := &cobra.Command{
		Use:     "verify FILE",
		Aliases: []string{"status"},
		Short:   "Check that a backup can be restored, and describe it",
		Long:    "Check every checksum, rebuild the state in memory as a restore would, and compare its hash\nwith the one that the replica had. This takes as much memory as a replica's data.",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			st, closeStore := node.NewOfflineStore()
			defer closeStore()
			loaded, err := loadBackup(cmd, args[0], identity, st, func(uint64) error { return nil })
			if err != nil {
				return err
			}
			return loaded.print(cmd, asJSON, args[0]+" is sound")
		},
	}
	identity.register(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON")
	return cmd
}

// loadBackup fills an empty store, unless accept refuses the cluster that the backup is of.
func loadBackup(cmd *cobra.Command, path string, identity identityFlags, st *store.Store, accept func(clusterID uint64) error) (b backup, err error) {
	keys, err := identity.keys()
	if err != nil {
		return b, err
	}
	err = readFile(cmd, path, "checking", func(file io.Reader, _ int64) error {
		plain, err := keys.Decrypt(file)
		if err != nil {
			return err
		}
		in, err := snapshot.NewReader(plain)
		if err != nil {
			return err
		}
		if err := accept(in.Origin.ClusterID); err != nil {
			return err
		}
		b.Origin = in.Origin
		b.Summary, err = in.Load(st)
		return err
	})
	return b, err
}

// readFile shows read's progress through a file, and stops it when the command is interrupted.
func readFile(cmd *cobra.Command, path, doing string, read func(file io.Reader, size int64) error) error {
	file, size, err := openFile(cmd.Context(), path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(cmd.Context(), func() { file.Close() })()
	bar := newByteBar(cmd.ErrOrStderr(), doing, size)
	defer bar.Close()
	if err := read(io.TeeReader(file, bar), size); err != nil {
		return fmt.Errorf("%s: %w", path, cmp.Or(cmd.Context().Err(), err))
	}
	return nil
}

func openFile(ctx context.Context, path string) (_ io.ReadCloser, size int64, _ error) {
	if !bucket.IsS3(path) {
		return bucket.OpenFile(path)
	}
	b, name, err := locateFile(path)
	if err != nil {
		return nil, 0, err
	}
	return b.Get(ctx, name)
}
