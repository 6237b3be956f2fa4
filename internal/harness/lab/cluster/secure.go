//go:build linux

package cluster

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
)

const worker = "worker"

// keys are a secure cluster's. The lab itself is root, by its certificate.
type keys struct {
	ca                    *pki.Authority
	replica, root, worker pki.Certificate
}

func (c *Cluster) scheme() string {
	if c.Secure {
		return "https://"
	}
	return "http://"
}

func (c *Cluster) makeKeys() (err error) {
	k := new(keys)
	if k.ca, err = pki.New(filepath.Join(c.Data, "keys")); err != nil {
		return err
	}
	var hosts []string
	for _, r := range c.replicas {
		hosts = append(hosts, r.addr)
	}
	var errs [3]error
	k.replica, errs[0] = k.ca.Issue("replica", hosts...)
	k.root, errs[1] = k.ca.Issue("root")
	k.worker, errs[2] = k.ca.Issue("machine")
	c.keys = k
	return errors.Join(errs[:]...)
}

func (k *keys) serverFlags() []string {
	if k == nil {
		return nil
	}
	return []string{
		"--cert-file", k.replica.CertFile, "--key-file", k.replica.KeyFile, "--trusted-ca-file", k.ca.File, "--client-cert-auth",
		"--peer-cert-file", k.replica.CertFile, "--peer-key-file", k.replica.KeyFile, "--peer-trusted-ca-file", k.ca.File, "--peer-client-cert-auth",
	}
}

func (k *keys) asRoot() *tls.Config {
	if k == nil {
		return nil
	}
	return k.ca.Trusting(k.root)
}

func (k *keys) operatorFlags() []string {
	if k == nil {
		return nil
	}
	return []string{"--cacert", k.ca.File, "--cert", k.root.CertFile, "--key", k.root.KeyFile}
}

// Admit turns authentication on in a secure cluster, and returns the credentials of a user who may
// use only the keys under a prefix. Its clients show both a certificate and a password, since a
// token is the dearer to check.
func (c *Cluster) Admit(ctx context.Context, prefix string) (clientv3.Config, error) {
	if c.keys == nil {
		return clientv3.Config{}, nil
	}
	failure := func(_ any, err error) error { return err }
	root, password := c.replicas[0].direct, rand.Text()
	err := errors.Join(
		failure(root.UserAdd(ctx, "root", rand.Text())),
		failure(root.UserGrantRole(ctx, "root", "root")),
		failure(root.UserAdd(ctx, worker, password)),
		failure(root.RoleAdd(ctx, worker)),
		failure(root.RoleGrantPermission(ctx, worker, prefix, clientv3.GetPrefixRangeEnd(prefix), clientv3.PermissionType(clientv3.PermReadWrite))),
		failure(root.UserGrantRole(ctx, worker, worker)),
		failure(root.AuthEnable(ctx)))
	if err != nil {
		err = fmt.Errorf("turning authentication on: %w", err)
	}
	return clientv3.Config{TLS: c.keys.ca.Trusting(c.keys.worker), Username: worker, Password: password}, err
}
