package detsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const cloneLeads = "a clone has elected a leader"

// cloneAll makes a twin of each machine from a snapshot, with its original's seal and no fact to tell it by. It starts none.
func (s *stage) cloneAll(taken *snapshots) (clones []*machine) {
	s.nemesis.unsealedTwins, s.unobserved = true, true
	for i, m := range taken.of {
		clone := s.makeTwin(m, taken.images[i])
		clone.anonymous = true
		clones = append(clones, clone)
	}
	s.seeds.fixed, s.seeds.only = []string{clones[0].facts.Addr, clones[1].facts.Addr, taken.of[0].facts.Addr}, true
	return clones
}

// The originals save one more write, whose commit no disk has. The clones start twice behind a cut, which ends as the originals restart.
func TestClonesThatNothingTellsApartRollNoWriteBack(t *testing.T) {
	for name, image := range map[string]func(s *stage) *snapshots{
		"of running nodes": func(s *stage) *snapshots { return snapshot(s.running()) },
		"of an orderly stop": func(s *stage) *snapshots {
			all := s.running()
			for _, m := range all {
				s.stop(m, true, func() {})
			}
			s.pass(2 * time.Second)
			taken := snapshot(all)
			s.cutPowerOf(all)
			return taken
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inCellOfSix(t, func(s *stage) {
				taken := image(s)
				s.count(1)
				clones := s.cloneAll(taken)
				mend := s.sever(append(hostsOf(clones), &s.operator.host)...)
				for range 2 {
					s.cutPowerOf(clones)
					if leadsAny(clones) {
						fail(cloneLeads, "behind a cut")
					}
				}
				for i, m := range taken.of {
					s.crash(m)
					s.after(time.Duration(1+i)*time.Second, func() { s.boot(m) })
				}
				mend()
				s.pass(time.Minute)
				s.count(2)
				s.unobserved = false
			})
		})
	}
}

// Most machines hold no replica, so they could grant every claim by themselves. No shard would ever admit them, or refuse to.
func TestClonesDoNotResumeOnTheWordOfEmptyClones(t *testing.T) {
	inFleet(t, 1, 18, 1, 1, func(w *world) {
		w.setup.onDemand, w.promisesOnly = 0, true
		w.foundAndSettle()
		s, all := &stage{world: w}, w.running()
		for _, m := range all {
			s.stop(m, true, func() {})
		}
		s.pass(2 * time.Second)
		clones := s.cloneAll(snapshot(all))
		s.cutPowerOf(clones)
		if leadsAny(clones) {
			fail(cloneLeads, "on the grants of empty clones")
		}
	})
}

func TestAnEmptyMachineAtANewAddressIsNoCopyOnceItsCellServes(t *testing.T) {
	inFleet(t, 1, 12, 1, 1, func(w *world) {
		w.setup.onDemand = 0
		w.foundAndSettle()
		empty := w.machinesWhere(func(m *machine) bool { return len(m.replicas) == 0 })[:1]
		readdress(empty)
		(&stage{world: w}).cutPowerOf(empty)
		if self := empty[0].node.Self(); self.Copy() {
			t.Error("it still says that it is a copy")
		}
	})
}

// Each clone's first run writes a batch and its run marker, and crashes before it has stored its new address.
func TestAClonesOwnRunMarkerProvesNothing(t *testing.T) {
	inCellOfSix(t, func(s *stage) {
		taken := snapshot(s.running())
		clones := s.cloneAll(taken)
		mend := s.sever(append(hostsOf(clones), &s.operator.host)...)
		for i, m := range clones {
			s.boot(m)
			ghost := m.node.Self()
			ghost.Boot, ghost.Version = ghost.Boot+1, ghost.Version+1
			f := &wire.Frame{Header: wire.Header{Cluster: s.spec.ID, From: 1, To: m.id, Wall: epoch.Add(s.now)}}
			f.Control = []wire.Control{&wire.Machines{List: []cluster.Machine{ghost}}}
			m.process.deliver(m.process, f, "") // a node that outbids another run writes a batch
			s.pass(5 * time.Second)
			s.kill(m)
			m.image.Identity = taken.images[i].Identity
		}
		for _, m := range clones {
			s.boot(m)
		}
		s.pass(unheardFor)
		if leadsAny(clones) {
			fail(cloneLeads, "at its second start")
		}
		s.vanish(clones...)
		mend()
		s.seeds.fixed, s.unobserved = []string{taken.of[0].facts.Addr}, false
	})
}

