package audit

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	tags        = 192
	actionEvery = 4 * time.Millisecond
	maxActions  = 1000

	swapScript = `local a, b = redis.call('GET', KEYS[1]), redis.call('GET', KEYS[2])
redis.call('SET', KEYS[1], ARGV[1]) redis.call('SET', KEYS[2], ARGV[1]) return {a, b}`
	failScript = `redis.call('SET', KEYS[1], ARGV[1]) error('on purpose')`
)

func key(tag int, name string) string { return fmt.Sprintf("{t%d}:%s", tag, name) }

// traffic starts actions on a timetable, however slow the earlier ones are, and records them.
type traffic struct {
	t       *testing.T
	dir     string   // kept if the test fails
	addrs   []string // gateways, dialled in turn
	dialled atomic.Int64
	began   time.Time
	serial  atomic.Int64
	skipped atomic.Int64
	idle    chan *conn
	stop    func()
	ballast *ballast      // if any
	hot     *hot          // if any
	starved time.Duration // the most that the timetable overslept, which tells a busy box from a slow cluster

	mu      sync.Mutex
	history []op
}

func startTraffic(t *testing.T, dir string, addrs ...string) *traffic {
	tr := &traffic{t: t, dir: dir, addrs: addrs, began: time.Now(), idle: make(chan *conn, maxActions)}
	each(tags, func(tag int) {
		words := cmd("MSET")
		for _, name := range []string{"register", "a", "b", "x", "list"} {
			words = append(words, key(tag, name), initial)
		}
		if r := patiently(addrs[0], words...); !r.ok() {
			t.Errorf("loading: %+v", r)
		}
	})
	stopIfFailed(t)
	var running sync.WaitGroup
	var stopped atomic.Bool
	running.Go(func() {
		slots := make(chan struct{}, maxActions)
		for due := time.Now(); !stopped.Load(); due = due.Add(actionEvery) {
			time.Sleep(time.Until(due))
			tr.starved = max(tr.starved, time.Since(due))
			select {
			case slots <- struct{}{}:
				running.Go(func() { tr.with(tr.act); <-slots })
			default:
				tr.skipped.Add(1)
			}
		}
	})
	tr.stop = func() { stopped.Store(true); running.Wait() }
	t.Cleanup(func() {
		tr.stop()
		for len(tr.idle) > 0 {
			(<-tr.idle).Close()
		}
	})
	return tr
}

// each calls f for 0 to n-1, 32 at a time.
func each(n int, f func(int)) {
	var wg sync.WaitGroup
	slots := make(chan struct{}, 32)
	for i := range n {
		slots <- struct{}{}
		wg.Go(func() { f(i); <-slots })
	}
	wg.Wait()
}

func (tr *traffic) now() time.Duration { return time.Since(tr.began) }

func (tr *traffic) unique() string { return fmt.Sprintf("%d;", tr.serial.Add(1)) }

// with lends f a connection, unless the gateway is down.
func (tr *traffic) with(f func(*conn)) {
	var c *conn
	var err error
	select {
	case c = <-tr.idle:
	default:
		if c, err = dial(tr.addrs[int(tr.dialled.Add(1))%len(tr.addrs)]); err != nil {
			tr.skipped.Add(1)
			return
		}
	}
	if f(c); c.broken || len(tr.idle) > maxActions/2 {
		c.Close()
		return
	}
	tr.idle <- c
}

func (tr *traffic) begin(what object, tag int) op {
	return op{object: what, tag: tag, key: key(tag, string(what)), call: tr.now()}
}

// end records o with the outcome of r. If that is a success, fill notes the answer.
func (tr *traffic) end(o op, r reply, fill func(*op)) op {
	o.ret = tr.now()
	if o.outcome, o.problem = outcomeOf(r); o.outcome == done && fill != nil {
		fill(&o)
	}
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.history = append(tr.history, o)
	return o
}

func outcomeOf(r reply) (_ outcome, problem string) {
	switch {
	case r.ok():
		return done, ""
	case r.kind == 0 || r.is("UNKNOWN"):
		return unknown, r.text
	case r.is("NOTAPPLIED"):
		return notApplied, r.text
	}
	return unexpected, r.text
}

// refused stands for a refusal that is the command's right answer.
var refused = reply{kind: '-', text: "NOTAPPLIED as expected"}

