package operator

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestWhoIsUsingItInABrowser(t *testing.T) {
	const hotKey = "/flags/<img src=x>\x1b[2J\xff"
	b := openBrowser(t)
	c := localtest.StartWith(t, local.Config{Replicas: 3, Metrics: true, Flags: []string{"--console-shows-keys"}})
	ctx := patient(t)
	done := func(_ any, err error) { t.Helper(); must(t, err) }
	clientOf := func(replica int) *clientv3.Client {
		cli, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints()[replica : replica+1], Logger: zap.NewNop()})
		must(t, err)
		t.Cleanup(func() { cli.Close() })
		return cli
	}
	keepCalling := func(cli *clientv3.Client, op clientv3.Op) {
		var calling sync.WaitGroup
		t.Cleanup(calling.Wait)
		calling.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				_, _ = cli.Do(ctx, op)
			}
		})
	}
	cli := clientOf(0)
	for i := range 30 {
		done(cli.Put(ctx, fmt.Sprint("/pods/", i), strings.Repeat("v", 10_000)))
	}
	var leases []string
	for _, ttl := range []int64{2, 600, 600} {
		lease, err := cli.Grant(ctx, ttl)
		must(t, err)
		leases = append(leases, fmt.Sprintf("%x", lease.ID))
		done(cli.Put(ctx, fmt.Sprintf("<b>lock/%x", lease.ID), "", clientv3.WithLease(lease.ID)))
	}
	keepCalling(clientOf(1), clientv3.OpGet("/pods/", clientv3.WithPrefix()))
	keepCalling(clientOf(2), clientv3.OpPut(hotKey, "v"))

	b.do(chromedp.Navigate(c.MetricsURL(0)))
	b.see("#top-clients tr:nth-child(2)", `127\.0\.0\.1:\d+.*scan /pods/`)
	b.see("#top-keys tr:nth-child(2)", regexp.QuoteMeta(strconv.Quote(hotKey)))
	b.see("#top-costly", "scan /pods/")
	b.see("#top-expired", `127\.0\.0\.1:\d+\s+`+leases[0])
	b.see("#top-locks", `<b>lock\s+holds.*`+leases[1]+`.*\n<b>lock\s+waits, 1 of 1.*`+leases[2])
	b.look("top")

	done(cli.UserAdd(ctx, "root", "root"))
	done(cli.UserGrantRole(ctx, "root", "root"))
	done(cli.AuthEnable(ctx))
	b.see("#activity-panel:not(:has(table))", "withheld: authentication is on")
}
