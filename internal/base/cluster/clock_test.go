package cluster

import (
	"testing"
	"time"
)

func TestClockOutvotesOneJump(t *testing.T) {
	var c Clock
	now := Now{Mono: time.Second, Wall: 1000}
	c.Observe(now, 1, 1000)
	if got := c.Time(Now{Mono: 2 * time.Second, Wall: 9e9}); got != 2000 {
		t.Errorf("after its own clock jumped: %d", got)
	}
	c.Observe(now, 2, 9e9)
	if got := c.Time(now); got != 1000 {
		t.Errorf("after a peer's clock jumped: %d", got)
	}
}

func TestClockDoesNotTrailByTheDelayOfFrames(t *testing.T) {
	var c Clock
	now := Now{Mono: time.Second, Wall: 1000}
	c.Observe(now, 1, 993)
	c.Observe(now, 2, 995)
	if got := c.Time(now); got != 1000 {
		t.Errorf("got %d", got)
	}
}

// watch is a Clock on a machine whose clocks can go wrong, and the true time.
type watch struct {
	Clock
	elapsed time.Duration
	// jumped moves the wall clock alone, slewed both, and slept is lost to Mono.
	jumped, slewed, slept time.Duration
}

func (w *watch) truth() Millis { return Millis(1e12).Add(w.elapsed) }

func (w *watch) now() Now {
	return Now{Mono: time.Second + w.elapsed + w.slewed - w.slept, Wall: w.truth().Add(w.jumped + w.slewed), Slewed: w.slewed}
}

// hear takes a frame from each of the peers first to last, whose readings are off by so much.
func (w *watch) hear(first, last NodeID, off time.Duration) {
	for peer := first; peer <= last; peer++ {
		w.Observe(w.now(), peer, w.truth().Add(off))
	}
}

// grow gives a node's cell more machines.
func (w *watch) grow(machines int) {
	if w.cell > 0 {
		w.SetCell(machines)
	}
}

// run calls each once a second.
func (w *watch) run(length time.Duration, each func()) {
	for range length / time.Second {
		w.elapsed += time.Second
		each()
		w.Time(w.now())
	}
}

func TestAgreedTimeIsNeitherEarlyNorLate(t *testing.T) {
	const hour = time.Hour
	for name, story := range map[string]func(w *watch){
		"frames are late": func(w *watch) { w.run(5*time.Minute, func() { w.hear(1, 4, -2*time.Second) }) },
		"frames grow late by degrees": func(w *watch) {
			w.run(5*time.Minute, func() { w.hear(1, 4, -w.elapsed/100) })
		},
		"our clock jumps while frames are late": func(w *watch) {
			w.jumped = hour
			w.run(time.Minute, func() { w.hear(1, 4, -2*time.Second) })
		},
		"our clock goes back": func(w *watch) { w.jumped = -hour },
		"a daemon slews our clock ahead": func(w *watch) {
			w.run(hour, func() { w.slewed += time.Second / 12; w.hear(1, 4, 0) })
		},
		"a daemon slews our clock while we are cut off": func(w *watch) { w.run(hour, func() { w.slewed += time.Second / 12 }) },
		"the last peers heard are wrong, as we are, but most are right": func(w *watch) {
			w.grow(31)
			w.hear(1, 20, 0)
			w.jumped = hour
			w.hear(21, 30, hour)
		},
		"wrong peers die, and more go wrong": func(w *watch) {
			w.grow(7)
			w.hear(5, 6, hour)
			w.run(time.Minute, func() { w.hear(1, 4, 0) })
			w.hear(1, 2, hour)
		},
		"most clocks jump and are mended, and then ours jumps": func(w *watch) {
			w.run(time.Minute, func() { w.hear(1, 4, hour) })
			w.run(time.Second, func() { w.hear(1, 4, 0) })
			w.jumped = hour
		},
		"we restart with a wrong clock, and first hear from another": func(w *watch) {
			w.Clock, w.jumped = Clock{cell: w.cell}, hour
			w.hear(1, 1, hour)
			w.hear(2, 2, 0)
		},
		"we wake from a suspend, and hear from two": func(w *watch) {
			w.elapsed, w.slept = w.elapsed+hour, hour
			w.hear(1, 2, 0)
		},
	} {
		for _, onNode := range []bool{false, true} {
			w := &watch{}
			if onNode {
				w.SetCell(5)
			}
			w.run(time.Second, func() { w.hear(1, 4, 0) })
			story(w)
			if off := w.Time(w.now()).Sub(w.truth()); off.Abs() > clockSlack+2*time.Millisecond {
				t.Errorf("%s (on a node: %t): the agreed time is off by %v", name, onNode, off)
			}
		}
	}
}

