package rollout

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
	"github.com/quarrystone/steadyhand/internal/harness/local"
)

// startTime is how long a server may take to serve.
const startTime = time.Minute

// A site is the replicas, the relays and their users.
type site struct {
	cfg     Config
	ca      *pki.Authority
	cluster *local.Cluster
	relays  []*local.Relay
	root    *clientv3.Client
}

func failure(_ any, err error) error { return err }

// open must be followed by close, even if it fails.
func (s *site) open(ctx context.Context) (err error) {
	if s.ca, err = pki.New(filepath.Join(s.cfg.Dir, "keys")); err != nil {
		return err
	}
	server, serverErr := s.ca.Issue("server", "127.0.0.1")
	root, rootErr := s.ca.Issue("root")
	if err := errors.Join(serverErr, rootErr); err != nil {
		return err
	}
	cert, key, ca := server.CertFile, server.KeyFile, s.ca.File
	s.cluster, err = local.Start(local.Config{Binary: s.cfg.Binary, Replicas: s.cfg.Replicas, Dir: s.cfg.Dir, TLS: s.ca.Trusting(root), Flags: []string{
		"--cert-file", cert, "--key-file", key, "--trusted-ca-file", ca, "--client-cert-auth", "--relay-cert-cn", "server",
		"--peer-cert-file", cert, "--peer-key-file", key, "--peer-trusted-ca-file", ca, "--peer-client-cert-auth",
		"--bcrypt-cost", "4", "--auth-token-ttl", fmt.Sprint(int(s.cfg.TokenTTL.Seconds())),
	}})
	if err != nil {
		return err
	}
	if err := s.startRelays(ctx, "--cert-file", cert, "--key-file", key, "--cacert", ca, "--cert", cert, "--key", key); err != nil {
		return err
	}
	s.root, err = client.New(clientv3.Config{Endpoints: s.cluster.Endpoints(), TLS: s.ca.Trusting(root), Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	return s.addUsers(ctx)
}

func (s *site) startRelays(ctx context.Context, flags ...string) error {
	ctx, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	if err := s.cluster.WaitServing(ctx); err != nil {
		return err
	}
	for i := range s.cfg.Relays {
		relay, err := s.cluster.StartRelay(fmt.Sprint("relay", i+1), flags...)
		if err != nil {
			return err
		}
		s.relays = append(s.relays, relay)
		if err := relay.WaitServing(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *site) addUsers(ctx context.Context) error {
	const role, atOnce = "worker", 128
	readWrite := clientv3.PermissionType(clientv3.PermReadWrite)
	err := errors.Join(
		failure(s.root.UserAddWithOptions(ctx, "root", "", &clientv3.UserAddOptions{NoPassword: true})),
		failure(s.root.UserGrantRole(ctx, "root", "root")),
		failure(s.root.RoleAdd(ctx, role)),
		failure(s.root.RoleGrantPermission(ctx, role, fleetPrefix, clientv3.GetPrefixRangeEnd(fleetPrefix), readWrite)))
	if err != nil {
		return err
	}
	group, adding := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range s.cfg.Workers {
		group.Go(func() error {
			name := userName(i)
			return errors.Join(failure(s.root.UserAdd(adding, name, name)), failure(s.root.UserGrantRole(adding, name, role)))
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("adding users: %w", err)
	}
	return failure(s.root.AuthEnable(ctx))
}

// userName is also that user's password.
func userName(worker int) string { return fmt.Sprint("worker", worker) }

func (s *site) relayEndpoints() (endpoints []string) {
	for _, relay := range s.relays {
		endpoints = append(endpoints, relay.Endpoint())
	}
	return endpoints
}

// restartDuringAChange changes the setting that all workers watch, while some are on their way to another relay.
func (s *site) restartDuringAChange(ctx context.Context, relay *local.Relay) error {
	const changeAfter = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	var both errgroup.Group
	both.Go(func() error { return relay.Restart(ctx) })
	both.Go(func() error {
		rest(ctx, changeAfter)
		return failure(s.root.Put(ctx, settingKey, ""))
	})
	return both.Wait()
}

func (s *site) close() {
	if s.root != nil {
		_ = s.root.Close()
	}
	for _, relay := range s.relays {
		relay.Close()
	}
	if s.cluster != nil {
		_ = s.cluster.Stop() // It has no folder of its own to remove.
	}
}
