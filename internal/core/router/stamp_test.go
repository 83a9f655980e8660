package router

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// onAHotKey has every attempt take some time to a leader that has just taken another gateway's write.
func (w *world) onAHotKey(way time.Duration) {
	w.answer = func(q *wire.Request) *wire.Reply {
		if now := w.clock().Wall.Add(way); q.Leeway != 0 && q.Sent+q.Leeway < now {
			return &wire.Reply{Status: wire.Overtaken, Term: w.term, Time: now}
		}
		return &wire.Reply{Term: w.term}
	}
}

func TestAnOvertakenWriteIsRepeatedOnlyIfItsCallerWaits(t *testing.T) {
	w := newWorld(t, 1)
	w.onAHotKey(20 * ms)
	old, ticket := w.on(ownTag, true, "old")
	w.step(func() { w.router.GiveUp(ticket) })
	w.run(time.Second)
	if old.want(t, ErrNotApplied, 5*ms); len(w.sent("old")) != 1 {
		t.Errorf("it had %d attempts", len(w.sent("old")))
	}
}

func TestASlowPathToAHotKeyCostsOneMoreAttempt(t *testing.T) {
	for way, attempts := range map[time.Duration]int{ms: 1, 5 * ms: 2, 20 * ms: 2, time.Second: 2} {
		w := newWorld(t, 1)
		w.onAHotKey(way)
		write, _ := w.on(ownTag, true, "write")
		w.run(time.Second)
		if write.want(t, nil, 5*ms); len(w.sent("write")) != attempts {
			t.Errorf("%v away, it had %d attempts", way, len(w.sent("write")))
		}
	}
}

func TestOvertakenWritesAreRepeatedWithinTheBudget(t *testing.T) {
	w := newWorld(t, 1)
	w.script(wire.Overtaken)
	calls := w.offer(true, 1000, 100*ms)
	w.run(time.Second)
	if repeats := len(w.requests) - len(calls); repeats > 2*baseReactions {
		t.Errorf("%d repeats of %d overtaken writes", repeats, len(calls))
	}
	w.script(wire.OK)
	w.run(time.Second)
	for _, e := range calls {
		e.want(t, nil, 2*time.Second)
	}
}

func TestNoAttemptOutlastsAStoppingRouter(t *testing.T) {
	w := newWorld(t, 1)
	w.router.options = New(Options{Session: session, Hold: time.Minute}, w, nil).options
	w.script(lost)
	w.on(ownTag, true, "old")
	w.run(time.Second)
	end := w.clock().Wall.Add(AttemptLife)
	w.router.LapseWritesAt(w.now + AttemptLife)
	w.run(AttemptLife + time.Second)
	for _, q := range w.sent("old") {
		if q.Lapses == 0 || q.Lapses > end {
			t.Fatalf("attempt %d lapses at %d, not by %d", q.Attempt, q.Lapses, end)
		}
	}
}

func TestAWriteOutlastsAttemptsThatLapse(t *testing.T) {
	w := newWorld(t, 1)
	w.router.options = New(Options{Session: session, Hold: time.Minute}, w, nil).options
	w.script(lost)
	write, _ := w.on(ownTag, true, "write")
	w.run(2 * AttemptLife)
	w.answer = func(q *wire.Request) *wire.Reply {
		if now := w.clock().Wall.Add(AttemptLife + time.Second); q.Lapses < now { // the shard's time is ahead
			return &wire.Reply{Status: wire.Lapsed, Term: w.term, Time: now}
		}
		return &wire.Reply{Term: w.term}
	}
	w.run(AttemptLife)
	write.want(t, nil, 3*AttemptLife)
}

// judgeByTheClocks has the leader refuse what is dated ahead of them.
func (w *world) judgeByTheClocks() {
	w.answer = func(q *wire.Request) *wire.Reply {
		if now := w.clock().Wall; q.Sent.Sub(now) > wire.DatingSlack {
			return &wire.Reply{Status: wire.Early, Term: w.term, Time: now}
		}
		return &wire.Reply{Term: w.term}
	}
}

