package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/node"
)

// Every machine is stopped gracefully at once, and some stay away. Each shard that has a majority back must serve, as after a crash.
func TestAnOrderlyStopOutlastsWhatACrashDoes(t *testing.T) {
	for name, away := range map[string]func(all []*machine, m *machine) bool{
		"a zone":              func(_ []*machine, m *machine) bool { return m.facts.Zone == "z0" },
		"all on-demand":       func(_ []*machine, m *machine) bool { return m.facts.OnDemand },
		"a pool and one more": func(all []*machine, m *machine) bool { return m.facts.Pool == "p0" || m == all[len(all)-1] },
	} {
		for _, c := range []struct {
			spot, onDemand int
			reboot         bool
		}{{6, 0, false}, {6, 1, false}, {6, 2, false}, {6, 3, true}, {18, 3, true}} {
			for seed := range seeds(2) {
				t.Run(fmt.Sprint(name, "/", c, "/", seed), func(t *testing.T) {
					t.Parallel()
					inFleet(t, seed, c.spot, 1, 24, func(w *world) {
						w.setup.onDemand, w.setup.copyTime = c.onDemand, 50*time.Millisecond
						w.foundAndSettle()
						all := w.running()
						for _, m := range all {
							w.stop(m, c.reboot, func() {})
						}
						w.pass(2 * time.Second)
						for _, m := range w.machinesWhere(func(m *machine) bool { return !away(all, m) }) {
							w.boot(m)
						}
						w.pass(10 * time.Second)
						for _, shard := range w.shards() {
							if back := w.voters(shard); len(back) >= 3 && !slices.Contains(back, w.leader(shard)) {
								t.Errorf("shard %d stays down, though %v are back", shard, back)
							}
						}
					})
				})
			}
		}
	}
}

// A stop's image is started on another machine, and then in place. Each hears three of the five witnesses, and the one between them forgets the first.
func TestAStopIsNotResumedBothInPlaceAndElsewhere(t *testing.T) {
	inFleet(t, 1, 6, 1, 1, func(w *world) {
		w.setup.onDemand = 0
		w.foundAndSettle()
		s, m := &stage{world: w}, w.voters(0)[0]
		witnesses := w.machinesWhere(func(other *machine) bool { return other != m })
		w.startTraffic()
		s.rest()
		s.stopNow(m, false)
		stopped, memory, forgetful, resumed := m.image, m.marks, snapshot(witnesses[2:3]), 0
		w.ensnare(func(_, _ *host, f *wire.Frame) bool { return len(f.Shard) > 0 }) // or a leader would admit it
		for i, unheard := range [][]*machine{witnesses[3:], witnesses[:2]} {
			mend := s.sever(hostsOf(unheard)...)
			m.image, m.marks = stopped.clone(), []markStore{{}, memory}[i]
			if w.boot(m); w.await(3*time.Second, func() bool { return s.admitted(m) }) {
				resumed++
			}
			w.crash(m)
			mend()
			s.swapDisks(forgetful)
		}
		if resumed != 1 {
			t.Errorf("%d starts have resumed", resumed)
		}
	})
}

func TestAnOrderlyRebootDoesNotWaitForThoseThatDiedBefore(t *testing.T) {
	inFleet(t, 1, 12, 1, 1, func(w *world) {
		w.setup.onDemand = 0
		w.foundAndSettle()
		for _, m := range w.machinesWhere(func(m *machine) bool { return len(m.replicas) == 0 }) {
			w.vanish(m)
		}
		w.pass(10 * time.Second)
		left := w.running()
		for _, m := range left {
			w.stop(m, true, func() {})
		}
		w.pass(2 * time.Second)
		for _, m := range left {
			w.boot(m)
		}
		if w.pass(10 * time.Second); w.leader(0) == nil {
			t.Error("the shard stays down")
		}
	})
}

// signal is SIGUSR1: the node tells its cell, and stops a moment later.
func (w *world) signal(m *machine, reboot bool) {
	m.process.post(func() { m.node.Notify(node.Notice{AtRisk: true, Stopping: true}) })
	w.after(250*time.Millisecond, func() { w.stop(m, reboot, func() {}) })
}

