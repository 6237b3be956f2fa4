package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/backup/archive"
	"github.com/quarrystone/steadyhand/internal/backup/etcdimport"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/node/budget"
)

const foundingHelp = `
Run it for every member, with the same file and flags but for --name and --data-dir. Then start
them with the same --initial-cluster and --initial-cluster-token. The data folder must be empty.

Clients that outlive the old cluster may have seen revisions that the file does not have. So without
--keep-revisions the new cluster's revision jumps over them, and it compacts its history: their
watches end, and their fencing tokens are not given out again. See docs/backup.md.`

const keepRevisionsHelp = "go on from the file's revision, with its history; safe only if no client has seen a later one"

// foundingFlags describe a member of a new cluster. They are those of `etcdutl snapshot restore`.
type foundingFlags struct {
	cfg           node.Config
	bump          int64
	keepRevisions bool
	fromEtcd      bool
	markCompacted bool
	asJSON        bool
}

func (f *foundingFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.cfg.Name, "name", "default", "this replica's name in --initial-cluster")
	flags.StringVar(&f.cfg.DataDir, "data-dir", "", "the data folder to make (default NAME.steadyhand)")
	flags.StringVar(&f.cfg.InitialCluster, "initial-cluster", "", "every replica of the new cluster, as name=peerURL,... (default: this one alone)")
	flags.StringVar(&f.cfg.InitialClusterToken, "initial-cluster-token", node.DefaultToken, "tells the new cluster from the old one")
	flags.StringSliceVar(&f.cfg.InitialAdvertisePeerURLs, "initial-advertise-peer-urls", nil, "where other replicas can reach this one")
	flags.Int64Var(&f.bump, "bump-revision", 0, "jump by at least this many revisions; with --keep-revisions, by exactly as many")
	flags.BoolVar(&f.keepRevisions, "keep-revisions", false, keepRevisionsHelp)
	flags.BoolVar(&f.markCompacted, "mark-compacted", false, "compact the history even with --keep-revisions")
	flags.BoolVar(&f.asJSON, "json", false, "print one line of JSON")
	f.cfg.ListenPeerURLs = []string{"http://localhost:2380"} // as for serve
}

// found makes the data folder from whatever load puts in the store.
func (f *foundingFlags) found(cmd *cobra.Command, load func(st *store.Store, clusterID uint64) (backup, error)) error {
	if f.bump < 0 {
		return errors.New("--bump-revision must not be negative")
	}
	f.cfg.DataDir = cmp.Or(f.cfg.DataDir, f.cfg.Name+".steadyhand")
	founding, err := node.NewFounding(f.cfg)
	if err != nil {
		return err
	}
	defer founding.Close()
	st, closeStore := node.NewOfflineStore()
	defer closeStore()
	loaded, err := load(st, founding.ClusterID())
	if err == nil {
		err = f.planRevisions(st)
	}
	switch {
	case err != nil && cmd.Context().Err() == nil:
		return errors.Join(err, founding.Withdraw())
	case err != nil: // It was cut short by a signal, and the folder stays marked.
		return err
	}
	bar := newByteBar(cmd.ErrOrStderr(), "writing", st.Bytes())
	err = founding.Write(cmd.Context(), st, bar)
	if bar.Close(); err != nil {
		return err
	}
	loaded.Summary = snapshot.Summarize(st)
	return loaded.print(cmd, f.asJSON,
		fmt.Sprintf("Made %s, for %s of the new cluster %x", f.cfg.DataDir, f.cfg.Name, founding.ClusterID()))
}

// planRevisions settles where the new cluster's revisions go on from.
func (f *foundingFlags) planRevisions(st *store.Store) error {
	if f.bump > max(store.MaxFoundingRevision-st.Revision(), 0) {
		return errors.New("--bump-revision: the revision would be out of range")
	}
	if f.keepRevisions {
		if f.bump > 0 || f.markCompacted {
			return st.CompactAt(st.Revision() + f.bump)
		}
		return nil
	}
	if f.fromEtcd && f.bump == 0 {
		st.PlanShortJump()
		return nil
	}
	if length := st.JumpLength(time.Now().UnixMicro()); f.bump > length {
		return fmt.Errorf("--bump-revision would take the revision ahead of the clock, so that a later restore could begin below it. "+
			"Leave it out: the revision then jumps by over %d, beyond all that the cluster has given out. "+
			"If it was ahead of the clock already, add --keep-revisions, to jump by exactly %d", length, f.bump)
	}
	st.PlanJump()
	return nil
}