func TestAWrongIdeaOfAShardsTimeIsCorrected(t *testing.T) {
	for name, mislead := range map[string]func(*world){
		"the clocks jumped ahead, and were mended": func(w *world) {
			w.setBack = -time.Hour
			w.run(time.Minute)
			w.setBack = 0
			w.run(time.Minute)
		},
		"the shard was ahead of the clocks": func(w *world) {
			w.script(wire.Late, wire.OK)
			w.call(true).want(t, nil, 2*ms)
		},
	} {
		for _, firstIsLost := range []bool{false, true} {
			w := newWorld(t, 1)
			w.run(time.Second)
			mislead(w)
			w.script(lost)
			if !firstIsLost {
				w.judgeByTheClocks()
			}
			end := w.clock().Wall.Add(DefaultHold)
			write, _ := w.on(ownTag, true, "write")
			w.run(10 * ms)
			w.judgeByTheClocks()
			w.run(DefaultHold)
			write.want(t, nil, DefaultHold)
			attempts := w.sent("write")
			if q := attempts[len(attempts)-1]; cluster.Earliest(q.Deadline, q.Lapses) > end {
				t.Errorf("%s (first attempt lost: %t): a leader may take it %v after its hold", name, firstIsLost, cluster.Earliest(q.Deadline, q.Lapses).Sub(end))
			}
		}
	}
}

// The node that it sends to shares its fast clock, but is only a relay to the leader that judges the date.
func TestAWriteThatWasEarlyIsDatedByTheShardAlone(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	w.answer = func(q *wire.Request) *wire.Reply {
		if now := w.clock().Wall.Add(-time.Second); q.Sent.Sub(now) > wire.DatingSlack {
			return &wire.Reply{Status: wire.Early, Term: w.term, Time: now}
		}
		return &wire.Reply{Term: w.term}
	}
	write, _ := w.on(ownTag, true, "write")
	w.run(time.Second)
	write.want(t, nil, 5*ms)
}

// An attempt that arrives only after its hold no longer looks early, so no leader can make up for its date.
func TestNoAttemptOutlastsItsHoldByTheRunningTime(t *testing.T) {
	for name, mislead := range map[string]func(*world){
		"the gateway is ahead": func(w *world) {
			now := w.clock()
			now.Wall = now.Wall.Add(time.Second)
			w.router.Advance(now)
			w.router.Submit(Call{Write: true, Tag: ownTag, Body: []byte("write"), Done: func(Result) {}})
		},
		"the clocks jumped ahead, and were mended": func(w *world) {
			w.setBack = -3 * time.Second
			w.run(time.Minute)
			w.setBack = 0
			w.run(time.Minute)
			w.on(ownTag, true, "write")
		},
		"the log's time is ahead of the clocks": func(w *world) {
			w.script(wire.Late, lost)
			w.on(ownTag, true, "write")
		},
		"its leader's time was ahead a while ago": func(w *world) {
			w.script(wire.Lapsed, wire.OK, lost)
			w.call(true).want(t, nil, 2*ms)
			w.run(leadLife)
			w.on(ownTag, true, "write")
		},
	} {
		w := newWorld(t, 1)
		w.run(time.Second)
		w.call(true).want(t, nil, 2*ms)
		w.script(lost)
		mislead(w)
		end := w.clock().Wall.Add(DefaultHold)
		w.step(func() {})
		w.run(DefaultHold)
		if len(w.sent("write")) == 0 {
			t.Errorf("%s: it had no attempt", name)
		}
		for _, q := range w.sent("write") {
			if last := cluster.Earliest(q.Deadline, q.Lapses); last > end {
				t.Errorf("%s: a leader may take attempt %d for %v after its hold", name, q.Attempt, last.Sub(end))
			}
		}
	}
}

