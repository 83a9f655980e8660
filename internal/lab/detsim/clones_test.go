package detsim

import (
	"fmt"
	"testing"
	"time"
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
