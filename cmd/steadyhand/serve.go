package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/node/budget"
	"github.com/quarrystone/steadyhand/internal/node/etcdflags"
	"github.com/quarrystone/steadyhand/internal/node/heap"
	"github.com/quarrystone/steadyhand/internal/node/runrecord"
)

func init() { root.AddCommand(serveCommand(node.Run)) }

const serveHelp = `Run one replica. With no flags it is a cluster of one, on this machine.
A cluster of one or two with a peer address beyond loopback is founded by "steadyhand init".
The flags are etcd's, and each can also be set as in etcd: --data-dir by ETCD_DATA_DIR.

This starts one replica of three:

  steadyhand serve --name a --data-dir /var/lib/steadyhand \
      --listen-client-urls http://10.0.0.1:2379 --listen-peer-urls http://10.0.0.1:2380 \
      --initial-cluster a=http://10.0.0.1:2380,b=http://10.0.0.2:2380,c=http://10.0.0.3:2380`

func serveCommand(run func(context.Context, node.Config) error) *cobra.Command {
	var cfg node.Config
	var wishes budget.Wishes
	var httpURLs, standbys []string
	var logging logFlags
	var clusterState, retentionMode, retention string
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run one replica",
		Long:  serveHelp,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			notes, err := etcdflags.Load(cmd.Flags(), os.Environ())
			if err != nil {
				return err
			}
			if err := settleFounding(&cfg, clusterState, standbys); err != nil {
				return err
			}
			if cfg.DataDir, err = dataFolder(cfg.DataDir, cfg.Name); err != nil {
				return err
			}
			if err := errors.Join(restartOnDamage(cmd.Context(), &cfg), settleSecurity(&cfg)); err != nil {
				return err
			}
			if wishes.Retention, err = etcdflags.Retention(retentionMode, retention); err != nil {
				return err
			}
			if cfg.Budget, err = budget.Share(wishes); err != nil {
				return err
			}
			if len(cfg.AdvertiseClientURLs) == 0 {
				cfg.AdvertiseClientURLs = cfg.ListenClientURLs
			}
			cfg.ListenClientURLs = slices.Concat(cfg.ListenClientURLs, httpURLs)
			if err := logging.open(&cfg); err != nil {
				return err
			}
			defer cfg.LogOutput.Close()
			for _, note := range slices.Concat(notes, cfg.Budget.Warnings) {
				cfg.Log.Warn(note)
			}

			cfg.Idle = new(idle.Gate)
			cfg.StoreBytes = manageMemory(cmd.Context(), cfg.Idle, cfg.Budget)
			return run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	defer etcdflags.Complete(f) // last, since it supplies only what is missing
	memberFlags(f, &cfg)
	f.StringVar(&clusterState, "initial-cluster-state", "new", "new, or existing for a member that was added, or whose cluster is to grow; an existing one never founds a cluster")
	f.StringSliceVar(&standbys, "initial-standbys", nil, "the names of replicas that share these flags, but are not founders, and wait for \"member add --standby\"")
	budgetFlags(f, &wishes)
	retentionFlags(f, &retentionMode, &retention)
	f.DurationVar(&cfg.WatchProgressEvery, "watch-progress-notify-interval", 10*time.Minute, "the time between a watch's progress notices")
	diskTrustFlags(f, &cfg)
	f.BoolVar(&cfg.KeepStockClients, "keep-stock-clients", false, "do not send etcd's own clients away while this replica is slow")
	f.StringSliceVar(&httpURLs, "listen-client-http-urls", nil, "more places to listen for clients")
	gatewayFlags(f, &cfg)
	backupFlags(f, &cfg.Backups)
	f.BoolVar(&cfg.EnablePprof, "enable-pprof", false, "serve profiles under /debug/pprof/ on the client and metrics URLs")
	f.BoolVar(&cfg.ConsoleShowsKeys, "console-shows-keys", false, "show busy keys and clients to anyone who can reach the console, unless clients need a user or a certificate")
	f.StringSliceVar(&cfg.ListenMetricsURLs, "listen-metrics-urls", nil, "where to serve the console, /metrics and /health")
	explainingFlags(f, &cfg.Explaining)
	securityFlags(f, &cfg)
	auditFlags(f, &cfg.Audit)
	logging.register(f)
	return cmd
}