func TestClocksThatWentBackCostAWriteNothing(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	w.setBack = time.Hour
	w.run(time.Minute)
	w.answer = func(q *wire.Request) *wire.Reply {
		if now := w.clock().Wall.Add(time.Hour); cluster.Earliest(q.Deadline, q.Lapses) < now {
			return &wire.Reply{Status: wire.Lapsed, Term: w.term, Time: now}
		}
		return &wire.Reply{Term: w.term}
	}
	for _, attempts := range []int{1, 2, 3} {
		write, _ := w.on(ownTag, true, "write")
		w.run(time.Second)
		if write.want(t, nil, 5*ms); len(w.sent("write")) != attempts {
			t.Errorf("%d attempts so far, not %d", len(w.sent("write")), attempts)
		}
	}
}

// No leader refuses a write that is dated a little ahead, or any way behind. But the first is never overtaken, and the second overtakes nothing.
func TestALeadThatNoLeaderWouldCorrectIsForgotten(t *testing.T) {
	for lead, life := range map[time.Duration]time.Duration{90 * ms: wire.DatingSlack, -500 * ms: leadLife} {
		w := newWorld(t, 1)
		w.run(time.Second)
		w.answer = func(*wire.Request) *wire.Reply {
			w.judgeByTheClocks()
			return &wire.Reply{Status: wire.Early, Term: w.term, Time: w.clock().Wall.Add(lead)}
		}
		w.call(true).want(t, nil, 5*ms)
		w.run(life)
		now := w.clock().Wall
		w.on(ownTag, true, "write")
		if w.run(time.Second); w.sent("write")[0].Sent.Sub(now).Abs() > 2*ms {
			t.Errorf("after a lead of %v, a write is dated %v off", lead, w.sent("write")[0].Sent.Sub(now))
		}
	}
}

func TestAnAttemptLapsesByAShardThatWasBehindHoweverLongAgo(t *testing.T) {
	const behind = 2 * time.Second
	w := newWorld(t, 1)
	w.run(time.Second)
	w.answer = func(*wire.Request) *wire.Reply {
		w.judgeByTheClocks()
		return &wire.Reply{Status: wire.Early, Term: w.term, Time: w.clock().Wall.Add(-behind)}
	}
	w.call(true).want(t, nil, 5*ms)
	w.run(2 * leadLife)
	end := w.clock().Wall.Add(DefaultHold - behind)
	w.on(ownTag, true, "write")
	w.run(time.Second)
	if q := w.sent("write")[0]; cluster.Earliest(q.Lapses, q.Deadline) > end {
		t.Errorf("it is good for %v after its hold", cluster.Earliest(q.Lapses, q.Deadline).Sub(end))
	}
}

// The router's own count is off from the nodes' from then on, either way.
func TestOneReplyCorrectsAGatewayThatSleptOrLeapt(t *testing.T) {
	for _, off := range []time.Duration{400 * ms, -90 * ms, -time.Hour} {
		w := newWorld(t, 1)
		w.run(time.Second)
		w.call(true).want(t, nil, 2*ms)
		w.missed = off
		w.call(true).want(t, nil, 2*ms)
		now := w.running()
		w.on(ownTag, true, "write")
		if w.run(time.Second); w.sent("write")[0].Sent.Sub(now).Abs() > ms {
			t.Errorf("after it missed %v, a write is dated %v off", off, w.sent("write")[0].Sent.Sub(now))
		}
	}
}

// The node may die next, and the write then takes its deadline to another.
func TestANodeThatIsUnsureOfTheTimeDatesNoWrite(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	w.call(true).want(t, nil, 2*ms)
	header := wire.Header{Cluster: w.spec.ID, From: w.leader, To: session, Wall: w.running().Add(-time.Minute), Unsure: true}
	w.step(func() {
		w.router.Receive(&wire.Frame{Header: header, Control: []wire.Control{&wire.Pong{Sent: w.now}}})
	})
	w.on(ownTag, true, "write")
	if q := w.sent("write")[0]; q.Deadline < w.running() {
		t.Errorf("its deadline passed %v ago", w.running().Sub(q.Deadline))
	}
}
