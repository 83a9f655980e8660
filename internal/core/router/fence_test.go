package router

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

const ownTag, otherTag = 1, 1 + wire.Buckets // which share a bucket

// on submits a call whose body is its name.
func (w *world) on(tag uint64, write bool, name string) (*ended, *Ticket) {
	e, start, ticket := &ended{}, w.now, &Ticket{}
	w.step(func() {
		w.router.Submit(Call{Tag: tag, Write: write, Ticket: ticket, Body: []byte(name), Done: func(r Result) { *e = ended{r, true, w.now - start} }})
	})
	return e, ticket
}

// giveUpLost submits a write whose one attempt gets no answer, and gives it up.
func (w *world) giveUpLost(tag uint64) (e *ended, seq uint64) {
	answer := w.answer
	w.script(lost)
	e, ticket := w.on(tag, true, "old")
	w.step(func() { w.router.GiveUp(ticket) })
	w.answer = answer
	return e, ticket.seq
}

func (w *world) sent(name string) []wire.Request {
	return slices.DeleteFunc(slices.Clone(w.requests), func(q wire.Request) bool { return string(q.Body) != name })
}

func (w *world) wantNoFence() {
	w.t.Helper()
	if w.router.fencedTags != 0 || w.router.routes.shards[0].fence != nil {
		w.t.Errorf("%d tags are still fenced", w.router.fencedTags)
	}
}

func TestALaterWriteBarsOneThatWasGivenUp(t *testing.T) {
	w := pollWorld(t)
	w.script(lost, wire.OK)
	older, _ := w.on(otherTag, true, "another caller's")
	old, seq := w.giveUpLost(ownTag)
	later, _ := w.on(ownTag, true, "new")
	w.run(time.Second)
	older.want(t, nil, time.Second)
	old.want(t, ErrUnknown, time.Second)
	later.want(t, nil, time.Second)
	if n := len(w.sent("old")); n != 1 {
		t.Errorf("the write that was given up had %d attempts", n)
	}
	for _, q := range w.sent("new") {
		if q.Floor <= seq {
			t.Errorf("the later write has floor %d, which lets write %d land after it", q.Floor, seq)
		}
	}
	w.wantNoFence()
}

func TestOnlyItsOwnTagWaitsForAFence(t *testing.T) {
	w := pollWorld(t)
	w.script(wire.Uncertain, wire.Parked)
	unknown, _ := w.on(ownTag, true, "old")
	w.run(DefaultHold)
	unknown.want(t, ErrUnknown, DefaultHold)

	own, _ := w.on(ownTag, false, "own")
	other, _ := w.on(otherTag, false, "other")
	w.run(DefaultHold)
	other.want(t, nil, w.delay)
	if own.want(t, ErrNotApplied, DefaultHold); len(w.sent("own")) > 0 {
		t.Error("a read was sent though no fence was saved")
	}
	if n := len(w.sent("")); n > int(2*DefaultHold/maxBackoff) {
		t.Errorf("%d attempts at a fence", n)
	}

	own, _ = w.on(ownTag, false, "own")
	w.run(time.Second)
	w.script(wire.OK)
	w.run(time.Second)
	own.want(t, nil, time.Second+2*maxBackoff)
	w.wantNoFence()
}

func TestAnAnswerSettlesAWriteThatWasGivenUp(t *testing.T) {
	for status, outcome := range map[wire.Status]error{wire.OK: nil, wire.Parked: ErrNotApplied, wire.NotLeader: ErrNotApplied} {
		w := pollWorld(t)
		w.script(status)
		old, ticket := w.on(ownTag, true, "old")
		w.step(func() { w.router.GiveUp(ticket) })
		read, _ := w.on(ownTag, false, "read")
		w.run(time.Second)
		old.want(t, outcome, w.delay)
		if read.want(t, nil, 2*w.delay); read.took < 2*w.delay {
			t.Errorf("after status %d the read did not wait", status)
		}
		w.wantNoFence()
	}
}