// settleFounding decides whether a replica may found its cluster. One that is among the standbys gets the flags of a member
// that was added, so that all can be started with the same.
func settleFounding(cfg *node.Config, state string, standbys []string) error {
	if state != "new" && state != "existing" {
		return fmt.Errorf("--initial-cluster-state must be new or existing, not %q", state)
	}
	if cfg.Existing = state == "existing"; !slices.Contains(standbys, cfg.Name) {
		return nil
	}
	named := strings.Contains(","+cfg.InitialCluster, ","+cfg.Name+"=")
	if named && cfg.Existing { // Those are a member's flags already, and found nothing.
		return nil
	}
	if cfg.InitialCluster == "" || len(cfg.InitialAdvertisePeerURLs) == 0 || named {
		return errors.New("a replica in --initial-standbys needs --initial-advertise-peer-urls, and an --initial-cluster that names only the founders")
	}
	for _, url := range cfg.InitialAdvertisePeerURLs {
		cfg.InitialCluster += "," + cfg.Name + "=" + url
	}
	cfg.Existing = true
	return nil
}

// diskTrustFlags say how a replica tells whether its data folder is sound and current.
func diskTrustFlags(f *pflag.FlagSet, cfg *node.Config) {
	f.DurationVar(&cfg.ScrubEvery, "corrupt-check-time", 0, "the longest time between two checks of the files in --data-dir, which replace any that is damaged (default 1h)")
	f.StringVar(&cfg.RuntimeDir, "runtime-dir", runrecord.DefaultDir,
		"a folder in memory that outlasts the process, for the record that tells a restart from an old disk; empty for none")
	f.BoolVar(&cfg.TrustDisk, "trust-disk", false, "vote at once after a restart; safe only if this disk can never go back to an older copy")
}

// memberFlags say who a replica is, and where.
func memberFlags(f *pflag.FlagSet, cfg *node.Config) {
	f.StringVar(&cfg.Name, "name", node.DefaultName, "this replica's name in --initial-cluster")
	f.Var((*zoneFlag)(&cfg.Zone), "zone", "the zone that this replica is in, such as a cloud's availability zone or a rack")
	f.StringVar(&cfg.DataDir, "data-dir", "", "the data folder (default NAME.steadyhand)")
	f.StringSliceVar(&cfg.ListenClientURLs, "listen-client-urls", []string{"http://localhost:2379"}, "where to listen for clients")
	f.StringSliceVar(&cfg.AdvertiseClientURLs, "advertise-client-urls", nil, "where clients can reach this replica (default: where it listens)")
	f.StringSliceVar(&cfg.ListenPeerURLs, "listen-peer-urls", []string{"http://localhost:2380"}, "where to listen for other replicas")
	f.StringSliceVar(&cfg.InitialAdvertisePeerURLs, "initial-advertise-peer-urls", nil, "where other replicas can reach this one")
	f.StringVar(&cfg.InitialCluster, "initial-cluster", "", "every replica, as name=peerURL,... (default: this one alone)")
	f.StringVar(&cfg.InitialClusterToken, "initial-cluster-token", node.DefaultToken, "tells this cluster from others with the same members")
}

// A quotaFlag also takes a negative number, which in etcd means no quota. Only the memory budget then limits the keys.
type quotaFlag struct{ *budget.Bytes }

func (q quotaFlag) Set(text string) error {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil && n < 0 {
		text = "1PiB"
	}
	return q.Bytes.Set(text)
}

