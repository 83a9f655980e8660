package detsim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var falterSeeds = flag.Uint64("falter-seeds", 12, "seeds for TestNoWriteDiesBesideSurvivorsThatFalter")

// All machines but one or two go, with notices that differ, and some late. Meanwhile any machine may stall, restart, pause or be cut off.
// A shard may then be lost whole. But if a disk that stays has it, one has every acknowledged write.
func TestNoWriteDiesBesideSurvivorsThatFalter(t *testing.T) {
	for seed := range *falterSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 7, 1, 1, func(w *world) {
				w.setup.profile, w.setup.onDemand, w.setup.pools, w.setup.standbys = scripted, 0, 7, w.chance(0.3)
				w.foundAndSettle()
				w.startTraffic()
				w.tell((*stage).falterInAWave)
			})
		})
	}
}

func (s *stage) falterInAWave() {
	stayers := []*machine{pick(s.world, s.machines...)}
	if s.chance(0.4) {
		stayers = append(stayers, pick(s.world, s.allBut(stayers...)...))
	}
	s.setup.copyTime = s.between(200*time.Millisecond, 8*time.Second)
	s.rest()
	s.pass(2 * time.Second)
	doomed, spread, late := s.allBut(stayers...), pick(s.world, 1, 6*time.Second, 20*time.Second), pick(s.world, 1, 15*time.Second)
	for _, m := range doomed {
		notice := 20*time.Second + s.between(0, spread)
		s.doom(m, notice)
		s.after(notice+s.between(0, late), func() { s.takeAway(m) })
	}
	s.pass(100 * time.Millisecond)
	troubled := map[*machine]bool{}
	for slices.ContainsFunc(doomed, func(m *machine) bool { return !m.gone }) {
		s.start(pick(s.world, s.near, s.far), s.drawWrite(s.key))
		if m := pick(s.world, pick(s.world, stayers, stayers, doomed)...); m.up() && !troubled[m] && s.chance(0.08) {
			end := s.falter(m)
			troubled[m] = true
			s.after(s.between(0, pick(s.world, 3*time.Second, 30*time.Second)), func() {
				if troubled[m] = false; !m.gone {
					end()
				}
			})
		}
		s.pass(s.between(0, time.Second/2))
	}
	s.pass(35 * time.Second)
	l := s.ledger(s.shard)
	copies := slices.DeleteFunc(stayers, func(m *machine) bool { return m.replicas[s.shard] == nil })
	if len(copies) > 0 && !slices.ContainsFunc(copies, func(m *machine) bool {
		has := m.replicas[s.shard].replica.Facts()
		return !(entryID{has.LastIndex, has.LastTerm}).before(l.acked)
	}) {
		fail(writeAtRisk, "%+v was acknowledged, and %s has %v", l.acked, copies[0].name, copies[0].replicas[s.shard].replica)
	}
}

func (s *stage) falter(m *machine) (end func()) {
	switch s.rand.IntN(4) {
	case 0:
		s.note("fault: hung disk", "%s", m.name)
		m.health.hung = true
		return func() { m.health.hung = false }
	case 1:
		s.note("fault: power loss", "%s", m.name)
		s.crash(m)
		return func() { s.boot(m) }
	case 2:
		s.note("fault: pause", "%s", m.name)
		return m.process.pause(s.chance(0.5))
	default:
		return s.sever(&m.host)
	}
}
