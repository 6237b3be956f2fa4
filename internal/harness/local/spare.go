package local

import (
	"fmt"
	"path/filepath"
	"slices"
)

// Spare sets aside a name, addresses and a folder for one more replica, and returns its number.
// RestartWith starts it. No other method may run meanwhile.
func (c *Cluster) Spare() (int, error) {
	ports, err := reservePorts(2, 0)
	if c.ports = append(c.ports, ports...); err != nil {
		return 0, err
	}
	scheme := "http://"
	if c.cfg.TLS != nil {
		scheme = "https://"
	}
	name := fmt.Sprintf("r%d", len(c.replicas)+1)
	r := &replica{
		name: name, endpoint: ports[0].address(), tls: c.cfg.TLS, peerURL: scheme + ports[1].address(),
		dataDir: filepath.Join(c.cfg.Dir, name), logPath: filepath.Join(c.cfg.Dir, name+".log"), binary: c.cfg.Binary, env: c.cfg.Env,
	}
	r.args = slices.Concat([]string{"serve", "--name", name, "--data-dir", r.dataDir,
		"--listen-client-urls", scheme + r.endpoint, "--listen-peer-urls", r.peerURL}, c.cfg.Flags)
	c.replicas = append(c.replicas, r)
	return len(c.replicas) - 1, nil
}

// PeerURL returns where the others call replica i.
func (c *Cluster) PeerURL(i int) string { return c.replicas[i].peerURL }

// RestartWith is Restart with further flags, which are kept for later restarts.
func (c *Cluster) RestartWith(i int, flags ...string) error {
	c.replicas[i].args = append(c.replicas[i].args, flags...)
	return c.Restart(i)
}
