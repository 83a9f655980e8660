package detsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// sessions are keys of one lifetime, all over a cell.
type sessions struct {
	*stage
	t    *testing.T
	keys []*key
}

func (s *stage) startSessions(t *testing.T, lifetime time.Duration) sessions {
	all := sessions{stage: s, t: t}
	for i := range 40 {
		k := &key{name: fmt.Sprint("session", lifetime, i), kind: session}
		k.shard = s.owners.ShardOf(cluster.Hash([]byte(k.name)))
		s.mustServe("a session", 2*hold, s.near, k, func() request {
			return request{verb: "SET", value: "v", expires: s.now + lifetime, lifetime: lifetime}
		})
		all.keys = append(all.keys, k)
	}
	return all
}

func (s sessions) want(live bool, when string) {
	s.t.Helper()
	for _, k := range s.keys {
		if op := s.call(s.near, k, k.read()); op.err != nil || (op.reply != null) != live {
			s.t.Fatalf("%s, live should be %v: %v", when, live, op)
		}
	}
}

func (w *world) setAllClocks(jump time.Duration) {
	for _, m := range w.machines {
		m.jump = jump
	}
}

// Every node's clock is two hours ahead, as with a bad time source.
func TestClocksThatJumpTogetherExpireNoKeyEarly(t *testing.T) {
	for name, meanwhile := range map[string]func(*stage){
		"for half a minute": func(s *stage) { s.pass(30 * time.Second) },
		"for ten minutes":   func(s *stage) { s.pass(10 * time.Minute) },
		"while every node restarts in turn": func(s *stage) {
			for _, m := range s.running() {
				s.kill(m)
				s.boot(m)
				s.pass(5 * time.Second)
			}
		},
		"while most nodes are paused, and miss that time": func(s *stage) {
			s.pauseAll(s.running()[2:], time.Minute)
			s.pass(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inIdleFleet(t, 8, func(w *world) {
				s := &stage{world: w, near: w.gateways[0]}
				carts, locks := s.startSessions(t, time.Hour), s.startSessions(t, 20*time.Second)
				w.setAllClocks(2 * time.Hour)
				w.pass(10 * time.Second)
				locks.want(true, "just after the jump")
				meanwhile(s)
				carts.want(true, "while the clocks are ahead")
				locks.want(false, "while the clocks are ahead")
				w.setAllClocks(0)
				w.pass(30 * time.Second)
				carts.want(true, "once the clocks are mended")
				locks = s.startSessions(t, 5*time.Second)
				locks.want(true, "at the start of a new lifetime")
				w.pass(6 * time.Second)
				locks.want(false, "at its end")
			})
		})
	}
}

// A time that crept toward the clocks would show only after minutes.
func TestACellDoesNotCreepUpOnAJump(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		const length, slack = 10 * time.Minute, 300 * time.Millisecond
		began := w.now
		carts := (&stage{world: w, near: w.gateways[0]}).startSessions(t, length)
		took := w.now - began
		w.setAllClocks(2 * time.Hour)
		w.pass(length - slack - 2*took)
		carts.want(true, "just before their end")
		w.pass(began + took + length + slack - w.now)
		carts.want(false, "just after it")
	})
}

// pauseAll stops machines as a hypervisor does, so that only their wall clocks tell of it.
func (w *world) pauseAll(machines []*machine, length time.Duration) {
	var resumes []func()
	for _, m := range machines {
		resumes = append(resumes, m.process.pause(true))
	}
	w.pass(length)
	for _, resume := range resumes {
		resume()
	}
}

func TestOneMachineThatStayedAwakeVouchesForTheTime(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		locks := (&stage{world: w, near: w.gateways[0]}).startSessions(t, time.Minute)
		w.pauseAll(w.running()[1:], 5*time.Minute)
		w.pass(30 * time.Second)
		locks.want(false, "after the pause")
	})
}

