package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Four machines go on from copies of their disks. All machines then stop, and the discarded originals start too, at other addresses.
// No shard has a majority without the twins, so each pair must find out by itself which disk its shards have admitted.
func TestDiscardedOriginalsGiveWayToTheirAdmittedCopies(t *testing.T) {
	for _, orderly := range []bool{false, true} {
		for _, headStart := range []time.Duration{0, 12 * time.Second} {
			t.Run(fmt.Sprint("orderly ", orderly, ", head start ", headStart), func(t *testing.T) {
				t.Parallel()
				inCellOfSix(t, func(s *stage) {
					all := s.running()
					stop := func(machines []*machine) {
						for _, m := range machines {
							if orderly {
								s.stop(m, true, func() {})
							} else {
								s.crash(m)
							}
						}
						s.pass(time.Second)
					}
					var discarded []*image
					for i, m := range all[:4] {
						stop(all[i : i+1])
						discarded = append(discarded, m.image)
						m.image = s.copyOf(m.image)
						s.boot(m)
						s.awaitHealth("on a copy", healTime)
					}
					s.count(1)
					stop(all)
					s.nemesis.unsealedTwins, s.unobserved = true, true
					for i, m := range all {
						forgetTestimony(m.image)
						if i < len(discarded) {
							s.addTwin(m, discarded[i])
						}
					}
					for _, m := range all[len(discarded):] {
						s.boot(m)
					}
					s.pass(headStart)
					for _, m := range all {
						s.boot(m)
					}
					if !s.await(30*time.Second, func() bool { return !slices.ContainsFunc(all, (*machine).twinned) }) {
						fail("two machines run as one node", "after 30 s")
					}
					s.pass(10 * time.Second)
					// Among pairs that meet at once, a disk may give way just after it was admitted. Its twin then needs the operator's word.
					if err := s.tryCount(2); err != nil && headStart > 0 {
						fail("a counter cannot be raised", "%v", err)
					}
					s.unobserved = false
				})
			})
		}
	}
}

// No shard can elect, so no live majority tells either twin that it has been replaced.
func TestADiscardedOriginalGivesWayWithoutAMajority(t *testing.T) {
	inCellOfSix(t, func(s *stage) {
		all, m := s.running(), s.voters(s.shard)[0]
		s.crash(m)
		discarded, id := m.image, m.id
		s.moveDisks([]*machine{m}, false)
		s.count(1)
		for _, other := range all {
			s.crash(other)
			forgetTestimony(other.image)
		}
		s.nemesis.unsealedTwins, s.unobserved = true, true
		s.addTwin(m, discarded)
		s.boot(m)
		s.boot(s.machinesWhere(func(other *machine) bool { return !other.up() })[0])
		if !s.await(20*time.Second, func() bool { return !m.twinned() }) {
			fail("two machines run as one node", "after 20 s")
		}
		if m.id != id {
			fail("the admitted disk has given way", "%s", m.name)
		}
		s.cutPowerOf(s.machinesWhere(func(other *machine) bool { return !other.up() }))
		s.count(2)
		s.unobserved = false
	})
}

// Such a disk may be a discarded original. Its witnesses must not take the admitted disk for old because of it.
func TestADiskThatNoShardAdmitsClaimsNoProgress(t *testing.T) {
	inCellOfSix(t, func(s *stage) {
		all, reports := s.running(), 0
		for _, m := range all {
			s.crash(m)
		}
		watching := true
		s.watchControl(func(from, _ *host, c wire.Control) {
			progress, is := c.(*wire.Progress)
			if !watching || !is || progress.Ask {
				return
			}
			reports++
			if !progress.Old {
				fail("an unadmitted disk's progress is held against the others", "%s", from.name)
			}
		})
		s.cutPowerOf(all[:2])
		watching = false
		if reports == 0 {
			fail("no progress was reported", "")
		}
		s.cutPowerOf(all[2:])
	})
}

// Neither twin is at the address that the disk was written at, so only the atlas leads them to each other.
func TestLoneTwinsMeetThoughBothHaveNewAddresses(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.order(s.plannerOf(0), &wire.SetGrowth{Growth: cluster.Growth{CellMachines: fullCell}})
		s.addThrough(s.machines[1], 1, anySpot)
		s.pass(5 * time.Second)
		m := s.inCell(1)[0]
		s.crash(m)
		m.facts.Addr = "new-" + m.facts.Addr
		s.addTwin(m, m.image)
		s.boot(m)
		if !s.await(20*time.Second, func() bool { return !m.twinned() }) {
			fail("two machines run as one node", "%s", m.name)
		}
	})
}
