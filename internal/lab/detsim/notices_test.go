package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/node"
)

// outlastNotice takes some voters at the end of a notice. The shard must have parked on the others, and not long before.
func outlastNotice(t *testing.T, w *world, doomed []*machine) {
	t.Helper()
	const notice = 20 * time.Second
	if !w.await(10*time.Second, func() bool { return w.leader(0) != nil }) {
		t.Fatal("the shard has no leader before the notice")
	}
	for _, m := range doomed {
		w.doom(m, notice)
	}
	if w.pass(notice - 4*time.Second); w.ledger(0).newest().Parked() {
		t.Error("the shard has parked early")
	}
	w.pass(3 * time.Second)
	before := w.ledger(0).newest()
	for _, m := range doomed {
		w.destroy(m)
	}
	if w.pass(10 * time.Second); !before.Parked() || w.leader(0) == nil {
		t.Errorf("a second before the deadline the shard was %s, and it has a leader: %t", configText(before), w.leader(0) != nil)
	}
}

// Nodes that have heard no majority of their cell count on from their last write.
func TestANoticeIsHeededAfterARestartAmongAMinority(t *testing.T) {
	inFleet(t, 1, 7, 1, 1, func(w *world) {
		w.foundAndSettle()
		voters := w.voters(0)
		for _, m := range w.running() {
			w.kill(m)
		}
		w.pass(time.Minute)
		for _, m := range voters {
			w.boot(m)
		}
		w.pass(5 * time.Second)
		outlastNotice(t, w, voters[:3])
	})
}

// Where a bare majority answers, one slow clock keeps back the time of a node that has just started.
func TestANoticeIsHeededBesideAClockThatIsBehind(t *testing.T) {
	for i := range 9 {
		slow, doomed := i/3, i%3
		t.Run(fmt.Sprint("slow ", slow, ", doomed ", doomed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, 5, 1, 1, func(w *world) {
				w.setup.onDemand, w.setup.pools = 0, 5
				w.foundAndSettle()
				voters := w.voters(0)
				left := voters[:3]
				restarted := slices.Delete(slices.Clone(left), doomed, doomed+1)
				for _, m := range restarted {
					w.kill(m)
				}
				w.pass(time.Second)
				w.destroy(voters[3])
				w.destroy(voters[4])
				left[slow].jump = -time.Hour
				w.pass(time.Minute)
				for _, m := range restarted {
					w.boot(m)
				}
				w.pass(5 * time.Second)
				outlastNotice(t, w, left[doomed:doomed+1])
			})
		})
	}
}

// The cloud names a time, which the driver turns into a span by the machine's own clock.
func TestADatedNoticeIsHeededOnAWrongClock(t *testing.T) {
	const notice = 30 * time.Second
	for _, off := range []time.Duration{-time.Hour, -6 * time.Second, 0, 10 * time.Second, 25 * time.Second} {
		t.Run(fmt.Sprint(off), func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, 5, 1, 1, func(w *world) {
				w.setup.onDemand, w.setup.pools = 0, 5
				w.foundAndSettle()
				w.setAllClocks(0)
				doomed := w.voters(0)[:3]
				at := doomed[0].process.clocks().Wall.Add(notice)
				doomed[0].jump = off
				for _, m := range doomed {
					m.process.post(func() { m.node.Notify(node.Notice{Doomed: true, Left: at.Sub(m.process.clocks().Wall), At: at}) })
				}
				if w.pass(notice - 4*time.Second); w.ledger(0).newest().Parked() {
					t.Error("the shard has parked early")
				}
				if w.pass(3 * time.Second); !w.ledger(0).newest().Parked() {
					t.Error("a second before the deadline the shard has not parked")
				}
				standsUntilWithdrawn(t, w)
			})
		})
	}
}

