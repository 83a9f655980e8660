package monitor

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/spotkv/spotkv/internal/ops/admin"
)

// TestPageInABrowser saves a picture of the page if SCREENSHOT names a file.
func TestPageInABrowser(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(browser), chromedp.NoSandbox, chromedp.WindowSize(1366, 900), chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	defer cancel()
	ctx, cancel = chromedp.NewContext(ctx)
	defer cancel()
	do := func(actions ...chromedp.Action[chromedp.Void]) {
		t.Helper()
		if err := chromedp.Do(ctx, actions...); err != nil {
			t.Fatal(err)
		}
	}
	await := func(condition string) {
		t.Helper()
		for holds := false; !holds; time.Sleep(20 * time.Millisecond) {
			if holds, err = chromedp.Run(ctx, chromedp.Evaluate[bool](`(($, all) => Boolean(`+condition+`))(
				(s) => document.querySelector(s)?.textContent ?? "", (s) => document.querySelectorAll(s).length)`)); err != nil {
				t.Fatalf("%s: %v", condition, err)
			}
		}
	}

	deadline := time.Now().Add(5 * time.Minute)
	s := serve(t, "sesame", func() *admin.Status { return wave(deadline) })
	do(chromedp.Navigate(strings.Replace(s.url, "//", "//me:sesame@", 1)))
	await(`$("#verdict").includes("82,000 shards degraded") && $("#figures").includes("5,120copies in flight")`)
	await(`$("#figures").includes("90,000standbys ready") && $("#standbys").startsWith("No standby for 110,000 shards: in cell 3 <img")`)
	await(`all("#pools i") == 2000 && all("#pools i.doomed") == 200 && all("#pools i.silent") == 60 && all("#troubles tbody tr") == 10`)
	await(`all("#machines tbody tr") == 30 && document.body.scrollHeight < 4000 && document.body.scrollWidth <= innerWidth`)
	await("$('#hottest-keys').includes('sess:***') && $('#largest-keys').includes('***')")
	await(`["reads 420,000", "p99 12 ms", "UNKNOWN 3.0"].every((words) => $("#charts").includes(words)) && $("#gateways-count").includes("256 gateways")`)
	await("all('img') == 0 && ['#machines', '#pools', '#troubles', '#advice', '#hottest-shards', '#gateways'].every((table) => $(table).includes(`" + markup + "`))")
	if path := os.Getenv("SCREENSHOT"); path != "" {
		picture, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
		if err := errors.Join(err, os.WriteFile(path, picture, 0o644)); err != nil {
			t.Fatal(err)
		}
	}

	const timeLeft = `$("#machines td:nth-child(3)")`
	await(`/^\d:\d\d$/.test(window.first = ` + timeLeft + `)`)
	await(timeLeft + ` < window.first`)
	do(chromedp.SendKeys(chromedp.CSS("#filter"), "NODE-1234"))
	await(`all("#machines tbody tr") == 1 && $("#machines td") == "node-1234"`)

	working := s.status.Swap(nil)
	await(`$("#verdict") == "State unknown" && $("#problem").includes("<img") && all("main.stale") == 1 && all("img") == 0`)
	s.status.Store(working)
	await(`$("#verdict").includes("degraded") && all("main.stale") == 0 && all("#machines tbody tr") == 1`)

	outage := func() *admin.Status {
		status := wave(deadline)
		status.Unknown, status.Machines[1234].Silent, status.Machines[1234].Replicas = 1, true, 0
		return status
	}
	s.status.Store(&outage)
	await(`$("#machines td:nth-child(7)") == "?"`)
}
