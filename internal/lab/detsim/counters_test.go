package detsim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// lastsItsTime wants new lifetimes to end neither early nor late, by more than some slack.
func (s *stage) lastsItsTime(t *testing.T, slack time.Duration, pass func(time.Duration)) {
	t.Helper()
	const lifetime = 10 * time.Second
	began := s.now
	locks := s.startSessions(t, lifetime)
	took := s.now - began
	pass(lifetime - slack - 2*took)
	locks.want(true, "before its end")
	pass(began + took + lifetime + slack - s.now)
	locks.want(false, "after its end")
}

func (w *world) wantDates(t *testing.T, ahead time.Duration) {
	t.Helper()
	leads := map[cluster.Millis]bool{}
	for _, m := range w.running() {
		leads[insist[*wire.Pong](w, m, &wire.Ping{AskTime: true}).Clock.Lead] = true
		if off := insist[*wire.Inspection](w, m, &wire.Inspect{}).Time.Sub(epoch.Add(w.now + ahead)); off.Abs() > 2*maxSkew {
			t.Errorf("the date of %s is off by %v", m.name, off)
		}
	}
	if len(leads) > 1 {
		t.Fatalf("the nodes would give back different dates: their leads are %v", slices.Sorted(maps.Keys(leads)))
	}
}

func TestNoClockOfOneMachineMovesTheTime(t *testing.T) {
	const year, step = 365 * 24 * time.Hour, 20 * time.Millisecond
	for name, c := range map[string]struct {
		once, eachStep func(*machine)
	}{
		"its counter leaps":           {once: func(m *machine) { m.leap(2*time.Hour, true); m.jump = 2 * time.Hour }},
		"its counter goes back":       {once: func(m *machine) { m.leap(-2*time.Hour, false) }},
		"it overrates a suspend":      {once: func(m *machine) { m.leap(2*time.Hour, false); m.jump = 2 * time.Hour }},
		"its wall clock is in 2250":   {once: func(m *machine) { m.jump = 220 * year }},
		"its counter runs twice over": {eachStep: func(m *machine) { m.leap(step, true); m.jump += step }},
		"its counter runs at half":    {eachStep: func(m *machine) { m.leap(-step/2, false); m.jump -= step / 2 }},
	} {
		t.Run(name, func(t *testing.T) {
			inIdleFleet(t, 8, func(w *world) {
				s := &stage{world: w, near: w.gateways[0]}
				carts, m := s.startSessions(t, 90*time.Second), w.leader(0)
				pass := w.pass
				if c.once != nil {
					c.once(m)
				} else {
					pass = func(d time.Duration) {
						for end := w.now + d; w.now < end; w.pass(step) {
							c.eachStep(m)
						}
					}
				}
				s.lastsItsTime(t, 500*time.Millisecond, pass)
				pass(70 * time.Second)
				carts.want(true, "ten seconds before its end")
				s.lastsItsTime(t, 500*time.Millisecond, pass)
				w.pass(5 * time.Second)
				w.wantDates(t, 0)
			})
		})
	}
}

func TestMostCountersThatLeapAreOutvotedByTwoThatRanThrough(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		carts := (&stage{world: w, near: w.gateways[0]}).startSessions(t, time.Hour)
		for _, m := range w.running()[:len(w.running())/2] {
			m.leap(2*time.Hour, true)
		}
		w.pass(10 * time.Second)
		carts.want(true, "after the leap")
		w.wantDates(t, 0)
	})
}

// The dates follow the wall clocks, and the lifetimes do not.
func TestNoJumpOfAllWallClocksChangesALifetime(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		s := &stage{world: w, near: w.gateways[0]}
		carts := s.startSessions(t, time.Hour)
		for _, jump := range []time.Duration{2 * time.Hour, 0, -time.Minute, 3 * time.Second, 0} {
			s.lastsItsTime(t, 300*time.Millisecond, func(d time.Duration) { w.setEveryClock(jump); w.pass(d) })
			w.wantDates(t, jump)
		}
		carts.want(true, "after all the jumps")
	})
}

