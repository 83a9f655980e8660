package detsim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// watchDates makes each frame between nodes late by up to some time. It fails the run if a node
// that is sure of the time is wrong about it, or has a lead, which would move every stored date.
func (w *world) watchDates(seed uint64, lateBy time.Duration) {
	const rounding = 2 * time.Millisecond
	random := rand.New(rand.NewPCG(seed, 1))
	late := &snare{}
	late.match = func(from, to *host, f *wire.Frame) bool {
		if w.machineAt(from) == nil || w.machineAt(to) == nil {
			return false
		}
		if off := f.Wall.Sub(epoch.Add(w.now)); f.Wall != 0 && !f.Unsure && off.Abs() > rounding {
			fail("a node is sure of a wrong time", "%s is off by %v at %v", from.name, off, w.now)
		}
		for _, c := range f.Control {
			if ping, ok := c.(*wire.Ping); ok && ping.Lead != 0 {
				fail("the date has moved", "%s has a lead of %d at %v", from.name, ping.Lead, w.now)
			}
		}
		place := len(late.held)
		w.after(time.Duration(random.Int64N(int64(lateBy))), func() { late.held[place]() })
		return true
	}
	w.network.snares = append(w.network.snares, late)
}

// Busy processors delay the answers by which nodes set their clocks.
func TestLateFramesMoveNoDateWhileClocksAreRight(t *testing.T) {
	for seed := range uint64(12) {
		lateBy := []time.Duration{20 * time.Millisecond, 120 * time.Millisecond, 400 * time.Millisecond}[seed%3]
		t.Run(fmt.Sprint(seed, " ", lateBy), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 6*(1+int(seed%2)), 1+int(seed%2), 4, func(w *world) {
				w.setup.exactClocks = true
				w.watchDates(seed, lateBy)
				w.foundAndSettle()

				w.addThrough(w.running()[0], 3, anySpot)
				w.pass(5 * time.Second)

				all := w.running()
				for _, some := range [][]*machine{all[:2], all} {
					for _, m := range some {
						w.crash(m)
					}
					w.pass(3 * time.Second)
					for _, m := range some {
						w.boot(m)
					}
					w.pass(5 * time.Second)

					var resumes []func()
					for _, m := range some {
						resumes = append(resumes, m.process.pause(false))
					}
					w.pass(2 * time.Second)
					for _, resume := range resumes {
						resume()
					}
					w.pass(5 * time.Second)
				}
				w.wantDates(t, 0)
			})
		})
	}
}

// forbidLeaps fails the run if a node that is sure of the time moves it on, which would end the lifetimes that it has begun.
func (w *world) forbidLeaps() {
	trailed := map[*process]time.Duration{}
	w.ensnare(func(from, _ *host, f *wire.Frame) bool {
		if w.machineAt(from) == nil || f.Wall == 0 || f.Unsure {
			return false
		}
		trails := epoch.Add(w.now).Sub(f.Wall)
		if before, sure := trailed[from.process]; sure && before-trails > 2*maxSkew {
			fail("a node's time leaps", "%s gains %v", from.name, before-trails)
		}
		trailed[from.process] = trails
		return false
	})
}

// No machine has a time daemon. Some stop a minute before the others, and start before them.
func (s *stage) rebootFirstThoseThatStoppedFirst(t *testing.T, first []*machine) {
	all := s.running()
	for _, m := range all {
		m.unsynchronized = true
	}
	for _, m := range first {
		s.crash(m)
	}
	s.pass(time.Minute)
	for _, m := range s.running() {
		s.crash(m)
	}

	s.pass(time.Second)
	s.forbidLeaps()
	for _, some := range [][]*machine{first, all} {
		for _, m := range some {
			if !m.up() {
				s.boot(m)
			}
		}
		s.pass(20 * time.Second)
	}
	s.lastsItsTime(t, 300*time.Millisecond, s.pass)
}

func TestMachinesThatStartLastEndNoLifetimeEarly(t *testing.T) {
	t.Run("most of the cell", func(t *testing.T) {
		t.Parallel()
		inFleet(t, 1, 12, 1, 8, func(w *world) {
			w.setup.profile = scripted
			w.foundAndSettle()
			w.startTraffic()
			s := &stage{world: w, near: w.gateways[0]}
			s.rebootFirstThoseThatStoppedFirst(t, w.running()[:4])
		})
	})
	t.Run("another cell", func(t *testing.T) {
		inGrowingFleet(t, 0, scripted, func(s *stage) {
			s.addCell(0)
			s.await(time.Minute, s.straddling)
			s.awaitHomes()
			s.rebootFirstThoseThatStoppedFirst(t, s.inCell(0))
		})
	})
	t.Run("another cell, but for one machine", func(t *testing.T) {
		inGrowingFleet(t, 0, scripted, func(s *stage) {
			s.addCell(0)
			s.await(time.Minute, s.straddling)
			s.awaitHomes()
			s.rebootFirstThoseThatStoppedFirst(t, append(s.inCell(0), s.inCell(1)[0]))
		})
	})
}

// Half of a cell is drained and switched off. The rest reboots before the planner has given those up.
func TestARebootWithNoTimeDaemonDoesNotWaitForDrainedMachines(t *testing.T) {
	inFleet(t, 1, 16, 1, 4, func(w *world) {
		w.setup.profile, w.setup.onDemand, w.setup.pools, w.setup.copyTime = scripted, 0, 8, 100*time.Millisecond
		w.foundAndSettle()
		w.startTraffic()
		s := &stage{world: w, near: w.gateways[0]}
		s.endTraffic()
		s.count(1)
		drained, staying := w.running()[:8], w.running()[8:]
		for _, m := range drained {
			w.operator.send(m, &wire.Drain{})
		}
		holds := func(m *machine) bool { return len(m.replicas) > 0 }
		if !w.await(time.Minute, func() bool { return !slices.ContainsFunc(drained, holds) }) {
			t.Fatal("the drain does not end")
		}
		for _, m := range drained {
			w.crash(m)
		}
		w.pass(10 * time.Second)
		for _, m := range staying {
			m.unsynchronized = true
			w.crash(m)
		}
		w.pass(2 * time.Second)
		for _, m := range staying {
			w.boot(m)
		}
		w.pass(10 * time.Second)
		for _, m := range staying {
			if trouble := m.node.Stats().Trouble; trouble != nil {
				t.Fatalf("%s: %v", m.name, trouble)
			}
		}
		s.count(2)
	})
}

// Each node measures a step against its own time, so the leads that they first take differ.
func TestACellAgreesOnItsLeadAfterAStep(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 6, 1, 1, func(w *world) {
				w.setup.clients, w.setup.keys = 0, 0
				w.foundAndSettle()
				for _, step := range []time.Duration{3 * time.Second, 60 * time.Millisecond, -time.Minute, -110 * time.Millisecond, 0} {
					w.setEveryClock(step)
					w.pass(30 * time.Second)
					w.wantDates(t, step)
				}
			})
		})
	}
}
