package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func evaluate[T any](b *browser, script string) T {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script))
	must(b.t, err)
	return result
}

// B2380, B2381.
func TestAnAlarmAndAChangedPasswordInABrowser(t *testing.T) {
	b, ctx := openBrowser(t), patient(t)
	c := localtest.StartWith(t, local.Config{Replicas: 1, Metrics: true, Flags: []string{"--bcrypt-cost=4"}})
	root, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: "secret", Logger: zap.NewNop()})
	must(t, err)
	defer root.Close()
	did := func(_ any, err error) { t.Helper(); must(t, err) }
	did(root.UserAdd(ctx, "root", "secret"))
	did(root.UserAdd(ctx, "ann", "old"))
	did(root.UserGrantRole(ctx, "root", "root"))
	did(pb.NewMaintenanceClient(root.ActiveConnection()).Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}))
	b.do(chromedp.Navigate(c.MetricsURL(0)))
	b.see(".card.warn .pill", "in trouble")

	did(root.AuthEnable(ctx))
	b.do(chromedp.Navigate(strings.Replace(c.MetricsURL(0), "://", "://ann:old@", 1)))
	b.see("#findings", "NOSPACE")
	did(root.UserChangePassword(ctx, "ann", "new"))
	b.see("#headline", "login is no longer accepted")
	const requests = `performance.getEntriesByType("resource").length`
	time.Sleep(2 * time.Second) // for a request that was under way
	before := evaluate[int](b, `performance.clearResourceTimings(); `+requests)
	if time.Sleep(2 * time.Second); evaluate[int](b, requests) != before {
		t.Error("the page goes on trying the old password")
	}
}

// B2382, B2383.
func TestADeadDemoAndALongSlowSpellInABrowser(t *testing.T) {
	b, d := openBrowser(t), startDemo(t)
	for i := range d.metrics {
		d.press(t, fmt.Sprint("r", i+1), "kill")
	}
	b.do(chromedp.Navigate(d.url))
	b.see("#headline", "No news")
	b.do(chromedp.Reload())
	for i := range d.metrics {
		b.do(chromedp.Click(chromedp.CSS(fmt.Sprintf(".card[data-member=r%d] [data-action=heal]:enabled", i+1))))
	}
	b.see(".card:has(.leader) h3", `r\d`)

	labels := evaluate[[]string](b, `(() => {
		const drawn = [], ctx = document.createElement("canvas").getContext("2d");
		ctx.fillText = text => drawn.push(text);
		const plot = { ctx, bbox: { left: 0, top: 20, width: 900, height: 100 }, valToPos: value => 10 * value };
		annotate(plot, { x: [0, 90], marks: [], bands: [{ from: 1, to: 2, label: "r1: slow disk" }, { from: 3, to: 80, label: "r2: slow CPU" }] }, true);
		return drawn;
	})()`)
	if got := strings.Join(labels, ", "); !strings.Contains(got, "r2") || strings.Contains(got, "r1") {
		t.Errorf("a long spell of r2's after a short one of r1's is labelled %s", got)
	}
}
