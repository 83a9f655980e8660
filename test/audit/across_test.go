package audit

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// keepActing has four clients on each gateway do one thing after another. They reconnect when they must.
func keepActing(t *testing.T, addrs []string, act func(*conn)) (stop func()) {
	var stopped atomic.Bool
	var clients sync.WaitGroup
	for i := range 4 * len(addrs) {
		clients.Go(func() {
			for ; !stopped.Load(); time.Sleep(100 * time.Millisecond) {
				c, err := dial(addrs[i%len(addrs)])
				if err != nil {
					continue
				}
				for ; !stopped.Load() && !c.broken; time.Sleep(below(100 * time.Millisecond)) {
					act(c)
				}
				c.Close()
			}
		})
	}
	stop = func() { stopped.Store(true); clients.Wait() }
	t.Cleanup(stop)
	return stop
}

// Transfers and appends go through three gateways, which are killed and frozen in turn: in the calm,
// while one pool is reclaimed with notice, and after another is lost without.
func TestAcrossTags(t *testing.T) {
	t.Parallel()
	c := startSpread(t, "--replace-after", "5s")
	var addrs []string
	for _, g := range c.gateways {
		addrs = append(addrs, g.addr)
	}
	b, a := openBank(t, c.addr), &appends{t: t, began: time.Now()}
	stopBank, stopAppends := keepActing(t, addrs, b.act), keepActing(t, addrs, a.act)
	for _, wave := range []func(){func() {}, func() { c.reclaim("10s", "pool-1") }, func() { c.reclaim("0s", "pool-2") }} {
		wave()
		for _, g := range c.gateways {
			time.Sleep(2 * time.Second)
			t.Logf("%5.1fs kill the gateway on %s", c.now().Seconds(), g.host)
			g.end(os.Kill)
			c.startGateway(g)
			frozen := c.anyGateway()
			must(t, syscall.Kill(frozen.pid, syscall.SIGSTOP))
			briefly()
			must(t, syscall.Kill(frozen.pid, syscall.SIGCONT))
		}
		c.heal()
	}
	await(t, "enough transactions to judge", 3*time.Minute, func() bool { return b.count() >= 1500 && a.count() >= 1500 })
	stopBank()
	stopAppends()
	c.judge()
	paid, outcomes := b.reconcile(c.addr, time.Now()), a.judge(c.addr)
	t.Logf("%d of %d transfers were paid, and all accounts read %d times; calls on lists: %d done, %d NOTAPPLIED, %d unknown",
		paid, len(b.transfers), b.statements, outcomes[done], outcomes[notApplied], outcomes[unknown])
	if paid < 1000 || b.statements < 300 || outcomes[done] < 1000 {
		t.Error("unfinished: too few transactions succeeded to judge")
	}
}

// A backup and an export copy one shard after another while money moves between them all.
func TestCopiesOfTransfers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "--nodes", "6")
	b := openBank(t, c.addr)
	stop := keepActing(t, []string{c.addr, c.addr, c.addr}, b.act)
	time.Sleep(3 * time.Second)
	place, began := filepath.Join(filepath.Dir(c.dir), "copy"), time.Now()
	ways := [][2]string{{"backup", "restore"}, {"export", "import"}}
	for _, way := range ways {
		if out, err := c.operate(way[0], "--to", place+way[0], "--parallel", "1"); err != nil {
			t.Fatalf("%s: %v: %s", way[0], err, out)
		}
	}
	stop()
	meanwhile := 0
	for _, x := range b.transfers {
		if x.outcome == done && x.answered.After(began) {
			meanwhile++
		}
	}
	if t.Logf("%d transfers were paid during the copies", meanwhile); meanwhile < 20 {
		t.Error("unfinished: too few transfers ran during the copies")
	}
	b.reconcile(c.addr, time.Now())
	c.end(syscall.SIGTERM)
	for _, way := range ways {
		fresh := newCluster(t, "--nodes", "6")
		if out, err := fresh.operate(way[1], "--from", place+way[0]); err != nil {
			t.Fatalf("%s: %v: %s", way[1], err, out)
		}
		t.Logf("the %s has %d of %d transfers", way[0], b.reconcile(fresh.addr, began), len(b.transfers))
		fresh.end(syscall.SIGTERM)
	}
}
