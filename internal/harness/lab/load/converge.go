package load

import (
	"context"
	"errors"
	"fmt"
	"hash/crc64"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

var digestTable = crc64.MakeTable(crc64.ECMA)

// Compare asks each replica directly, by name, for its own copy of every key, and records
// digests of the answers. It asks again until they agree, or differ at one and the same revision.
func (g *Generator) Compare(ctx context.Context, replicas map[string]*clientv3.Client) error {
	pages := append(g.pages(), g.jobPages()...)
	return g.each(ctx, len(pages), 4, func(c caller, i int) error {
		var wg sync.WaitGroup
		digests, errs, n := make([]checker.Op, len(replicas)), make([]error, len(replicas)), 0
		for name, cli := range replicas {
			c, at := c, n
			c.Client = cli
			wg.Go(func() { digests[at], errs[at] = c.digest(name, pages[i]) })
			n++
		}
		wg.Wait()
		if err := errors.Join(errs...); err != nil {
			return err
		}
		for _, d := range digests {
			g.Record(d)
		}
		for _, d := range digests {
			if first := digests[0]; d.Value != first.Value && d.Revision != first.Revision {
				return fmt.Errorf("%s is at revision %d and %s at %d, with different keys", d.Note, d.Revision, first.Note, first.Revision)
			}
		}
		return nil
	})
}

func (c caller) digest(replica string, p page) (checker.Op, error) {
	o := checker.Op{Kind: checker.Digest, Key: p.from, Note: replica}
	err := c.attempt(&o, func(ctx context.Context) error {
		resp, err := c.Client.Get(ctx, c.name(p.from), clientv3.WithRange(c.name(p.from+p.n)), clientv3.WithSerializable())
		if err != nil {
			return fmt.Errorf("%s: %w", replica, err)
		}
		sum := crc64.New(digestTable)
		for _, kv := range resp.Kvs {
			fmt.Fprintf(sum, "%s %d %d %d %d %s", kv.Key, kv.CreateRevision, kv.ModRevision, kv.Version, len(kv.Value), kv.Value)
		}
		o.Revision, o.Value = resp.Header.Revision, sum.Sum64()
		return nil
	})
	return o, err
}