// The snapshots are from a release that recorded no facts. Their clones can read a cloud's ids, but have nothing to compare those with.
func TestFactsThatOnlyACloneHasRecordedProveNothing(t *testing.T) {
	inCellOfSix(t, func(s *stage) {
		all := s.running()
		for _, m := range all {
			m.anonymous = true
		}
		s.cutPowerOf(all)
		clones := s.cloneAll(snapshot(all))
		for _, m := range clones {
			m.anonymous = false
		}
		mend := s.sever(append(hostsOf(clones), &s.operator.host)...)
		for range 2 {
			s.cutPowerOf(clones)
			if leadsAny(clones) {
				fail(cloneLeads, "behind a cut")
			}
		}
		s.vanish(clones...)
		mend()
		s.seeds.fixed, s.unobserved = []string{all[0].facts.Addr}, false
	})
}

// After a power loss one machine returns at a new address, beside an older copy of its disk. Neither can be admitted yet.
func TestADiskAtANewAddressDoesNotGiveWayToItsCopy(t *testing.T) {
	for _, copyFirst := range []bool{false, true} {
		inCellOfSix(t, func(s *stage) {
			all, m := s.running(), s.voters(s.shard)[0]
			image, id := m.image.clone(), m.id
			s.count(1)
			for _, other := range all {
				s.crash(other)
			}
			s.unobserved = true
			readdress([]*machine{m})
			others := slices.DeleteFunc(slices.Clone(all), func(other *machine) bool { return other == m })
			starts := []*machine{others[0], m, s.makeTwin(m, image)}
			if copyFirst {
				slices.Reverse(starts[1:])
			}
			for _, next := range starts {
				s.boot(next)
				s.pass(2 * time.Second)
			}
			s.pass(20 * time.Second)
			if m.id != id {
				fail("an original has given way to its copy", "%s", m.name)
			}
			s.cutPowerOf(others[1:])
			s.count(2)
			s.unobserved = false
		})
	}
}

// readdress gives some machines new addresses for their next start, where nothing tells their disks from clones.
func readdress(machines []*machine) {
	for _, m := range machines {
		m.anonymous = true
		m.facts.Addr = "new-" + m.facts.Addr
	}
}

func TestNewAddressesCountAsRevertedDisksAfterAPowerLoss(t *testing.T) {
	for _, moved := range []int{2, 4} {
		t.Run(fmt.Sprint(moved, " machines"), func(t *testing.T) {
			t.Parallel()
			inCellOfSix(t, func(s *stage) {
				s.count(1)
				all := s.running()
				s.seeds.fixed = []string{all[5].facts.Addr}
				readdress(all[:moved])
				s.cutPowerOf(all)
				if moved > 2 {
					if leadsAny(all) {
						fail(cloneLeads, "without the operator's word")
					}
					for _, m := range all[:moved] {
						m.trustCopy = true
					}
					s.cutPowerOf(all[:moved])
				}
				s.count(2)
				for _, m := range all {
					m.trustCopy = false
				}
				s.cutPowerOf(all)
				s.count(3)
			})
		})
	}
}

// The machine's memory shows that a start is the only successor of the last run.
func TestNewAddressesRaiseNoDoubtWithoutAReboot(t *testing.T) {
	for name, end := range map[string]func(s *stage, m *machine){
		"a crash":         func(s *stage, m *machine) { s.kill(m) },
		"an orderly stop": func(s *stage, m *machine) { s.stop(m, false, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inCellOfSix(t, func(s *stage) {
				s.count(1)
				all := s.running()
				for _, m := range all {
					end(s, m)
				}
				s.pass(2 * time.Second)
				s.seeds.fixed = []string{all[5].facts.Addr}
				readdress(all[:5])
				for _, m := range all {
					s.boot(m)
				}
				s.pass(10 * time.Second)
				s.count(2)
			})
		})
	}
}

// A leader's twin answers it with another history, which no planner hears of. The leader then takes no request.
func TestAShardThatRefusesRequestsBesideATwinIsNotCalledHealthy(t *testing.T) {
	inCellOfSix(t, func(s *stage) {
		m, via := s.leader(s.shard), s.gateways[0]
		theirs := s.ledger(s.shard).newest().History()
		theirs.Revivals = []cluster.Revival{{Shard: s.shard, From: theirs.Version - 1, At: 1, Index: 1 << 40}}
		f := &wire.Frame{Header: wire.Header{Cluster: s.spec.ID, From: m.id, Boot: m.node.Self().Boot + 1, Wall: epoch.Add(s.now)}}
		f.Control = []wire.Control{&wire.Pong{Admitted: []wire.AdmittedReplica{{Shard: s.shard, Version: theirs.Version, History: theirs}}}}
		via.process.deliver(m.process, f, "")
		s.pass(3 * time.Second)
		status := insist[*wire.CellStatus](s.world, s.plannerOf(0), &wire.StatusQuery{})
		if status.Shards.Unavailable == 0 || !strings.Contains(status.Troubles[0].Why, "second history") {
			fail("a shard that serves nothing is called healthy", "%+v", status.Shards)
		}
	})
}
