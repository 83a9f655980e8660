package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// As after a rolling restart, each team's leads are all on one of its machines.
func TestLeadersEvenOutWithinAMinute(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{1, 1, 1, 1, 1, 1}, shards: 900, bytes: mb, linkRate: 1000 * mbit})
	m.run(time.Minute)
	even := map[*host]float64{}
	for _, h := range m.seats() {
		even[h] = m.leaders()(h)
	}
	for _, s := range m.sets {
		seat := slices.IndexFunc(s.config.Members[:teamSize], func(member cluster.Member) bool { return m.byID[member.Node].Zone == "zone0" })
		m.elect(s, m.byID[s.config.Members[seat].Node])
	}
	before := m.orders[wire.MoveLeader]
	m.run(evenRest - time.Second)
	atMost(t, "leads handed straight back", m.orders[wire.MoveLeader]-before, 0)
	m.run(time.Minute - evenRest)
	for h, share := range even {
		atMost(t, "a machine's leaders", m.leaders()(h), share*5/4)
	}
}

func TestAMachineThatKeepsBeingTakenOverIsHandedNoLeads(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{1, 1, 1, 1, 1, 1}, shards: 300, bytes: mb, linkRate: 1000 * mbit})
	m.run(time.Minute)
	pausing := m.seats()[0]
	for range 24 {
		lost := 0
		for _, s := range m.sets {
			if s.leader == pausing && lost < 2 {
				heir := slices.IndexFunc(s.config.Members, func(member cluster.Member) bool { return member.Node != pausing.ID })
				m.elect(s, m.byID[s.config.Members[heir].Node])
				lost++
			}
		}
		left := m.leaders()(pausing)
		m.run(time.Second)
		atMost(t, "its leaders", m.leaders()(pausing), left)
	}
}

func TestAFewBusyShardsMoveOnlyATrickleOfLeaders(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{4, 4, 4, 4, 4, 4}, shards: 900, bytes: mb, linkRate: 1000 * mbit})
	m.run(time.Minute)
	for rank, i := range m.rnd.Perm(len(m.sets)) {
		m.sets[i].load = 2000 / float64(rank+1)
		m.touch(m.sets[i])
	}
	before := m.orders[wire.MoveLeader]
	m.run(10 * time.Second)
	atMost(t, "transfers in ten seconds", m.orders[wire.MoveLeader]-before, int(10*time.Second/leaderGap)+1)
}
