package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// outbid hands a machine the record by which a twin at some address has outbid it.
func (w *world) outbid(m, via *machine, addr string) {
	twin := m.node.Self()
	twin.Addr, twin.Outbid, twin.Boot, twin.Version = addr, twin.Boot, twin.Boot+1, twin.Version+1
	f := &wire.Frame{Header: wire.Header{Cluster: w.spec.ID, From: via.id, To: m.id, Boot: via.node.Self().Boot, Wall: epoch.Add(w.now)}}
	f.Control = []wire.Control{&wire.Machines{List: []cluster.Machine{twin}}}
	via.process.deliver(m.process, f, "")
}

func TestANodeDoesNotGiveWayToATwinThatHasDied(t *testing.T) {
	inFleet(t, 1, 7, 1, 1, func(w *world) {
		w.foundAndSettle()
		voters := w.voters(0)
		m, id := voters[0], voters[0].id
		twin := w.addTwin(m, m.image)
		w.vanish(twin)
		w.outbid(m, voters[1], twin.facts.Addr)
		if w.pass(5 * time.Second); m.id != id {
			t.Error("it has set its data aside")
		}
		w.awaitHealth("after a twin", 20*time.Second)
	})
}

// The shard is idle, so its voter has no other reason to find out that two others are lost.
func TestAVoterAsksTheOthersBeforeItGivesWayToItsTwin(t *testing.T) {
	inFleet(t, 1, 7, 1, 1, func(w *world) {
		w.setup.copyTime = time.Hour // so that no repair ends the need
		w.foundAndSettle()
		s := &stage{world: w}
		followers := slices.DeleteFunc(w.voters(0), func(m *machine) bool { return m == w.leader(0) })
		m, id := followers[0], followers[0].id
		s.sever(&followers[2].host, &followers[3].host)
		twin := w.addTwin(m, m.image)
		w.outbid(m, followers[1], twin.facts.Addr)
		if !w.await(20*time.Second, func() bool { return !m.twinned() }) {
			t.Error("the twins run side by side for good")
		}
		if w.pass(time.Second); m.id != id {
			t.Error("the voter that the shard needs has set its data aside")
		}
	})
}

// The twin starts on an older image, and is the one whose address the operator has.
func TestRecoveryTakesTheTwinWithTheLongerLog(t *testing.T) {
	for seed := range uint64(8) {
		if wrong := recoverBesideTwins(t, seed+1, true); wrong != "" {
			t.Errorf("seed %d: %s", seed+1, wrong)
		}
	}
}

func TestRecoveryFindsATwinThatHasJustStarted(t *testing.T) {
	for seed := range uint64(8) {
		if wrong := recoverBesideTwins(t, seed+1, false); wrong != "" {
			t.Errorf("seed %d: %s", seed+1, wrong)
		}
	}
}

func TestANodeRemembersItsLastOtherAddressThroughARestart(t *testing.T) {
	inFleet(t, 1, 7, 1, 1, func(w *world) {
		w.foundAndSettle()
		m := w.voters(0)[0]
		old, addr := m.image.clone(), m.node.Self().Addr
		w.vanish(slices.DeleteFunc(w.running(), func(other *machine) bool { return other == m })...)
		w.kill(m) // so that the twin has only its disk to go by
		twin := w.addTwin(m, old)
		for range 3 {
			w.pass(operatorDelay)
			moved := insist[*wire.Inspection](w, twin, &wire.Inspect{}).Moved
			if !slices.ContainsFunc(moved, func(c cluster.Contact) bool { return c.Addr == addr }) {
				t.Fatalf("it knows of %v, and its image was taken at %s", moved, addr)
			}
			w.kill(twin)
			w.boot(twin)
		}
	})
}

