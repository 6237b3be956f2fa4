//go:build linux

package cluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

func (c *Cluster) members() []*replica {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return !r.member })
}

// replace does what an operator would: it runs the command, starts the new machine with the
// flags that the command prints, and switches off the old one at the end. It returns how long that took.
func (c *Cluster) replace(ctx context.Context, old *replica) ([]time.Duration, error) {
	const limit = 3 * time.Minute
	c.replacing.Lock()
	defer c.replacing.Unlock()
	next, began := c.replicas[c.Scenario.Replicas+c.Scenario.Standbys+c.replaced], time.Now()
	c.replaced++

	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	cmd := c.memberCommand(ctx, "replace", old.name, next.name, "--peer-urls", next.peerURL)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(out); lines.Scan(); {
		line := strings.TrimSpace(lines.Text())
		if strings.HasPrefix(line, "--") && next.joining == nil {
			next.joining = strings.Fields(line)
			if err = c.admit(next); err != nil {
				cancel()
			}
		} else if line != "" {
			c.Note("member replace: %s", line)
		}
	}
	if err = errors.Join(err, cmd.Wait()); err != nil {
		return nil, fmt.Errorf("replacing %s: %w: %s", old.name, err, &complaint)
	}
	took := time.Since(began)
	c.mu.Lock()
	old.member, next.member = false, true
	c.mu.Unlock()
	if spare := c.Scenario.Replicas + c.Scenario.Standbys + c.replaced; spare < len(c.replicas) {
		c.replicas[spare].cores = old.cores
	}
	return []time.Duration{took}, old.stop()
}

func (c *Cluster) admit(r *replica) (err error) {
	if r.direct, err = c.dialDirect(r.clientURL); err == nil {
		err = r.start()
		c.running.Go(r.poll)
	}
	return err
}
