package main

import (
	"cmp"
	"errors"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/node/budget"
	"github.com/quarrystone/steadyhand/internal/node/heap"
	"github.com/quarrystone/steadyhand/internal/relay"
)

func init() { root.AddCommand(relayCommand()) }

func relayCommand() *cobra.Command {
	var cfg node.Config
	var upstream relay.Config
	var files secure.Settings
	var logging logFlags
	cmd := &cobra.Command{
		Use:   "relay --endpoints URL,...",
		Short: "Hold clients' connections on the replicas' behalf",
		Long: `Serve clients just as a replica does, over one or two connections to each. A relay keeps no data
and has no vote, so start and stop as many as the fleet needs, and give the clients all their URLs.

With --sidecar it runs on a worker's own machine, as that worker's only endpoint, and does the failover for it.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := cmd.Flags().Set("zone", cmp.Or(upstream.Zone, os.Getenv("ETCD_ZONE"))); err != nil {
				return err
			}
			if err := logging.open(&cfg); err != nil {
				return err
			}
			defer cfg.LogOutput.Close()
			if upstream.LendCertificate && files.CertFile == "" {
				return errors.New("--lend-cert needs --cert")
			}
			if files.TrustedCAFile != "" || files.CertFile != "" || files.KeyFile != "" {
				if upstream.TLS, err = secure.Load(files, cfg.Log); err != nil {
					return err
				}
			}
			cfg.Idle = new(idle.Gate)
			memory := budget.ShareForRelay(upstream.RequestBytes)
			if upstream.Sidecar {
				heap.StaySmall()
			} else {
				go heap.ManageLean(cmd.Context(), cfg.Idle, memory.GarbageBytes)
			}
			debug.SetMemoryLimit(int64(memory.HeapBytes))
			return node.RunRelay(cmd.Context(), cfg, upstream)
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&upstream.Endpoints, "endpoints", nil, "the client URLs of the replicas, or of other relays")
	f.BoolVar(&upstream.Sidecar, "sidecar", false, "run beside a worker: stay small, hold two connections as a client does, and never send a client away")
	f.StringVar(&cfg.Name, "name", "", "what status and the console call this relay (default: its host's name and its first port)")
	f.Var((*zoneFlag)(&upstream.Zone), "zone", "the zone that this relay is in, whose replicas it prefers and whose clients prefer it (default: $ETCD_ZONE)")
	f.StringVar(&files.TrustedCAFile, "cacert", "", "verify the replicas' certificates with this CA bundle")
	f.StringVar(&files.CertFile, "cert", "", "the certificate to show to the replicas, whose --relay-cert-cn should name it only if this relay may speak for any user")
	f.StringVar(&files.KeyFile, "key", "", "the key of --cert")
	f.BoolVar(&upstream.LendCertificate, "lend-cert", false, "let local clients that bring no credential act as the user whom --cert names")
	f.StringSliceVar(&cfg.ListenClientURLs, "listen-client-urls", []string{"http://localhost:23790"}, "where to listen for clients, such as unix:///run/steadyhand-sidecar/socket")
	f.StringSliceVar(&cfg.ListenMetricsURLs, "listen-metrics-urls", nil, "where to serve only /metrics and the probes, such as /readyz")
	f.BoolVar(&cfg.Gateway.Enabled, "enable-grpc-gateway", true, "serve the API as JSON under /v3/")
	f.StringSliceVar(&cfg.Gateway.Origins, "cors", nil, "the origins of web pages that may use the JSON API, or *")
	f.StringSliceVar(&cfg.Gateway.Hosts, "host-whitelist", []string{"*"}, "the host names under which the JSON API answers")
	f.BoolVar(&cfg.EnablePprof, "enable-pprof", false, "serve profiles under /debug/pprof/")
	f.IntVar(&cfg.ClientLimits.Connections, "max-connections", 0, "hang up on clients beyond this many (default: as many as there are file descriptors for)")
	f.IntVar(&upstream.RequestBytes, "max-request-bytes", service.DefaultRequestBytes, "the size of the largest request, up to 32 MiB; give the replicas' own")
	explainingFlags(f, &cfg.Explaining)
	clientTLSFlags(f, &cfg.Security.Clients)
	logging.register(f)
	_ = cmd.MarkFlagRequired("endpoints") // The flag exists.
	return cmd
}