func TestOnlyAMajorityOfTheCellMovesANodesTime(t *testing.T) {
	const hour, cell = time.Hour, 301
	restart := func(w *watch) {
		w.Clock, w.jumped = Clock{}, hour
		w.SetCell(cell)
	}
	for name, c := range map[string]struct {
		story   func(w *watch)
		off     time.Duration
		inDoubt bool
	}{
		"few are heard, and they agree": {func(w *watch) { w.run(hour, func() { w.hear(1, 3, 0) }) }, 0, false},
		"all that are heard jump, and so do we": {func(w *watch) {
			w.jumped = hour
			w.run(hour, func() { w.hear(1, 149, hour) })
		}, 0, true},
		"all that are heard go back, and so do we": {func(w *watch) {
			w.jumped = -hour
			w.run(hour, func() { w.hear(1, 149, -hour) })
		}, 0, true},
		"a bare majority is heard, with one clock behind": {func(w *watch) {
			w.run(hour, func() { w.hear(1, 149, 0); w.hear(150, 150, -hour) })
		}, 0, false},
		"two minorities jump in turn": {func(w *watch) {
			w.hear(1, 100, hour)
			w.run(time.Minute, func() {})
			w.hear(101, 200, hour)
		}, 0, true},
		"a majority jumps": {func(w *watch) { w.hear(1, 151, hour) }, hour, false},
		"we restart among fast clocks, and run on from the disk's time": {func(w *watch) {
			restart(w)
			w.Learn(w.now(), w.truth().Add(-time.Minute))
			w.run(hour, func() { w.hear(1, 149, hour) })
		}, -time.Minute, true},
		"we restart among fast clocks, and then hear the rest": {func(w *watch) {
			restart(w)
			w.run(time.Minute, func() { w.hear(1, 149, hour) })
			w.hear(150, 300, 0)
		}, 0, false},
		"the disk's time is from a jump that has been mended": {func(w *watch) {
			restart(w)
			w.Learn(w.now(), w.truth().Add(hour))
			w.hear(1, 4, 0)
		}, 0, true},
	} {
		w := &watch{}
		w.SetCell(cell)
		w.run(time.Second, func() { w.hear(1, cell-1, 0) })
		c.story(w)
		if off := w.Reached(w.now()).Sub(w.truth()); off != c.off || w.InDoubt() != c.inDoubt {
			t.Errorf("%s: the time is off by %v, and in doubt: %t; want %v and %t", name, off, w.InDoubt(), c.off, c.inDoubt)
		}
	}
}

func TestLifetimeStartsWhenTheWriteWasSent(t *testing.T) {
	const sent, stale, wild = 1000, 10, 9000
	for name, times := range map[string][3]Millis{
		"the leader's clock stood still":      {sent, sent, stale},
		"the leader's clock jumped":           {sent, sent, wild},
		"the gateway's clock jumped":          {sent, wild, sent},
		"the gateway's clock went back":       {sent, stale, sent},
		"the gateway has only stale readings": {stale, sent, sent},
	} {
		if got := LifetimeStart(times[0], times[1], times[2]); got != sent {
			t.Errorf("%s: it starts at %d", name, got)
		}
	}
}