// The story wakeToALifetime, with a pause that no kernel knows of. That may lengthen a lifetime by as much, and no more.
func TestALifetimeThatWaitsOutAPauseOfAllIsWhole(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		const lifetime, pause = 10 * time.Second, 20 * time.Second
		s := (&stage{world: w, near: w.gateways[0]}).startSessions(t, time.Hour)
		var resumes []func()
		for _, m := range w.running() {
			resumes = append(resumes, m.process.pause(true))
		}
		w.pass(pause)
		s.keys = s.keys[:1]
		set := w.submit(s.near, s.keys[0], request{verb: "SET", value: "v", expires: w.now + lifetime, lifetime: lifetime}, func() {})
		w.pass(2 * w.setup.networkDelay)
		for _, resume := range resumes {
			resume()
		}
		if s.finish(set); set.err != nil {
			t.Fatal(set)
		}
		w.pass(set.expires - w.now - time.Second)
		s.want(true, "a second before its end")
		w.pass(pause + 2*time.Second)
		s.want(false, "late by more than the pause")
	})
}

// restartAll stops every machine, and starts them after so long.
func (w *world) restartAll(down time.Duration) {
	all := w.running()
	for _, m := range all {
		w.kill(m)
	}
	w.pass(down)
	for _, m := range all {
		w.boot(m)
	}
	w.pass(10 * time.Second)
}

func TestKeysExpireWhileTheWholeCellIsDown(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		locks := (&stage{world: w, near: w.gateways[0]}).startSessions(t, 2*time.Minute)
		w.restartAll(5 * time.Minute)
		locks.want(false, "after the start")
	})
}

func TestACellThatStartsOnFastClocksDeletesNoLiveKey(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		w.pass(10 * time.Second)
		carts := (&stage{world: w, near: w.gateways[0]}).startSessions(t, 2*time.Minute)
		w.setAllClocks(5 * time.Minute)
		w.restartAll(0)
		carts.want(true, "after the start")
	})
}

// setEveryClock sets the gateways' clocks too.
func (w *world) setEveryClock(jump time.Duration) {
	w.setAllClocks(jump)
	for _, g := range w.gateways {
		g.jump = jump
	}
}

func TestClocksThatGoBackAndAreMendedExpireNoKeyEarly(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		s := &stage{world: w, near: w.gateways[0]}
		s.startSessions(t, time.Hour)
		w.setEveryClock(-time.Hour)
		w.pass(time.Minute)
		locks := s.startSessions(t, 20*time.Second)
		w.setEveryClock(0)
		w.pass(10 * time.Second)
		locks.want(true, "once the clocks are mended")
		w.pass(12 * time.Second)
		locks.want(false, "at its end")
	})
}

// Nodes that start without a majority of their cell run on from their last write, so their time trails by the stop.
func TestNoLeaderTakesAWriteAfterItsHoldThoughItsTimeTrails(t *testing.T) {
	inIdleFleet(t, 1, func(w *world) {
		w.setup.profile = scripted
		s := (&stage{world: w, near: w.gateways[0]}).startSessions(t, time.Hour)
		voters := w.voters(0)
		for _, m := range w.running() {
			w.kill(m)
		}
		w.pass(time.Second)
		for _, m := range voters {
			w.boot(m)
		}
		w.pass(5 * time.Second)
		s.want(true, "after the start")
		k := &key{name: "late", kind: session}
		var resumes []func()
		for _, m := range voters {
			resumes = append(resumes, m.process.pause(false))
		}
		set := w.call(s.near, k, request{verb: "SET", value: "v", expires: w.now + time.Hour, lifetime: time.Hour})
		w.pass(100 * time.Millisecond)
		for _, resume := range resumes {
			resume()
		}
		w.pass(5 * time.Second)
		if get := w.call(s.near, k, k.read()); set.err == nil || get.err != nil || get.reply != null {
			t.Errorf("%v, and then %v", set, get)
		}
	})
}
