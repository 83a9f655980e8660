package cluster

import "testing"

// The cell has started again from the time of its first stop. Two machines that ran a minute longer then start, with no time daemon.
func TestTheLastMachinesToStartDoNotMoveTheTimeOn(t *testing.T) {
	const first, last Millis = 1_000_000, 1_060_000
	now := Now{Mono: 1, Wall: 5_000_000}
	hear := func(c *Clock, peers Reading) {
		c.Reckon(now, []Answer{{Reading: peers, From: 1, Asked: 1, Heard: 1}, {Reading: peers, From: 2, Asked: 1, Heard: 1}}, 9, 9, false)
	}
	start := func(logged Millis) *Clock {
		c := NewClock(now)
		c.Resume(logged, &Anchor{}, Kernel{})
		hear(&c, Reading{Time: first, Count: first, Sure: true})
		return &c
	}
	early := start(first)
	if hear(early, start(last).Reading()); early.Time() > first+clockSlack {
		t.Errorf("lifetimes that have begun meanwhile lose %d ms", early.Time()-first)
	}
	late, peers := start(last), []Answer{{Reading: start(last).Reading(), Asked: 1, Heard: 1}}
	for range 7 {
		peers = append(peers, Answer{Reading: early.Reading(), Asked: 1, Heard: 1})
	}
	if late.Reckon(now, peers, 9, 9, false); late.Time() > first+clockSlack {
		t.Errorf("the two stay %d ms ahead", late.Time()-first)
	}
}

func TestOfTwoHalvesTheLaterGoesBack(t *testing.T) {
	for ahead, want := range map[Millis]Millis{500: 0, -500: -500} {
		w := newWatch()
		same := Answer{Reading: w.Reading(), Asked: w.now.Mono, Heard: w.now.Mono}
		other := same
		other.Move(ahead)
		if w.Reckon(w.now, []Answer{same, same, other, other, other}, 6, 6, false); w.Time()-trueTime != want {
			t.Errorf("beside a half that is %d ms ahead, the time has moved by %d", ahead, w.Time()-trueTime)
		}
	}
}