func TestFramesThatWereLateAtAStartAreNoJump(t *testing.T) {
	w := &watch{}
	w.SetCell(5)
	w.hear(1, 4, -5*time.Second)
	w.LearnCeiling(w.now(), 1, Ceiling{})
	w.LearnCeiling(w.now(), 2, Ceiling{})
	w.Expiry(w.now())
	w.hear(1, 4, 0)
	if off := w.Expiry(w.now()).Sub(w.truth()); off != 0 {
		t.Errorf("once frames are prompt, expiry is off by %v", off)
	}
	w.jumped = time.Hour
	w.hear(1, 4, time.Hour)
	if off := w.Expiry(w.now()).Sub(w.truth()); off != BelievedJump {
		t.Errorf("after a jump, expiry is off by %v", off)
	}
}

func TestExpiryFollowsOnlySmallJumpsOfMostClocks(t *testing.T) {
	const hour = time.Hour
	jump := func(w *watch, by time.Duration) { w.jumped = by; w.hear(1, 4, by) }
	for name, c := range map[string]struct {
		story func(*watch)
		off   time.Duration
	}{
		"a small jump": {func(w *watch) { jump(w, 800*time.Millisecond) }, 800 * time.Millisecond},
		"a large one":  {func(w *watch) { jump(w, hour) }, BelievedJump},
		"small ones add up to no more": {func(w *watch) {
			for by := range 10 {
				jump(w, time.Duration(by)*800*time.Millisecond)
				w.Expiry(w.now())
			}
		}, BelievedJump},
		"the clocks come back from behind": {func(w *watch) {
			jump(w, -hour)
			w.Expiry(w.now())
			jump(w, 0)
		}, 0},
		"a jump is crept up on": {func(w *watch) {
			w.elapsed += hour
			jump(w, hour)
		}, BelievedJump + 1800*time.Millisecond},
		"an operator trusts it": {func(w *watch) { jump(w, hour); _ = w.Trust(w.now()) }, hour},
		"a peer saw no such jump": {func(w *watch) {
			jump(w, hour)
			w.LearnCeiling(w.now(), 1, Ceiling{At: w.truth().Add(hour + BelievedJump)})
		}, hour},
		"most peers restart": {func(w *watch) {
			jump(w, hour)
			for peer := range NodeID(4) {
				w.LearnCeiling(w.now(), peer+1, Ceiling{})
			}
		}, BelievedJump},
	} {
		w := &watch{}
		w.SetCell(5)
		w.hear(1, 4, 0)
		w.LearnCeiling(w.now(), 1, Ceiling{})
		w.LearnCeiling(w.now(), 2, Ceiling{})
		w.Expiry(w.now())
		c.story(w)
		if off := w.Expiry(w.now()).Sub(w.truth()); off != c.off {
			t.Errorf("%s: keys expire %v early, not %v", name, off, c.off)
		}
	}
}

// startCell has most of a cell of five start together, and hear each other.
func (w *watch) startCell() {
	w.SetCell(5)
	w.hear(1, 4, 0)
	w.LearnCeiling(w.now(), 1, Ceiling{})
	w.LearnCeiling(w.now(), 2, Ceiling{})
	w.Expiry(w.now())
}

func TestOneClockThatWasFastAtAStartVouchesForNoJump(t *testing.T) {
	for name, c := range map[string]struct{ atStart, atJump, after, jump time.Duration }{
		"it is mended":                  {2 * time.Hour, 0, time.Second, time.Hour},
		"it stays wrong":                {2 * time.Hour, 2 * time.Hour, time.Second, time.Hour},
		"a small error is mended":       {8 * time.Second, 0, time.Second, 5 * time.Second},
		"a small error stays for long":  {8 * time.Second, 8 * time.Second, holdover + time.Second, 5 * time.Second},
		"a small error, and a big jump": {8 * time.Second, 8 * time.Second, time.Second, time.Hour},
	} {
		w := &watch{jumped: c.atStart}
		w.startCell()
		w.jumped = c.atJump
		w.run(c.after, func() { w.hear(1, 4, 0); w.Expiry(w.now()) })
		w.hear(1, 4, c.jump)
		if off := w.Expiry(w.now()).Sub(w.truth()); off != BelievedJump {
			t.Errorf("%s: keys expire %v early", name, off)
		}
	}
}