// Until it is taken for dead, a voter that has died looks fit to park on.
func TestAShardDoesNotParkOnAVoterThatHasJustFallenSilent(t *testing.T) {
	for _, before := range []time.Duration{time.Second, 300 * time.Millisecond, 100 * time.Millisecond, 10 * time.Millisecond} {
		for staying := 1; staying <= 2; staying++ {
			t.Run(fmt.Sprint(before, " with ", staying), func(t *testing.T) {
				t.Parallel()
				inFleet(t, 1, 7, 1, 1, func(w *world) {
					w.foundAndSettle()
					s, voters := &stage{world: w}, w.voters(0)
					s.holdCopies()
					for _, m := range voters[staying:] {
						s.announce(m, 8*time.Second)
					}
					w.pass(5*time.Second - before)
					w.destroy(voters[0])
					if w.pass(2500*time.Millisecond + before); staying == 1 {
						w.stopFaults()
					} else {
						for _, m := range voters[staying:] {
							w.destroy(m)
						}
					}
					if w.pass(15 * time.Second); w.leader(0) == nil {
						t.Errorf("the shard has no leader: %s", configText(w.ledger(0).newest()))
					}
				})
			})
		}
	}
}

// Three of five voters have a notice. Neither a jump of all clocks past its time, nor SIGTERM at that time, makes it a false alarm.
func TestANoticeThatStillStandsIsNotTakenForAFalseAlarm(t *testing.T) {
	const notice = 30 * time.Second
	for name, story := range map[string]func(w *world, notify func(final bool)){
		"the clocks jump during it": func(w *world, notify func(bool)) {
			notify(false)
			w.pass(2 * time.Second)
			w.setAllClocks(time.Minute)
			w.pass(notice - 3*time.Second)
		},
		"it comes while the clocks are ahead": func(w *world, notify func(bool)) {
			w.setAllClocks(time.Minute)
			w.pass(2 * time.Second)
			notify(false)
			w.pass(8 * time.Second)
			w.setAllClocks(0)
			w.pass(notice - 11*time.Second)
		},
		"SIGTERM comes at its deadline": func(w *world, notify func(bool)) {
			notify(false)
			w.pass(notice)
			notify(true)
			w.pass(notice - time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, 5, 1, 1, func(w *world) {
				w.setup.onDemand, w.setup.pools = 0, 5
				w.foundAndSettle()
				w.setAllClocks(0)
				doomed := w.voters(0)[:3]
				at := doomed[0].process.clocks().Wall.Add(notice)
				story(w, func(final bool) { notifyDated(doomed, at, final) })
				if !w.ledger(0).newest().Parked() {
					t.Error("a second before the machines go, the shard is not parked")
				}
			})
		})
	}
}

func TestAFalseAlarmThatCameOnSlowClocksEndsWhenItIsWithdrawn(t *testing.T) {
	inFleet(t, 1, 5, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.pools = 0, 5
		w.foundAndSettle()
		w.setAllClocks(0)
		doomed := w.voters(0)[:3]
		at := doomed[0].process.clocks().Wall.Add(30 * time.Second)
		for _, m := range doomed {
			m.jump = -time.Hour
		}
		notifyDated(doomed, at, false)
		w.pass(3 * time.Second)
		w.setAllClocks(0)
		if w.pass(30 * time.Second); !w.ledger(0).newest().Parked() {
			t.Error("the shard has not parked")
		}
		standsUntilWithdrawn(t, w)
	})
}

// standsUntilWithdrawn is for a shard that notices have parked.
func standsUntilWithdrawn(t *testing.T, w *world) {
	if w.await(node.LongestNotice+15*time.Second, func() bool { return !w.ledger(0).newest().Parked() }) {
		t.Error("a notice has ended by itself")
	}
	for _, m := range w.running() {
		m.process.post(func() { m.node.Notify(node.Notice{}) })
	}
	if w.pass(10 * time.Second); w.ledger(0).newest().Parked() {
		t.Error("the false alarm has not ended")
	}
}

// notifyDated turns the cloud's time into a span by each machine's own clock, as the driver does.
func notifyDated(machines []*machine, at cluster.Millis, final bool) {
	for _, m := range machines {
		m.process.post(func() {
			left := at.Sub(m.process.clocks().Wall)
			m.node.Notify(node.Notice{Doomed: true, Left: left, Behind: left > node.LongestNotice+time.Second, At: at, Final: final})
		})
	}
}
