package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

var errMixed = errors.New("the endpoints belong to different clusters")

// clusterFlags say how an operator's command reaches the replicas. They are etcdctl's, and as
// there each can be set in the environment: --cacert by ETCDCTL_CACERT.
type clusterFlags struct {
	endpoints []string
	timeout   time.Duration

	flags          *pflag.FlagSet
	files          transport.TLSInfo
	user, password string
	tls            *tls.Config // set by check; nil unless a flag asks for TLS
}

func (c *clusterFlags) register(cmd *cobra.Command, timeout time.Duration) {
	f := pflag.NewFlagSet("", pflag.ContinueOnError)
	f.StringSliceVar(&c.endpoints, "endpoints", []string{"localhost:2379"}, "the replicas' client addresses")
	f.StringVar(&c.files.TrustedCAFile, "cacert", "", "verify the replicas' certificates with this CA bundle")
	f.StringVar(&c.files.CertFile, "cert", "", "this client's certificate")
	f.StringVar(&c.files.KeyFile, "key", "", "the key of --cert")
	f.BoolVar(&c.files.InsecureSkipVerify, "insecure-skip-tls-verify", false, "use TLS, but accept any certificate")
	f.StringVar(&c.user, "user", "", "NAME:PASSWORD, or NAME with --password")
	f.StringVar(&c.password, "password", "", "the password of --user")
	c.flags = f
	cmd.Flags().AddFlagSet(f)
	cmd.Flags().DurationVar(&c.timeout, "timeout", timeout, "how long a replica has to answer")
}

// check must come before any other use.
func (c *clusterFlags) check() (err error) {
	c.flags.VisitAll(func(f *pflag.Flag) {
		name := "ETCDCTL_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value := os.Getenv(name); value != "" && !f.Changed && err == nil {
			if err = c.flags.Set(f.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
		}
	})
	if c.password == "" {
		c.user, c.password, _ = strings.Cut(c.user, ":")
	}
	switch {
	case err != nil:
	case len(c.endpoints) == 0:
		err = errors.New("--endpoints is empty")
	case c.timeout <= 0:
		err = errors.New("--timeout must be positive")
	case (c.user == "") != (c.password == ""):
		err = errors.New("give both a user and a password: --user NAME:PASSWORD, or --user and --password")
	case (c.files.CertFile == "") != (c.files.KeyFile == ""):
		err = errors.New("--cert and --key go together")
	case c.files.TrustedCAFile != "" || c.files.CertFile != "" || c.files.InsecureSkipVerify:
		c.tls, err = c.files.ClientConfig()
	}
	return err
}

// config is for clientv3.New or client.New. With no endpoints given it has all of them.
func (c *clusterFlags) config(endpoints ...string) clientv3.Config {
	if len(endpoints) == 0 {
		endpoints = c.endpoints
	}
	return clientv3.Config{
		Endpoints: endpoints, DialTimeout: c.timeout, TLS: c.tls, Username: c.user, Password: c.password, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(allowStaleLogin)},
	}
}

// allowStaleLogin lets etcd's client log in as root at a replica that has no quorum, to save or archive what that has.
func allowStaleLogin(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if method == pb.Auth_Authenticate_FullMethodName {
		ctx = metadata.AppendToOutgoingContext(ctx, api.AllowStaleKey, "true")
	}
	return invoke(ctx, method, request, reply, conn, options...)
}

// connect returns Steadyhand's client, unless the endpoints belong to several clusters: it would use whichever answered first.
func (c *clusterFlags) connect(ctx context.Context) (*clientv3.Client, error) {
	if c.mixed(ctx) {
		return nil, errMixed
	}
	cli, err := client.New(c.config())
	if errors.Is(err, context.DeadlineExceeded) { // A login needs a quorum.
		return nil, c.errNoAnswer()
	}
	return cli, err
}

func (c *clusterFlags) errNoAnswer() error {
	return fmt.Errorf("no answer within %v: `steadyhand status` says why", c.timeout)
}

// mixed reports whether the endpoints that answer at once belong to several clusters.
func (c *clusterFlags) mixed(ctx context.Context) bool {
	return len(c.endpoints) > 1 && survey.Mixed(survey.Glance(ctx, c.endpoints, c.access(), c.timeout/5))
}

// callAsRoot gives calls a client and the timeout, and words the cluster's refusal for an operator.
func (c *clusterFlags) callAsRoot(ctx context.Context, calls func(context.Context, *clientv3.Client) error) error {
	cli, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cli.Close()
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	err = calls(ctx, cli)
	refusal, isStatus := status.FromError(err)
	switch {
	case errors.Is(err, rpctypes.ErrUserEmpty), errors.Is(err, rpctypes.ErrPermissionDenied):
		return top.ErrNotRoot
	case errors.Is(err, context.DeadlineExceeded):
		return c.errNoAnswer()
	case err != nil && isStatus:
		return errors.New(strings.TrimPrefix(refusal.Message(), "steadyhand: "))
	}
	return err
}

// ask asks every endpoint for its status.
func (c *clusterFlags) ask(ctx context.Context) []survey.Answer {
	return survey.Ask(ctx, c.endpoints, c.access(), c.timeout)
}

func (c *clusterFlags) access() survey.Access {
	return survey.Access{TLS: c.tls, User: c.user, Password: c.password}
}