func TestOneClockThatIsLeftAheadAfterAJumpCountsForNothing(t *testing.T) {
	for name, c := range map[string]struct {
		onNode       bool
		jump, length time.Duration
	}{
		"a node":                     {true, time.Hour, 4 * time.Second},
		"a node, by little":          {true, 3 * time.Second, 4 * time.Second},
		"a gateway":                  {false, time.Hour, 4 * time.Second},
		"a gateway, by little":       {false, 3 * time.Second, 4 * time.Second},
		"a gateway, after long":      {false, time.Hour, 2 * holdover},
		"a gateway, for a short way": {false, 800 * time.Millisecond, time.Minute},
	} {
		w := &watch{}
		if c.onNode {
			w.startCell()
		}
		w.run(time.Second, func() { w.hear(1, 4, 0) })
		w.jumped = c.jump
		w.run(c.length, func() { w.hear(1, 4, c.jump) })
		w.run(time.Second, func() { w.hear(1, 4, 0) })
		if off := w.forLifetimes().Sub(w.truth()); off.Abs() > clockSlack {
			t.Errorf("%s: the agreed time is off by %v", name, off)
		}
	}
}

func TestOpenBugOneClockThatIsLeftAheadAfterASmallJumpIsHeld(t *testing.T) {
	for name, c := range map[string]struct {
		onNode, startsDuringIt bool
		jump, length           time.Duration
	}{
		"a node":                          {true, false, 800 * time.Millisecond, 4 * time.Second},
		"a gateway that starts during it": {false, true, 8 * time.Second, 4 * time.Second},
		"a gateway, after long":           {false, false, 8 * time.Second, 2 * holdover},
	} {
		t.Run(name, func(t *testing.T) {
			w := &watch{}
			if c.onNode {
				w.startCell()
			}
			if !c.startsDuringIt {
				w.run(time.Second, func() { w.hear(1, 4, 0) })
			}
			w.jumped = c.jump
			w.run(c.length, func() { w.hear(1, 4, c.jump) })
			w.run(time.Minute, func() { w.hear(1, 4, 0) })
			if off := w.forLifetimes().Sub(w.truth()); off > clockSlack {
				t.Skipf("expected to fail: a minute after the mending its time is %v ahead (journal/bugs/one-clock-left-ahead.md)", off)
			}
			t.Error("the bug no longer shows: make this an ordinary test")
		})
	}
}

// forLifetimes returns the time at which a gateway starts them, or that a node trusts and expires keys by.
func (w *watch) forLifetimes() Millis {
	if w.cell > 0 {
		return w.Reached(w.now())
	}
	return w.Time(w.now())
}

func TestLateFramesDelayNoDeadlineAfterAJump(t *testing.T) {
	w := &watch{}
	w.startCell()
	w.jumped = time.Hour
	w.run(time.Minute, func() { w.hear(1, 4, time.Hour) })
	w.run(time.Minute, func() { w.hear(1, 4, time.Hour-2*time.Second) })
	if off := w.Time(w.now()).Sub(w.truth()) - time.Hour; off != 0 {
		t.Errorf("the agreed time is off by %v", off)
	}
}

func TestLateFramesDragNoTimeBackOnceAJumpIsBelieved(t *testing.T) {
	for _, onNode := range []bool{false, true} {
		w := &watch{}
		if onNode {
			w.startCell()
		}
		w.run(time.Second, func() { w.hear(1, 4, 0) })
		w.jumped = time.Hour
		w.run(holdover+2*time.Second, func() { w.hear(1, 4, time.Hour) })
		if onNode {
			_ = w.Trust(w.now())
			w.Time(w.now())
		}
		w.run(time.Minute, func() { w.hear(1, 4, time.Hour-2*time.Second) })
		if off := w.forLifetimes().Sub(w.truth()) - time.Hour; off.Abs() > clockSlack {
			t.Errorf("on a node: %t: the agreed time is off by %v", onNode, off)
		}
	}
}

