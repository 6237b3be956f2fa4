package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/archive"
	"github.com/quarrystone/steadyhand/internal/backup/bucket"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/secure"
)

func init() {
	cmd := archiveCommand()
	cmd.AddCommand(archiveListCommand(), archiveVerifyCommand(), archiveGetCommand(), archiveRetireCommand())
	root.AddCommand(cmd)
}

const s3Help = `s3://BUCKET/PREFIX takes AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY from the
environment, and AWS_REGION and AWS_SESSION_TOKEN if they are set.`

func registerRecipients(cmd *cobra.Command, recipients *[]string) {
	cmd.Flags().StringArrayVar(recipients, "encrypt-to", nil, "encrypt to this public key, which age-keygen prints; if it is repeated, any of the private keys can decrypt")
}

// identityFlags say how a command decrypts what it reads.
type identityFlags struct {
	file             string
	allowUnencrypted bool
}

func (f *identityFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.file, "identity", "", "decrypt with the private key in this file, as age-keygen writes it")
	cmd.Flags().BoolVar(&f.allowUnencrypted, "allow-unencrypted", false, "with --identity, also accept what is not encrypted")
}

func (f *identityFlags) keys() (bucket.Keys, error) {
	keys, err := bucket.NewKeys(nil, f.file)
	keys.AllowUnencrypted = f.allowUnencrypted
	return keys, err
}

// reloading returns a function that gives the flags with their TLS files as they are now, which it rereads until ctx ends.
func reloading(ctx context.Context, flags clusterFlags, log *slog.Logger) (func() *clusterFlags, error) {
	if flags.tls == nil || flags.files.InsecureSkipVerify { // etcd's library rereads a client's own certificate.
		return func() *clusterFlags { return &flags }, nil
	}
	keys, err := secure.Load(secure.Settings{TrustedCAFile: flags.files.TrustedCAFile, CertFile: flags.files.CertFile, KeyFile: flags.files.KeyFile}, log)
	if err != nil {
		return nil, err
	}
	go keys.Watch(ctx)
	return func() *clusterFlags {
		present := flags
		present.tls = keys.ClientConfig()
		return &present
	}, nil
}

func archiveCommand() *cobra.Command {
	var archiver archive.Archiver
	var to string
	var recipients []string
	var allowUnencrypted bool
	var cluster clusterFlags
	cmd := &cobra.Command{
		Use:   "archive --to URL",
		Short: "Keep backups and the log between them, so that any moment can be restored",
		Long: `Copy a running cluster's committed log to a folder or to S3, with a backup now and then, until stopped.

It reads from a healthy follower or standby, and the cluster never waits for it. If it falls too far
behind, it records a gap and takes a new backup. It resumes after a restart, and two may run at once.
With authentication on, it needs the root role and --encrypt-to. See docs/backup.md.

` + s3Help,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if min(archiver.FlushEvery, archiver.BackupEvery, archiver.Keep) < 10*time.Millisecond {
				return errors.New("--flush-interval, --backup-interval and --keep must be at least 10ms")
			}
			if err := cluster.check(); err != nil {
				return err
			}
			if archiver.Keys, err = bucket.NewKeys(recipients, ""); err != nil {
				return err
			}
			if archiver.Bucket, err = bucket.Open(to, os.Getenv); err != nil {
				return err
			}
			if cluster.mixed(cmd.Context()) {
				return errMixed
			}
			archiver.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			present, err := reloading(cmd.Context(), cluster, archiver.Log)
			if err != nil {
				return err
			}
			archiver.Cluster = func() clientv3.Config { return present().config() }
			archiver.RefusesAuth = len(recipients) == 0 && !allowUnencrypted
			archiver.Backup = func(ctx context.Context, endpoint string, w io.Writer) (snapshot.Summary, error) {
				s := saver{target: *present(), stderr: io.Discard}
				saved, err := s.fetch(ctx, endpoint, w)
				return saved.Summary, err
			}
			return archiver.Run(cmd.Context())
		},
	}
	cluster.register(cmd, time.Second)
	registerRecipients(cmd, &recipients)
	flags := cmd.Flags()
	flags.StringVar(&to, "to", "", "a folder, or s3://BUCKET/PREFIX")
	flags.BoolVar(&allowUnencrypted, "allow-unencrypted", false, "do without --encrypt-to even if authentication is on; whoever reads the log can release locks")
	flags.DurationVar(&archiver.FlushEvery, "flush-interval", 2*time.Second, "how often the log is stored, and so about how much a disaster loses")
	flags.DurationVar(&archiver.BackupEvery, "backup-interval", time.Hour, "how often a backup is taken, and so the most log that a restore replays")
	flags.DurationVar(&archiver.Keep, "keep", 7*24*time.Hour, "how far back every moment stays restorable")
	_ = cmd.MarkFlagRequired("to")
	return cmd
}

func archiveRetireCommand() *cobra.Command {
	var cluster clusterFlags
	cmd := &cobra.Command{
		Use:   "retire",
		Short: "Tell the cluster that it is no longer archived",
		Long: `A cluster remembers that it has had an archiver, and "steadyhand status" fails while none keeps up.
To do without one, stop it and then run this. The archive itself is left as it is.
With authentication on, this needs the root role.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cluster.check(); err != nil {
				return err
			}
			if cluster.mixed(cmd.Context()) {
				return errMixed
			}
			cli, err := clientv3.New(cluster.config())
			if err != nil {
				return err
			}
			defer cli.Close()
			ctx, cancel := context.WithTimeout(cmd.Context(), cluster.timeout)
			defer cancel()
			if err := cli.ActiveConnection().Invoke(ctx, api.ArchiveSet, new(api.SetArchivedRequest), new(emptypb.Empty), grpc.WaitForReady(true)); err != nil {
				return errors.New(strings.TrimPrefix(status.Convert(err).Message(), "steadyhand: "))
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "The cluster expects no archiver, until one reports to it again.")
			return err
		},
	}
	cluster.register(cmd, 10*time.Second)
	return cmd
}