// Nine machines get SIGUSR1 one after another, and all but a zone return with no reboot.
func TestAStopInTurnOutlastsAZone(t *testing.T) {
	for _, zone := range []cluster.ZoneID{"z0", "z1", "z2"} {
		inFleet(t, 1, 9, 1, 16, func(w *world) {
			w.setup.onDemand, w.setup.pools = 0, 9
			w.foundAndSettle()
			for _, m := range w.running() {
				w.signal(m, false)
				w.pass(time.Second)
			}
			w.pass(3 * time.Second)
			for _, m := range w.machinesWhere(func(m *machine) bool { return m.facts.Zone != zone }) {
				w.boot(m)
			}
			w.mustAllLead("a shard stays down")
		})
	}
}

// SIGUSR1 promises that a reboot is no power loss. So of five it needs four back in any case, where a crash needs three, or five after a reboot.
func TestTermFourOfFiveReturnFromSIGUSR1(t *testing.T) {
	for _, c := range []struct {
		back   int
		reboot bool
	}{{4, true}, {4, false}, {3, false}} {
		inFleet(t, 1, 5, 1, 1, func(w *world) {
			w.setup.onDemand = 0
			w.foundAndSettle()
			all := w.running()
			for _, m := range all {
				w.signal(m, c.reboot)
			}
			w.pass(3 * time.Second)
			for _, m := range all[:c.back] {
				w.boot(m)
			}
			w.pass(10 * time.Second)
			if serves := w.leader(0) != nil; serves != (c.back == 4) {
				t.Errorf("%+v: the shard serves: %t", c, serves)
			}
		})
	}
}

// Five are shut down. Three restart without a reboot, as they may after a crash, and save a write. Then all reboot, and two of those three are
// reverted to the stop. With the other two they have the very disks that four of five have after a stop and a reboot, so those must wait.
func TestTermFourOfFiveCannotTellARebootFromTwoRevertedDisks(t *testing.T) {
	inFleet(t, 1, 5, 1, 1, func(w *world) {
		w.setup.onDemand, w.promisesOnly = 0, true
		w.foundAndSettle()
		w.startTraffic()
		s, all := afterReplacing(w, 0), w.running()
		s.endTraffic()
		for _, m := range all {
			m.signalled = true
			w.doom(m, 30*time.Second)
			w.after(30*time.Second, func() { w.stop(m, false, func() { m.deadline = 0 }) })
		}
		w.pass(35 * time.Second)
		taken := snapshot(all[:2])
		for _, m := range all[:3] {
			w.boot(m)
		}
		w.pass(5 * time.Second)
		s.count(1)
		for _, m := range all {
			w.crash(m)
		}
		s.swapDisks(taken)
		s.cutPowerOf(all[3:])
		if s.tryCount(2) == nil {
			t.Error("four of five serve")
		}
	})
}

// The machines without a replica die just before one of a shard's last three voters is told to stop.
func TestAStopNamesNoWitnessThatHasJustDied(t *testing.T) {
	inFleet(t, 1, 11, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.profile = 0, scripted
		w.foundAndSettle()
		w.startTraffic()
		w.tell(func(s *stage) {
			s.leaveThree()
			m := s.followers[0]
			for _, other := range s.machinesWhere(func(other *machine) bool { return len(other.replicas) == 0 }) {
				s.crash(other)
			}
			s.signal(m, false)
			s.pass(time.Second)
			s.boot(m)
			s.pass(5 * time.Second)
			s.mustWrite("a shard with three voters stayed down after a restart", hold)
		})
	})
}

// The same, but they die while the voter is stopped. If it resumed without them, its disk could be reverted to the stop, and resume again with them.
func TestTermARestartWaitsIfMostOfItsWitnessesDieMeanwhile(t *testing.T) {
	inFleet(t, 1, 11, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.profile = 0, scripted
		w.foundAndSettle()
		w.startTraffic()
		w.tell(func(s *stage) {
			s.leaveThree()
			m := s.followers[0]
			s.stopNow(m, false)
			witnesses := s.machinesWhere(func(other *machine) bool { return len(other.replicas) == 0 })
			for _, other := range witnesses {
				s.crash(other)
			}
			s.boot(m)
			if s.await(20*time.Second, func() bool { return s.admitted(m) }) {
				t.Error("it has resumed on too few grants")
			}
			for _, other := range witnesses {
				s.boot(other)
			}
			s.pass(5 * time.Second)
			s.mustWrite("a shard stayed down though the witnesses are back", hold)
		})
	})
}