func TestOnlyAnOperatorLowersTheCeiling(t *testing.T) {
	var planner, peer watch
	for _, w := range []*watch{&planner, &peer} {
		w.startCell()
		w.jumped = -time.Hour
		w.hear(1, 4, -time.Hour)
		w.Expiry(w.now())
		if earliest, latest := w.Unstepped(w.now()); earliest != w.truth() || latest != earliest.Add(BelievedJump) || w.Held() != time.Hour {
			t.Fatalf("after a step back at %d, the time is from %d to %d, and held by %v", w.truth(), earliest, latest, w.Held())
		}
	}
	if planner.Trust(planner.now()) == nil {
		t.Fatal("the clocks were trusted an hour short of the shards' time")
	}
	newcomer := watch{jumped: -time.Hour}
	newcomer.SetCell(5)
	newcomer.hear(1, 4, -time.Hour)
	newcomer.LearnCeiling(newcomer.now(), 1, peer.Ceiling(peer.now()))
	if newcomer.Trust(newcomer.now()) == nil {
		t.Error("a machine that joined after the step trusted them")
	}
	for _, w := range []*watch{&planner, &peer} {
		w.elapsed += time.Hour
		w.hear(1, 4, -time.Hour)
	}
	if err := planner.Trust(planner.now()); err != nil {
		t.Fatal(err)
	}
	planner.LearnCeiling(planner.now(), 1, peer.Ceiling(peer.now()))
	peer.LearnCeiling(peer.now(), 1, planner.Ceiling(planner.now()))
	for _, w := range []*watch{&planner, &peer} {
		w.Expiry(w.now())
		if _, latest := w.Unstepped(w.now()); latest != 0 || w.Held() != 0 {
			t.Errorf("once the clocks are trusted, lifetimes start at %d, and are held by %v", latest, w.Held())
		}
	}
}

func TestOnlyATimeThatMostClocksStillShowIsTrusted(t *testing.T) {
	w := &watch{}
	w.startCell()
	w.jumped = time.Hour
	w.run(4*time.Second, func() { w.hear(1, 4, time.Hour) })
	w.jumped = 0
	w.run(time.Minute, func() { w.hear(1, 1, 0); w.hear(2, 2, time.Hour) })
	if w.Trust(w.now()) == nil {
		t.Error("one clock of five was trusted")
	}
	w.hear(1, 3, time.Hour)
	if err := w.Trust(w.now()); err != nil {
		t.Errorf("three clocks of five: %v", err)
	}
}

func TestAGatewayHoldsNoJumpThatItsClockJoinedLate(t *testing.T) {
	const jump = 8 * time.Second
	w := &watch{}
	w.run(time.Second, func() { w.hear(1, 4, 0) })
	w.run(2*time.Second, func() { w.hear(1, 4, jump) })
	w.jumped = jump
	w.run(2*time.Second, func() { w.hear(1, 4, jump) })
	w.run(time.Second, func() { w.hear(1, 4, 0) })
	if off := w.Time(w.now()).Sub(w.truth()); off != 0 {
		t.Errorf("the agreed time is off by %v", off)
	}
}

func TestAGatewayWhoseClockIsAheadAllAlongHoldsNoJump(t *testing.T) {
	w := &watch{jumped: time.Hour}
	w.run(time.Second, func() { w.hear(1, 4, 0) })
	w.run(4*time.Second, func() { w.hear(1, 4, 8*time.Second) })
	w.run(time.Second, func() { w.hear(1, 4, 0) })
	if off := w.Time(w.now()).Sub(w.truth()); off != 0 {
		t.Errorf("the agreed time is off by %v", off)
	}
}
