package operator

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

var screenshots = flag.String("screenshots", "", "save pictures of the pages in this folder")

type browser struct {
	t   *testing.T
	ctx context.Context
}

// openBrowser starts a Chromium that can reach only loopback.
func openBrowser(t *testing.T) *browser {
	program := need(t, "chromium", "chromium-browser", "google-chrome")
	ctx, stop := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program), chromedp.NoSandbox, chromedp.WindowSize(1366, 768),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	must(t, chromedp.Do(ctx))
	return &browser{t, ctx}
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	must(b.t, chromedp.Do(ctx, steps...))
}

// see waits until the text of the first element that selector finds matches pattern, and returns the match.
func (b *browser) see(selector, pattern string) (match string) {
	b.t.Helper()
	eventually(b.t, func() error {
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector)))
		if match = regexp.MustCompile(pattern).FindString(text); match == "" {
			return fmt.Errorf("%s does not show %q, but %q (%v)", selector, pattern, text, err)
		}
		return nil
	})
	return match
}

// look checks that the page fits a laptop and a phone, and that its charts are drawn.
func (b *browser) look(name string) {
	b.t.Helper()
	for _, width := range []int64{390, 1366} {
		b.do(chromedp.EmulateViewport(width, 768, chromedp.EmulateScale(1.5)))
		eventually(b.t, func() error {
			problem, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](`(() => {
				const charts = [...document.querySelectorAll("canvas")];
				const inked = c => c.getContext("2d").getImageData(0, 0, c.width, c.height).data.some(Boolean);
				return document.documentElement.scrollWidth > innerWidth ? "it is too wide" : charts.length && charts.every(inked) ? "" : "a chart is blank";
			})()`))
			if err != nil || problem != "" {
				return fmt.Errorf("%s at %d pixels: %s (%v)", name, width, problem, err)
			}
			return nil
		})
		if *screenshots != "" {
			time.Sleep(500 * time.Millisecond)
			picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
			must(b.t, err)
			must(b.t, os.WriteFile(filepath.Join(*screenshots, fmt.Sprintf("%s-%d.png", name, width)), picture, 0o644))
		}
	}
}

// linger lets the chart fill, for the pictures' sake.
func linger() {
	if *screenshots != "" {
		time.Sleep(12 * time.Second)
	}
}

func TestSlowingTheLeaderInABrowser(t *testing.T) {
	b := openBrowser(t)
	d := startDemo(t)
	card := func(name string) string { return ".card[data-member=" + name + "]" }
	press := func(name, button string) {
		b.do(chromedp.Click(chromedp.CSS(card(name) + " [data-action=" + button + "]")))
	}

	b.do(chromedp.Navigate(d.url))
	linger()
	b.see("#headline", "All is well")
	b.see("#totals", `p99 at clients\s+[\d.]+ ms`)
	b.look("healthy")

	old := b.see(".card:has(.leader) h3", `r\d`)
	press(old, "disk")
	b.see("#summary", old+` has a slow disk: fsync takes 3\d\d ms against`)
	b.see(card(old), `(?s)follower.*slow disk`)
	successor := b.see(".card:has(.leader) h3", "r[^"+old[1:]+"]")
	b.see("#timeline", `(?s)`+successor+` leads term.*You slowed `+old)
	linger()
	b.look("slow-disk")

	other := b.see(".card.good:not(:has(.leader)) h3", `r\d`)
	press(other, "kill")
	b.see(card(other), "silent")
	b.see("#matrix", "none")
	b.look("killed")
	press(other, "heal")
	press(old, "heal")
	b.see("#headline", "All is well")
	b.see("#timeline", "The verdict on "+old+" is lifted")

	// A replica's own console shows the whole cluster, and says so when it can no longer.
	b.do(chromedp.Navigate("http://" + d.metrics[0]))
	d.press(t, "r2", "network")
	b.see(card("r2"), "slow network")
	b.see("#matrix td.bad", `\d+ ms`)
	linger()
	b.look("replica")
	d.press(t, "r1", "kill")
	b.see("#headline", "stopped answering")
}

func TestALabReportInABrowser(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the lab needs Linux")
	}
	b, dir := openBrowser(t), t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "s.json"), []byte(`{"seconds": 7, "replicas": 3, "clients": 10, "rate": 300, "keys": 500,
		"faults": [{"at_s": 4, "for_s": 2, "kind": "pause", "target": "leader"}]}`), 0o600))
	for _, args := range [][]string{
		{"lab", "run", "s.json", "--loopback", "--report", "one.html"},
		{"lab", "report", "one.html", "one.html", "--output", "two.html"},
	} {
		cmd := exec.CommandContext(patient(t), localtest.Binary(t), args...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	b.do(chromedp.Navigate("file://" + filepath.Join(dir, "two.html")))
	b.see("#promises", `(?s)Linearizable.*held.*held`)
	b.see("#faults", `pause`)
	b.see("#latency", `[1-9]\d* leader change`)
	b.look("lab")
}

func TestAFrozenRelayInABrowser(t *testing.T) {
	const name = "<i>edge"
	b := openBrowser(t)
	c := localtest.StartWith(t, local.Config{Replicas: 1, Metrics: true})
	relay, err := c.StartRelay(name)
	must(t, err)
	defer relay.Close()

	b.do(chromedp.Navigate(c.MetricsURL(0)))
	b.see("#relays", name+`.*healthy`)
	must(t, relay.Pause())
	b.see("#headline", "Relay "+name+": silent")
	b.see("#findings", "The relay "+name+" has been silent")
	b.look("frozen-relay")
	must(t, relay.Resume())
	b.see("#headline", "All is well")
}