// recoverBesideTwins says what is wrong with the plan, if anything.
func recoverBesideTwins(t *testing.T, seed uint64, onceTheyHaveMet bool) (wrong string) {
	inFleet(t, seed, 7, 1, 1, func(w *world) {
		w.foundAndSettle()
		voters := w.voters(0)
		m, old := voters[0], voters[0].image.clone()
		w.startTraffic()
		w.pass(2 * time.Second)
		(&stage{world: w}).rest()
		w.vanish(slices.DeleteFunc(w.members(0), func(other *machine) bool { return other == m })...)
		twin := w.addTwin(m, old)
		w.ensnare(func(from, _ *host, f *wire.Frame) bool { // it never gives way
			return from == &m.host && f.To == 0 && slices.ContainsFunc(f.Control, isPong)
		})
		w.pass(operatorDelay)
		for end := w.now + operatorDelay; onceTheyHaveMet && insist[*wire.Inspection](w, twin, &wire.Inspect{}).Twin == ""; w.pass(100 * time.Millisecond) {
			if w.now > end {
				t.Fatal("the twins have not met")
			}
		}
		want := m.replicas[0].replica.Facts().LastIndex
		if !m.twinned() || twin.replicas[0].replica.Facts().LastIndex >= want {
			t.Fatal("there is no twin with a shorter log")
		}
		if repairs := w.planRecovery(0); len(repairs) != 1 || repairs[0].Rebuild.Replica.LastIndex != want {
			wrong = fmt.Sprintf("the plan does not rebuild the shard from the log that ends at %d", want)
		}
	})
	return wrong
}

func isPong(c wire.Control) bool {
	_, ok := c.(*wire.Pong)
	return ok
}

// outbidByMuteTwin starts a twin of a machine that does nothing but answer it, and has it outbid the machine.
// It reports whether the machine then gives way.
func (w *world) outbidByMuteTwin(m, via *machine) (gaveWay bool) {
	id := m.id
	w.ensnare(func(from, to *host, f *wire.Frame) bool {
		if m.twin == nil {
			return false
		}
		return (from == &m.twin.host && (to != &m.host || !slices.ContainsFunc(f.Control, isPong))) || (to == &m.twin.host && from != &m.host)
	})
	w.outbid(m, via, w.addTwin(m, m.image).facts.Addr)
	return w.await(2*time.Second, func() bool { return m.id != id })
}

func TestAVoterGivesWayOnlyToOthersThatCanVote(t *testing.T) {
	for name, c := range map[string]struct {
		prepare  func(w *world, others []*machine)
		givesWay bool
	}{
		"all are well": {func(*world, []*machine) {}, true},
		"two are doubtful": {func(w *world, others []*machine) {
			(&stage{world: w}).starve(others[:2]...)
			for _, m := range others[:2] {
				w.crash(m)
				w.boot(m)
			}
		}, false},
		"two do not know that the configuration has changed": {func(w *world, others []*machine) {
			(&stage{world: w}).starve(others[:2]...)
			spare := w.machinesWhere(func(m *machine) bool { return len(m.replicas) == 0 && m.facts.OnDemand })[0]
			version := w.ledger(0).newest().Version
			w.sendOrder(w.leader(0), 0, wire.AddReplica, spare.id, w.ledger(0).newest().On(others[0].id).ID)
			if !w.await(time.Second, func() bool { return w.ledger(0).newest().Version > version }) {
				fail("the configuration did not change", "")
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			inFleet(t, 1, 7, 1, 1, func(w *world) {
				w.foundAndSettle()
				m := w.leader(0)
				others := slices.DeleteFunc(w.voters(0), func(other *machine) bool { return other == m })
				c.prepare(w, others)
				w.pass(100 * time.Millisecond)
				if got := w.outbidByMuteTwin(m, others[3]); got != c.givesWay {
					t.Errorf("it gave way: %t", got)
				}
			})
		})
	}
}

func TestTwinsMeetThoughTheirCellHasNoOtherMachine(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.order(s.plannerOf(0), &wire.SetGrowth{Growth: cluster.Growth{CellMachines: fullCell}})
		s.addThrough(s.machines[1], 1, anySpot)
		s.pass(5 * time.Second)
		m := s.inCell(1)[0]
		s.addTwin(m, m.image)
		if !s.await(20*time.Second, func() bool { return !m.twinned() }) {
			fail("two machines run as one node", "%s", m.name)
		}
	})
}