func (tr *traffic) act(c *conn) {
	tag := random.IntN(tags)
	switch n := random.IntN(21); {
	case n < 4:
		tr.read(c, tr.begin([]object{register, pair, token, list}[n], tag))
	case n < 6:
		tr.set(c, tag)
	case n < 8:
		tr.compareAndSet(c, tag)
	case n < 13:
		tr.appendAll(c, tag)
	case n < 16:
		tr.writePair(c, tag)
	case n < 18:
		tr.watch(c, tag%16) // few tags, so that transactions collide
	case n < 19:
		tr.rename(c, tag)
	case n < 20:
		tr.expire(c, tag)
	default:
		tr.giveUp(c, tag, anyPatience())
	}
}

func (tr *traffic) read(c *conn, o op) op {
	if o.object == pair || o.object == token {
		names := map[object][2]string{pair: {"a", "b"}, token: {"x", "y"}}[o.object]
		r := c.do("MGET", key(o.tag, names[0]), key(o.tag, names[1]))
		return tr.end(o, r, sawBoth(r))
	}
	r := c.do("GET", o.key)
	return tr.end(o, r, func(o *op) {
		if o.length = len(r.value()); o.object != list || o.final {
			o.saw = r.value()
		}
	})
}

func sawBoth(r reply) func(*op) {
	return func(o *op) { o.saw, o.other = r.items[0].value(), r.items[1].value() }
}

func (tr *traffic) set(c *conn, tag int) op {
	o := tr.begin(register, tag)
	o.wrote = tr.unique()
	return tr.end(o, c.do("SET", o.key, o.wrote), nil)
}

func (tr *traffic) compareAndSet(c *conn, tag int) {
	old := tr.read(c, tr.begin(register, tag))
	if old.outcome != done {
		return
	}
	o := tr.begin(register, tag)
	o.wrote, o.expect = tr.unique(), old.saw
	r := c.do("SET", o.key, o.wrote, "IFEQ", o.expect, "GET")
	tr.end(o, r, func(o *op) { o.saw = r.value() })
}

// appendAll pipelines three appends and a read.
func (tr *traffic) appendAll(c *conn, tag int) {
	o := tr.begin(list, tag)
	items := []string{tr.unique(), tr.unique(), tr.unique(), ""}
	replies := c.pipeline(cmd("APPEND", o.key, items[0]), cmd("APPEND", o.key, items[1]),
		cmd("APPEND", o.key, items[2]), cmd("STRLEN", o.key))
	for i, r := range replies {
		o.wrote = items[i]
		tr.end(o, r, func(o *op) { o.length = r.number() })
		o.after = items[i]
	}
}

func (tr *traffic) writePair(c *conn, tag int) {
	o, a, b := tr.begin(pair, tag), key(tag, "a"), key(tag, "b")
	o.wrote = tr.unique()
	switch random.IntN(4) {
	case 0:
		tr.end(o, c.do("MSET", a, o.wrote, b, o.wrote), nil)
	case 1:
		r := c.pipeline(cmd("MULTI"), cmd("GETSET", a, o.wrote), cmd("GETSET", b, o.wrote), cmd("EXEC"))[3]
		tr.end(o, r, sawBoth(r))
	case 2:
		r := c.do("EVAL", swapScript, "2", a, b, o.wrote)
		tr.end(o, r, sawBoth(r))
	default:
		r := c.do("EVAL", failScript, "1", a, o.wrote)
		if r.is("ERR") {
			r = refused
		}
		tr.end(o, r, nil)
	}
}

func (tr *traffic) watch(c *conn, tag int) {
	a, b := key(tag, "a"), key(tag, "b")
	watched := c.do("WATCH", a)
	old := tr.read(c, tr.begin(pair, tag))
	if !watched.ok() || old.outcome != done {
		c.do("UNWATCH")
		return
	}
	time.Sleep(below(100 * time.Millisecond))
	o := tr.begin(pair, tag)
	o.wrote, o.expect = tr.unique(), old.saw
	r := c.pipeline(cmd("MULTI"), cmd("SET", a, o.wrote), cmd("SET", b, o.wrote), cmd("EXEC"))[3]
	if r.null {
		r = refused
	}
	tr.end(o, r, func(o *op) { o.saw = old.saw })
}