func budgetFlags(f *pflag.FlagSet, w *budget.Wishes) {
	f.Var((*budget.Bytes)(&w.Total), "memory-budget", "the memory from which all limits derive, such as 8GiB (default: 3/4 of the machine's, or 9/10 of the container's)")
	f.Var(quotaFlag{(*budget.Bytes)(&w.QuotaBytes)}, "quota-backend-bytes", "the size of the keys and values beyond which they may not grow (default: what the budget leaves, up to 8 GiB)")
	f.Var((*budget.Bytes)(&w.HistoryBytes), "history-bytes", "keep this much history, whatever its age unless --auto-compaction-retention is given, and never more (default: no fixed size)")
	f.Var((*budget.Bytes)(&w.MaxCommandCost), "max-command-cost",
		"the most work that one command may take, as bytes copied; a key visited counts as about 300 (default: 8MiB, or more with raised limits on requests)")
	f.Uint64Var(&w.RequestBytes, "max-request-bytes", uint64(store.DefaultRequestLimits.Bytes), "the size of the largest write, up to 32 MiB and 1/48 of the budget")
	f.Uint64Var(&w.TxnOps, "max-txn-ops", uint64(store.DefaultRequestLimits.TxnOps), "the most operations or comparisons in a list of a transaction, up to 16384")
	f.Uint32Var(&w.DiskMB, "disk-mb-per-second", 0, "what the disk of --data-dir can write, in MB a second; clients' writes, checkpoints and other background work then never try more (default: learnt, starting from 100)")
	f.Uint32Var(&w.LinkMbit, "link-mbit", 0, "what this machine's network can send, in Mbit/s; the replica sends just under that, the log first, and a leader uses at most half of it to pass on the others' writes (default: learnt once the link fills)")
	f.Uint32Var(&w.MaxWriteKeys, "max-write-keys", uint32(replica.DefaultLimits().MaxWriteKeys), "the most keys that a transaction or a delete with prev_kv may cover, or one lease hold, or 0 for any number")
}

func retentionFlags(f *pflag.FlagSet, mode, retention *string) {
	f.StringVar(mode, "auto-compaction-mode", "periodic", "whether a bare --auto-compaction-retention counts hours (periodic) or revisions (revision)")
	f.StringVar(retention, "auto-compaction-retention", "",
		"how much history to keep as far as memory allows, such as 30m, or 0 for all (default: 5m, up to 1 GiB or the size of the data; all while a client compacts)")
}

func gatewayFlags(f *pflag.FlagSet, cfg *node.Config) {
	f.BoolVar(&cfg.Gateway.Enabled, "enable-grpc-gateway", true, "serve the API as JSON under /v3/ on the client URLs")
	f.StringSliceVar(&cfg.Gateway.Origins, "cors", nil, "the origins of web pages that may use the JSON API, or *")
	f.StringSliceVar(&cfg.Gateway.Hosts, "host-whitelist", []string{"*"}, "the host names under which the JSON API answers")
}

func backupFlags(f *pflag.FlagSet, b *node.BackupSchedule) {
	f.StringVar(&b.Dir, "backup-dir", "", "save backups in this folder, best on another disk (default: save none)")
	f.DurationVar(&b.Every, "backup-interval", time.Hour, "the time between this replica's backups")
	f.IntVar(&b.Keep, "backup-keep", 24, "how many of this replica's backups to keep")
}

// dataFolder refuses etcd's, beside which the replica would start empty as if all were well.
func dataFolder(given, name string) (string, error) {
	etcds := cmp.Or(given, name+".etcd")
	if _, err := os.Stat(filepath.Join(etcds, "member", "snap")); err == nil {
		return "", fmt.Errorf("%s holds etcd's data; import a snapshot of it into another --data-dir (see steadyhand snapshot --help)", etcds)
	}
	return cmp.Or(given, name+".steadyhand"), nil
}

// manageMemory paces and limits the heap until ctx ends. The store's size must be kept in the result.
func manageMemory(ctx context.Context, gate *idle.Gate, plan budget.Plan) *atomic.Int64 {
	storeBytes := new(atomic.Int64)
	groundBytes := plan.GarbageBytes + plan.AmpleGarbageBytes(plan.MostStoreBytes()/2)
	go heap.Manage(ctx, gate, plan.GarbageBytes, groundBytes, func() int { return plan.AmpleGarbageBytes(storeBytes.Load()) })
	go heap.Limit(ctx, gate, func() int64 { return plan.RuntimeLimit(storeBytes.Load()) })
	return storeBytes
}
