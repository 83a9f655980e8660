package router

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func (w *world) start(c Call) {
	c.Done = func(Result) {}
	w.step(func() { w.router.Submit(c) })
}

func TestAWriteThatStaysLockedIsNotApplied(t *testing.T) {
	w := newWorld(t, 1)
	w.script(wire.Locked)
	write := w.submit(0, true)
	w.run(DefaultHold)
	write.want(t, ErrNotApplied, DefaultHold)
	if s := w.router.routes.shards[0]; write.took < DefaultHold/2 || s.failingUntil[1] != 0 || s.lanes[1] != nil {
		t.Errorf("it took %v, and the shard is %+v", write.took, s)
	}
}

func TestFencingOfTransactions(t *testing.T) {
	for _, c := range []struct {
		name        string
		given, next Call
		waits       bool
	}{
		{"a read of several tags", Call{Tag: ownTag}, Call{Fencing: AllTags}, true},
		{"a scan", Call{Tag: ownTag}, Call{}, false},
		{"a prepare", Call{Tag: ownTag}, Call{Write: true, Fencing: AwaitsOnly}, true},
		{"a prepare for a shard that it has locked", Call{Tag: ownTag}, Call{Write: true, Patience: Exempt, Fencing: AwaitsOnly}, false},
		{"a commit", Call{Tag: ownTag}, Call{Write: true, Fencing: Unfenced}, false},
		{"a write after a prepare", Call{Fencing: AwaitsOnly}, Call{Tag: ownTag, Write: true}, false},
	} {
		w := pollWorld(t)
		w.script(lost)
		c.given.Write, c.given.Body, c.given.Ticket, c.next.Body = true, []byte("old"), new(Ticket), []byte("new")
		w.start(c.given)
		w.step(func() { w.router.GiveUp(c.given.Ticket) })
		w.start(c.next)
		if w.run(50 * ms); (len(w.sent("new")) == 0) != c.waits {
			t.Errorf("%s: sent %d times", c.name, len(w.sent("new")))
		}
	}
}

func TestOnlyASlowCallIsReported(t *testing.T) {
	for status, want := range map[wire.Status]int{wire.OK: 0, wire.Busy: 1} {
		w, told := newWorld(t, 1), 0
		w.script(status)
		w.start(Call{Write: true, Body: []byte("x"), Slow: func() { told++ }})
		if w.run(SlowAfter - 10*ms); told != 0 {
			t.Errorf("status %d: told early", status)
		}
		if w.run(time.Second); told != want {
			t.Errorf("status %d: told %d times", status, told)
		}
	}
}
