package audit

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// crowd is connections that each send a pipeline of appends, on lists without a tag, as soon as the last is answered.
type crowd struct {
	name  string
	saved atomic.Int64
	stop  func()

	mu sync.Mutex
	// refusals has how long each refusal for overload took.
	refusals []time.Duration
	// failures counts the other errors.
	failures int
}

// newLists makes lists that the record's check judges and reads back.
func (tr *traffic) newLists(name string, n int) (lists []string) {
	for i := range n {
		lists = append(lists, fmt.Sprint(name, ":", i))
	}
	each(n, func(i int) {
		if r := patiently(tr.addrs[0], "SET", lists[i], initial, "NX"); !r.ok() {
			tr.t.Errorf("cannot make %s: %+v", lists[i], r)
		}
	})
	return lists
}

// appendTo pipelines an append to each of some lists, and records them.
func (tr *traffic) appendTo(c *conn, lists ...string) (ops []op) {
	var commands [][]string
	for _, name := range lists {
		o := op{object: list, key: name, call: tr.now(), wrote: tr.unique()}
		ops, commands = append(ops, o), append(commands, cmd("APPEND", name, o.wrote))
	}
	for i, r := range c.pipeline(commands...) {
		ops[i] = tr.end(ops[i], r, func(o *op) { o.length = r.number() })
	}
	return ops
}

func (tr *traffic) startCrowd(addr, name string, lists []string, connections, depth int) *crowd {
	w := &crowd{name: name}
	var stopped atomic.Bool
	var clients sync.WaitGroup
	for range connections {
		c, err := dial(addr)
		must(tr.t, err)
		clients.Go(func() {
			defer c.Close()
			for !stopped.Load() && !c.broken {
				first := random.IntN(len(lists) - depth)
				if !w.count(tr.appendTo(c, lists[first:first+depth]...)) {
					time.Sleep(below(200 * time.Millisecond))
				}
			}
		})
	}
	w.stop = func() { stopped.Store(true); clients.Wait() }
	tr.t.Cleanup(w.stop)
	return w
}

func (w *crowd) count(ops []op) (ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range ops {
		switch {
		case o.outcome == done:
			ok = true
			w.saved.Add(1)
		case strings.HasPrefix(o.problem, "NOTAPPLIED the cluster is overloaded"):
			w.refusals = append(w.refusals, o.ret-o.call)
		default:
			w.failures++
		}
	}
	return ok
}

// gains returns a test of whether so many more appends have been saved.
func (w *crowd) gains(more int64) func() bool {
	goal := w.saved.Load() + more
	return func() bool { return w.saved.Load() >= goal }
}

// end stops the crowd, and fails if it was refused for overload without a wait. A busy box only lengthens that.
func (w *crowd) end(t *testing.T, leastWait time.Duration) {
	t.Helper()
	w.stop()
	var early int
	var soonest, latest time.Duration
	for i, took := range w.refusals {
		if latest = max(latest, took); i == 0 || took < soonest {
			soonest = took
		}
		if took < leastWait {
			early++
		}
	}
	t.Logf("%s: %d saved, %d other errors, and %d refused for overload after %v to %v", w.name, w.saved.Load(), w.failures, len(w.refusals), soonest, latest)
	if early > 0 {
		t.Errorf("%s: %d were refused in under %v", w.name, early, leastWait)
	}
}
