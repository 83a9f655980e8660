package audit

import (
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// giveUp sends an append on a connection of its own, and closes that unless the reply comes within
// its patience. It then reads or appends through the same gateway. It reports whether the first
// append was given up and the next command served, which is when the promise applies.
func (tr *traffic) giveUp(c *conn, tag int, patience time.Duration) (judged bool) {
	gateway := c.RemoteAddr().String()
	impatient, err := dial(gateway)
	if err != nil {
		return false
	}
	defer impatient.Close()
	if !impatient.do("PING").ok() { // the promise starts once the gateway has accepted the connection
		return false
	}
	first := tr.begin(list, tag)
	first.wrote, first.impatient = tr.unique(), true
	_, _ = impatient.Write(encode(cmd("APPEND", first.key, first.wrote)))
	_ = impatient.SetReadDeadline(time.Now().Add(patience))
	r := impatient.read()
	// Close alone would send nothing while a child that the test has just forked holds the socket too.
	socket := impatient.Conn.(*net.TCPConn)
	_ = socket.CloseWrite()
	if random.IntN(2) == 0 {
		_ = socket.SetLinger(0) // a reset, as from a client that crashed
	}
	impatient.Close()
	first = tr.end(first, r, func(o *op) { o.length = r.number() })

	via := c
	if random.IntN(2) == 0 {
		if via, err = dial(gateway); err != nil {
			return false
		}
		defer via.Close()
	}
	next := tr.begin(list, tag)
	words := cmd("STRLEN", next.key)
	if random.IntN(2) == 0 {
		next.wrote = tr.unique()
		words = cmd("APPEND", next.key, next.wrote)
	}
	r = via.do(words...)
	// A gateway that has restarted promises nothing. Its oldest connection shows that it has not.
	if r.ok() && c.do("PING").ok() {
		next.after = first.wrote
	}
	tr.end(next, r, func(o *op) { o.length = r.number() })
	return first.outcome == unknown && next.after != ""
}

// anyPatience is from none to beyond the gateway's hold, which ends a write as UNKNOWN.
func anyPatience() time.Duration {
	return below([]time.Duration{100 * time.Microsecond, 2 * time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second}[random.IntN(5)])
}

// Impatient clients use the tags of one shard, while their writes are held up at each stage of the way.
func TestGivenUpWrites(t *testing.T) {
	c := startSmallSpread(t, "--slow-disk", allOfSmall)
	var target, judged atomic.Int64
	var stopped atomic.Bool
	var clients sync.WaitGroup
	stop := func() { stopped.Store(true); clients.Wait() }
	defer stop()
	for range 32 {
		clients.Go(func() {
			for ; !stopped.Load(); time.Sleep(below(400 * time.Millisecond)) {
				c.with(func(conn *conn) {
					if c.giveUp(conn, int(target.Load()), anyPatience()) {
						judged.Add(1)
					}
				})
			}
		})
	}
	slow := func(way string, ids ...string) (undo func()) {
		for _, id := range ids {
			c.sim(append(cmd("slow", "--machine", id), strings.Fields(way)...)...)
		}
		return func() { c.do("slow", ids...) }
	}
	fault := func(do, undo string, ids ...string) func() {
		c.do(do, ids...)
		return func() { c.do(undo, ids...) }
	}
	for tag, hindrance := range []func(leader string, f []string) (undo func()){
		func(_ string, f []string) func() { return slow("--delay 200ms", f...) },
		func(_ string, f []string) func() { return slow("--disk-pause 400ms", f...) },
		func(leader string, _ []string) func() { return slow("--loss 0.3", leader) },
		func(leader string, _ []string) func() { return fault("pause", "resume", leader) },
		func(leader string, _ []string) func() { return fault("cut-out", "heal", leader) },
		func(leader string, _ []string) func() { return fault("crash", "restart", leader) },
		// The leader logs writes that commit only once the others wake.
		func(_ string, f []string) func() { return fault("pause", "resume", f[:3]...) },
		// The kernel delivers a gateway's writes long after it has gone another way.
		func(leader string, _ []string) func() {
			return c.sever(cmd(leader), without(slices.Concat(c.ids("gateway"), c.ids("on-demand")), leader))
		},
	} {
		tag-- // it takes the next one whose anchor hosts no gateway
		leader, followers := c.votersOf(func() int { tag = (tag + 1) % tags; return tag })
		target.Store(int64(tag))
		time.Sleep(500 * time.Millisecond)
		undo := hindrance(leader, followers)
		time.Sleep(3500 * time.Millisecond)
		undo()
		c.heal()
	}
	stop()
	// With no patience at all, the next command races the gateway's reading of the first.
	each(20_000, func(i int) {
		c.with(func(conn *conn) { c.giveUp(conn, i%tags, below(50*time.Microsecond)) })
	})
	if t.Logf("%d commands followed a write that was given up", judged.Load()); judged.Load() < 200 {
		t.Error("unfinished: too few writes were given up")
	}
	c.judge()
}