// A shard forgets a floor at the deadline of the write that brought it.
func TestAFenceOutlastsTheWriteThatItBars(t *testing.T) {
	w := pollWorld(t)
	w.router.routes.shards[0].lead = 3_600_000
	w.giveUpLost(ownTag)
	w.router.routes.shards[0].lead = 0
	w.on(ownTag, true, "new")
	w.run(time.Second)
	if old, later := w.sent("old")[0], w.sent("new")[0]; later.Deadline < old.Deadline {
		t.Errorf("the fence ends %v before the write", old.Deadline.Sub(later.Deadline))
	}
}

func TestAWriteWithoutATagIsOrderedWithEveryKey(t *testing.T) {
	for _, tags := range [][2]uint64{{0, ownTag}, {ownTag, 0}} {
		w := pollWorld(t)
		_, seq := w.giveUpLost(tags[0])
		w.on(tags[1], true, "new")
		w.run(time.Second)
		if floor := w.sent("new")[0].Floor; floor <= seq {
			t.Errorf("tags %v: floor %d lets write %d land later", tags, floor, seq)
		}
	}
}

func TestFencesTakeBoundedMemory(t *testing.T) {
	w := pollWorld(t)
	w.script(lost)
	const tags = maxFencedTags + 1000
	for first := uint64(1); first <= tags; first += 10_000 {
		w.step(func() {
			for tag := first; tag < first+10_000; tag++ {
				w.router.Submit(Call{Tag: tag, Write: true, Body: []byte("old"), Done: func(Result) {}})
			}
		})
		w.now += DefaultHold
		w.step(func() {})
	}
	if n := len(w.router.routes.shards[0].fence.byTag); n > maxFencedTags+1 {
		t.Errorf("%d tags are fenced", n)
	}
	read, _ := w.on(tags, false, "read")
	if w.run(100 * ms); read.done {
		t.Error("a tag beyond the limit is not fenced")
	}
	w.script(wire.OK)
	w.run(time.Second)
	read.want(t, nil, time.Second)
	w.wantNoFence()
}

func TestWritesHaveAHoldOfTheirOwn(t *testing.T) {
	w := newWorld(t, 2)
	w.router.options.WriteHold = time.Second
	w.script(wire.Busy)
	read, write := w.submit(0, false), w.submit(1, true)
	w.run(DefaultHold)
	write.want(t, ErrNotApplied, time.Second)
	if read.want(t, ErrNotApplied, DefaultHold); read.took < DefaultHold {
		t.Errorf("a read was given up after %v", read.took)
	}
}

func TestAReadOfSeveralTagsWaitsOnlyForThose(t *testing.T) {
	for last, want := range map[uint64]error{ownTag: ErrNotApplied, 7: nil} {
		w := pollWorld(t)
		w.script(wire.Uncertain, wire.Parked)
		w.on(ownTag, true, "old")
		w.run(DefaultHold)
		read := &ended{}
		w.step(func() {
			w.router.Submit(Call{Fencing: AllTags, Tags: []uint64{otherTag, last, 8}, Body: []byte("read"), Done: func(r Result) { *read = ended{r, true, 0} }})
		})
		w.run(DefaultHold)
		read.want(t, want, 0)
	}
}

func TestAFencedReadOfAFailingShardFailsFast(t *testing.T) {
	for _, status := range []wire.Status{wire.Unsafe, wire.NotLeader} {
		w := pollWorld(t)
		w.script(wire.Uncertain, wire.Unsafe)
		w.run(time.Second)
		unknown, _ := w.on(ownTag, true, "old")
		if w.run(time.Second); status == wire.NotLeader {
			w.leader, w.planner = 0, 0
		}
		w.run(DefaultHold)
		unknown.want(t, ErrUnknown, DefaultHold)
		for range 3 {
			read, _ := w.on(ownTag, false, "read")
			w.run(DefaultHold)
			read.want(t, ErrNotApplied, 400*ms)
		}
		if len(w.sent("read")) > 0 {
			t.Error("a read was sent though no fence was saved")
		}
		w.leader, w.term, w.answer = 2, w.term+1, nil
		read, _ := w.on(ownTag, false, "read")
		w.run(time.Second)
		read.want(t, nil, 250*ms)
		w.wantNoFence()
	}
}
