package cluster

import "testing"

// The cell has started again from the time of its first stop. Two machines that ran a minute longer then start, with no time daemon.
func TestOpenBugTheLastMachinesToStartMoveTheTimeOn(t *testing.T) {
	const first, last Millis = 1_000_000, 1_060_000
	now := Now{Mono: 1, Wall: 5_000_000}
	hear := func(c *Clock, peers Reading) {
		c.Reckon(now, []Answer{{Reading: peers, From: 1, Asked: 1, Heard: 1}, {Reading: peers, From: 2, Asked: 1, Heard: 1}}, 9, false)
	}
	start := func(logged Millis) *Clock {
		c := NewClock(now)
		c.Resume(logged, &Anchor{}, Kernel{})
		hear(&c, Reading{Time: first, Count: first, Sure: true})
		return &c
	}
	early := start(first)
	if hear(early, start(last).Reading()); early.Time() >= last {
		t.Skip("expected to fail: lifetimes that have begun meanwhile lose a minute (journal/bugs/lifetimes-end-early.md)")
	}
	t.Error("the bug no longer shows: make this a plain test")
}