func restoreCommand() *cobra.Command {
	var f foundingFlags
	var moment momentFlags
	cmd := &cobra.Command{
		Use:   "restore {FILE | --from URL}",
		Short: "Make the data folder of a new cluster's member from a backup, or from an archive",
		Long: "Check a backup, or replay an archive to one moment, and make from it the data folder of one member of\n" +
			"a new cluster. FILE may be in S3. While an archiver runs its newest moment moves, so give an earlier one.\n" + foundingHelp + "\n\n" + s3Help,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			given := cmd.Flags().Changed
			if given("from") == (len(args) == 1) {
				return errors.New("give either a backup's FILE, or an archive with --from")
			} else if !given("from") && (given("at") || given("revision") || given("history")) {
				return errors.New("--at, --revision and --history need an archive, with --from: a backup has only one moment")
			}
			return f.found(cmd, func(st *store.Store, clusterID uint64) (backup, error) {
				accept := func(from uint64) error {
					if from == clusterID {
						return errors.New("these flags describe the very cluster that the backup came from, whose surviving members " +
							"could overwrite what is restored: choose a new --initial-cluster-token")
					}
					return nil
				}
				if len(args) == 1 {
					return loadBackup(cmd, args[0], moment.identity, st, accept)
				}
				history, at, err := moment.load(cmd, st, func(plan *archive.Plan) error { return accept(plan.History.Head.ClusterID) })
				if err != nil {
					return backup{}, err
				}
				return backup{Origin: snapshot.Origin{ClusterID: history.Head.ClusterID}, History: fmt.Sprintf("%x", history.ID), Moment: at.Time}, nil
			})
		},
	}
	f.register(cmd)
	moment.register(cmd)
	return cmd
}

func importCommand() *cobra.Command {
	f := foundingFlags{fromEtcd: true}
	var skipSum bool
	historyBytes := budget.Bytes(store.DefaultHistoryBytes)
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Make the data folder of a new cluster's member from a snapshot of etcd",
		Long: "Make the data folder of one member of a new cluster from what `etcdctl snapshot save` took of etcd:\n" +
			"its keys with their revisions, leases, users and roles.\n" + foundingHelp,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if historyBytes <= 0 {
				return errors.New("--history-bytes must be positive")
			}
			return f.found(cmd, func(st *store.Store, _ uint64) (backup, error) {
				st.LimitHistory(int64(historyBytes))
				return backup{}, loadEtcd(cmd, args[0], st, skipSum)
			})
		},
	}
	f.register(cmd)
	cmd.Flags().Var(&historyBytes, "history-bytes", "how much history --keep-revisions keeps; give what the replicas will keep")
	cmd.Flags().BoolVar(&skipSum, "skip-hash-check", false, "accept a file without a checksum, such as member/snap/db of a stopped etcd")
	return cmd
}

func loadEtcd(cmd *cobra.Command, path string, st *store.Store, skipSum bool) error {
	err := readFile(cmd, path, "checking", func(file io.Reader, _ int64) error {
		if _, err := snapshot.NewReader(file); err == nil {
			return errors.New("this is a Steadyhand backup, which takes `steadyhand snapshot restore`")
		}
		return nil
	})
	if err == nil && !skipSum {
		err = readFile(cmd, path, "checking", etcdimport.CheckSum)
	}
	if errors.Is(err, etcdimport.ErrNoSum) {
		return fmt.Errorf("%w; --skip-hash-check goes on regardless", err)
	} else if err != nil {
		return err
	}
	bar := newBar(cmd.ErrOrStderr(), "importing changes", 0)
	defer bar.Close()
	err = etcdimport.Load(cmd.Context(), path, st, func(done, all int) {
		bar.expect(int64(all))
		bar.set(int64(done))
	})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