func TestDowntimeCountsWhereItIsKnown(t *testing.T) {
	for name, c := range map[string]struct {
		reboot, synchronized bool
		// ahead is how wrong the wall clocks are at the start.
		ahead   time.Duration
		counted bool
	}{
		"by the uptime":                    {counted: true},
		"by the uptime, on fast clocks":    {ahead: 2 * time.Hour, counted: true},
		"by kernels that are synchronized": {reboot: true, synchronized: true, counted: true},
		"by nothing":                       {reboot: true},
		"by nothing, on fast clocks":       {reboot: true, ahead: 2 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			inIdleFleet(t, 8, func(w *world) {
				s := &stage{world: w, near: w.gateways[0]}
				w.pass(10 * time.Second)
				locks, carts, all := s.startSessions(t, 2*time.Minute), s.startSessions(t, time.Hour), w.running()
				for _, m := range all {
					if m.unsynchronized = !c.synchronized; c.reboot {
						w.crash(m)
					} else {
						w.kill(m)
					}
				}
				w.setAllClocks(c.ahead)
				w.pass(5 * time.Minute)
				for _, m := range all {
					w.boot(m)
				}
				w.pass(10 * time.Second)
				locks.want(!c.counted, "after the start")
				w.wantDates(t, c.ahead)
				s.lastsItsTime(t, 300*time.Millisecond, func(d time.Duration) { w.setAllClocks(0); w.pass(d) })
				carts.want(true, "after the start")
				w.wantDates(t, 0)
			})
		})
	}
}

// A date that was stored comes back the same only while the lead stays as it is.
func TestCountersThatDriftAreSteeredToTheWallClocks(t *testing.T) {
	inIdleFleet(t, 1, func(w *world) {
		for _, m := range w.running() {
			m.skew = 0
		}
		w.pass(time.Minute)
		lead := func() (r *wire.Pong) { return insist[*wire.Pong](w, w.running()[0], &wire.Ping{AskTime: true}) }
		before := lead().Clock.Lead
		for range 20 * 60 { // at 200 ppm
			for _, m := range w.running() {
				m.leap(200*time.Microsecond, false)
			}
			w.pass(time.Second)
		}
		if r := lead().Clock; r.Lead != before || (r.Time+r.Lead).Sub(r.Wall).Abs() > 20*time.Millisecond {
			t.Errorf("the lead was %d, and the clock now reads %+v", before, r)
		}
	})
}

// The new machines hear each other long before they hear the others.
func TestNewMachinesFoundNoTimeOfTheirOwn(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		s := &stage{world: w, near: w.gateways[0]}
		carts, old := s.startSessions(t, time.Hour), len(w.machines)
		isOld := func(h *host) bool { return slices.Contains(w.machines[:old], s.machineAt(h)) }
		slow := &snare{}
		slow.match = func(from, to *host, f *wire.Frame) bool {
			isAnswer := func(c wire.Control) bool { pong, ok := c.(*wire.Pong); return ok && pong.Clock != nil }
			return isOld(from) && !isOld(to) && slices.ContainsFunc(f.Control, isAnswer)
		}
		w.network.snares = append(w.network.snares, slow)
		w.setup.copyTime = time.Hour
		for i := range old + 1 {
			w.addMachine(anySpot(i))
			w.machines[old+i].jump = 2 * time.Hour
		}
		w.pass(time.Second)
		w.network.snares = nil
		w.pass(10 * time.Second)
		carts.want(true, "once they have joined")
	})
}

func TestNoReadShowsAKeyThatExpiredWhileItsVotersWerePaused(t *testing.T) {
	inIdleFleet(t, 1, func(w *world) {
		s := (&stage{world: w, near: w.gateways[0]}).startSessions(t, 2*time.Second)
		var resumes []func()
		for _, m := range w.voters(0) {
			resumes = append(resumes, m.process.pause(false))
		}
		w.pass(4 * time.Second)
		get := w.submit(s.near, s.keys[0], s.keys[0].read(), func() {})
		w.pass(10 * time.Millisecond)
		for _, resume := range resumes {
			resume()
		}
		if s.finish(get); get.err != nil || get.reply != null {
			t.Errorf("two seconds after its end: %v", get)
		}
	})
}

// The leader asks for the time as it wakes, and the answers wait out its next suspend.
func TestTwoSuspendsInARowShortenNoLifetime(t *testing.T) {
	for _, awake := range []time.Duration{0, 10 * time.Microsecond} {
		t.Run(awake.String(), func(t *testing.T) {
			inIdleFleet(t, 1, func(w *world) {
				m := w.leader(0)
				for _, then := range []time.Duration{awake, 0} {
					resume := m.process.pause(true)
					w.pass(3 * time.Second)
					if resume(); then > 0 {
						w.pass(then)
					}
				}
				r := insist[*wire.Pong](w, m, &wire.Ping{AskTime: true}).Clock
				if behind := epoch.Add(w.now).Sub(r.Time); r.Sure && behind > time.Second {
					t.Errorf("it is sure of a time that is %v behind", behind)
				}
			})
		})
	}
}