func (tr *traffic) rename(c *conn, tag int) {
	o, from := tr.begin(token, tag), random.IntN(2)
	names := []string{key(tag, "x"), key(tag, "y")}
	o.wrote = names[1-from]
	r := c.do("RENAME", names[from], o.wrote)
	if r.is("ERR no such key") {
		r = refused
	}
	tr.end(o, r, nil)
	tr.read(c, tr.begin(token, tag))
}

// expire sets a key, and reads it around the time that it should go.
func (tr *traffic) expire(c *conn, tag int) {
	o := tr.begin(lease, tag)
	o.wrote, o.ttl = tr.unique(), time.Duration(200+random.IntN(3000))*time.Millisecond
	o.key += o.wrote
	tr.end(o, c.do("SET", o.key, o.wrote, "PX", strconv.FormatInt(o.ttl.Milliseconds(), 10)), nil)
	for _, ms := range []time.Duration{-150, -30, -8, 5, 30, 500} {
		time.Sleep(o.call + o.ttl + ms*time.Millisecond - tr.now())
		if tr.read(c, op{object: lease, tag: tag, key: o.key, call: tr.now()}).outcome != done {
			return
		}
	}
}

func (tr *traffic) writes(tag int) (ok bool) {
	tr.with(func(c *conn) { ok = tr.set(c, tag).outcome == done })
	return ok
}

func (tr *traffic) reads(tag int) (ok bool) {
	tr.with(func(c *conn) { ok = tr.read(c, tr.begin(register, tag)).outcome == done })
	return ok
}

// finish fails the test if any promise was broken.
func (tr *traffic) finish(mayLose map[int]bool) {
	found := tr.readBack(mayLose)
	for _, finding := range found[:min(len(found), 10)] {
		tr.t.Errorf("one of %d findings: %.20000s", len(found), finding)
	}
}

// readBack stops the traffic, reads every key, writes to every tag and checks the record.
func (tr *traffic) readBack(mayLose map[int]bool) findings {
	tr.stop()
	var found findings
	if tr.ballast != nil {
		found = tr.ballast.readBack(mayLose)
	}
	if tr.hot != nil {
		found = append(found, tr.hot.readBack()...)
	}
	deadline := time.Now().Add(time.Minute)
	insist := func(try func(*conn) op) bool {
		for ok := false; time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if tr.with(func(c *conn) { ok = try(c).outcome == done }); ok {
				return true
			}
		}
		return false
	}
	var keys []op
	known := map[string]bool{}
	for _, o := range tr.history {
		if !known[o.key] {
			known[o.key] = true
			keys = append(keys, op{object: o.object, tag: o.tag, key: o.key, final: true})
		}
	}
	each(len(keys), func(i int) {
		insist(func(c *conn) op { keys[i].call = tr.now(); return tr.read(c, keys[i]) })
	})
	each(tags, func(tag int) {
		if !insist(func(c *conn) op { return tr.set(c, tag) }) {
			tr.t.Errorf("tag %d takes no writes at the end", tag)
		}
		insist(func(c *conn) op {
			o := tr.begin(register, tag)
			o.final = true
			return tr.read(c, o)
		})
	})
	var counts [unexpected + 1]int
	for _, o := range tr.history {
		if o.problem != refused.text && !o.impatient {
			counts[o.outcome]++
		}
	}
	tr.t.Logf("%d operations: %d done, %d NOTAPPLIED, %d unknown; the box held the client up for at most %v",
		len(tr.history), counts[done], counts[notApplied], counts[unknown], tr.starved)
	if counts[done] < 5000 {
		tr.t.Error("too few operations succeeded to judge")
	}
	return append(found, check(tr.history, mayLose)...)
}

// between returns the p99 and the longest of the operations sent in a span, and those that failed.
func (tr *traffic) between(from, to time.Duration) (p99, longest time.Duration, failed []op) {
	var took []time.Duration
	for _, o := range tr.history {
		if o.call < from || o.call >= to || o.impatient {
			continue
		}
		took = append(took, o.ret-o.call)
		if o.outcome != done && o.problem != refused.text {
			failed = append(failed, o)
		}
	}
	if len(took) == 0 {
		tr.t.Fatalf("no operations from %v to %v", from, to)
	}
	slices.Sort(took)
	return took[len(took)*99/100], took[len(took)-1], failed
}
