package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/core/replica"
)

const copyLeads = "a copy has elected a leader"

func isAdmitted(r *replica.Replica) bool { return !r.Doubtful() }

func leadsAny(machines []*machine) bool {
	return slices.ContainsFunc(machines, func(m *machine) bool { return m.up() && m.node.Stats().Leaders > 0 })
}

// inCellOfSix tells a story of a settled cell without traffic.
func inCellOfSix(t *testing.T, story func(*stage)) {
	tellRevival(t, cellCopied, func(w *world) {
		w.promisesOnly = true
		w.pass(10 * time.Second)
		s := afterReplacing(w, 0)
		s.endTraffic()
		story(s)
		s.reached[cellCopied]++
	})
}

func TestACellOfCopiesServesNothing(t *testing.T) {
	tellRevival(t, cellCopied, func(w *world) { w.tell((*stage).startAllOnCopies) })
}

// Every machine is started a second time, behind a cut, from a snapshot that lacks ten writes.
// The copies have each other as seeds, and one original. A minute after the cut has healed, they must all have given way.
func TestACopyOfAWholeCellGivesWayOnContact(t *testing.T) {
	for name, meanwhile := range map[string]func(s *stage, originals, copies []*machine){
		"at once":              func(*stage, []*machine, []*machine) {},
		"after its power loss": func(s *stage, _, copies []*machine) { s.cutPowerOf(copies) },
		"after the cell's":     func(s *stage, originals, _ []*machine) { s.cutPowerOf(originals) },
		"after the cell's rolling restart": func(s *stage, originals, _ []*machine) {
			for i := range originals {
				s.cutPowerOf(originals[i : i+1])
			}
		},
		"as the cell starts": func(s *stage, originals, _ []*machine) {
			for _, m := range originals {
				s.restartNow(m)
			}
		},
		"as the cell starts slowly": func(s *stage, originals, _ []*machine) {
			for i, m := range originals {
				s.crash(m)
				s.after(time.Duration(1+3*i)*time.Second, func() { s.boot(m) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inCellOfSix(t, func(s *stage) {
				taken := snapshot(s.running())
				for i := range int64(10) {
					s.count(i + 1)
				}
				var twins []*machine
				var ids []cluster.NodeID
				for i, m := range taken.of {
					twins, ids = append(twins, s.makeTwin(m, taken.images[i])), append(ids, m.id)
				}
				mend := s.sever(append(hostsOf(twins), &s.operator.host)...)
				s.seeds.fixed, s.seeds.only = []string{twins[0].facts.Addr, twins[1].facts.Addr, taken.of[0].facts.Addr}, true
				s.unobserved = true // the ledger follows one process of each node
				s.cutPowerOf(twins)
				if leadsAny(twins) {
					fail(copyLeads, "behind a cut")
				}
				meanwhile(s, taken.of, twins)
				mend()
				// Once most originals run, they rightly admit the copy of one that is still off.
				replaced := map[*machine]bool{}
				off := slices.Clone(taken.of)
				s.await(time.Minute, func() bool {
					off = slices.DeleteFunc(off, (*machine).up)
					for _, m := range off {
						replaced[m] = len(off) <= len(taken.of)/2 && m.twin.up() && slices.ContainsFunc(m.twin.node.Replicas(), isAdmitted)
					}
					return len(off) == 0
				})
				s.pass(time.Minute)
				for i, m := range taken.of {
					if m.id != ids[i] && !replaced[m] {
						fail("an original has given way to its copy", "%s", m.name)
					} else if m.twinned() {
						fail("a copy runs on beside its original", "%s", m.name)
					}
				}
				s.count(11)
				s.unobserved = false
			})
		})
	}
}

// moveDisks restarts some machines on copies of their present disks.
func (s *stage) moveDisks(machines []*machine, trusted bool) {
	for _, m := range machines {
		s.crash(m)
		m.image, m.trustCopy = s.copyOf(m.image), trusted
	}
	s.cutPowerOf(machines)
}

func TestACellOfCopiesNeedsTheOperatorsWordOnce(t *testing.T) {
	inCellOfSix(t, func(s *stage) {
		s.count(1)
		all := s.running()
		s.moveDisks(all, false)
		if leadsAny(all) {
			fail(copyLeads, "without the operator's word")
		}
		if slices.ContainsFunc(all, func(m *machine) bool { self := m.node.Self(); return !self.Copy() }) {
			fail("a copy does not say that it is one", "")
		}
		s.moveDisks(all, true)
		s.count(2)
		for _, m := range all {
			m.trustCopy = false
		}
		s.cutPowerOf(all)
		s.count(3)
	})
}

// This looks like the past of the next test, so the shards wait for the operator's word.
func TestAPowerLossHealsOnceTwoMovedDisksAreTrusted(t *testing.T) {
	inCellOfSix(t, func(s *stage) {
		s.count(1)
		all := s.running()
		for _, m := range all[:2] {
			s.crash(m)
			m.image = s.copyOf(m.image)
		}
		s.cutPowerOf(all)
		for _, m := range all[:2] {
			m.trustCopy = true
		}
		s.cutPowerOf(all[:2])
		s.count(2)
		if slices.ContainsFunc(all, func(m *machine) bool { self := m.node.Self(); return self.Copy() }) {
			fail("an admitted copy still says that it is one", "")
		}
	})
}

// Three voters save a write while the other two are off. They start again from earlier images, some copied and the rest reverted.
func TestCopiesAndRevertedDisksTogetherRollNothingBack(t *testing.T) {
	for copies := 1; copies <= 2; copies++ {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			t.Parallel()
			inCellOfSix(t, func(s *stage) {
				raise := func(want int64) {
					s.bootGateway(s.near)
					s.pass(5 * time.Second)
					reply, err := s.awaitWrite(s.shard, 0, []string{"INCR", "{" + s.tagIn(s.shard) + "}counter"})
					if err != nil || reply.Int != want {
						fail(rolledBack, "the shard counts %d, and not %d: %v", reply.Int, want, err)
					}
				}
				raise(1)
				holders := s.voters(s.shard)[:3]
				others := slices.DeleteFunc(s.running(), func(m *machine) bool { return slices.Contains(holders, m) })
				for _, m := range others {
					s.crash(m)
				}
				taken := snapshot(holders)
				for i := range copies {
					taken.images[i] = s.copyOf(taken.images[i])
				}
				raise(2)
				s.swapDisks(taken)
				s.cutPowerOf(others)
				leads := func(m *machine) bool { return m.replicas[s.shard] != nil && m.replicas[s.shard].replica.Leads() }
				if s.await(unheardFor, func() bool { return slices.ContainsFunc(s.running(), leads) }) {
					fail(copyLeads, "beside reverted disks")
				}
				s.swapDisks(taken)
				s.pass(unheardFor)
				raise(3)
			})
		})
	}
}

// Three voters are moved to copies, one at a time. Later their first disks start, beside copied or reverted disks of the other two that lack a write.
// Those originals cannot know that they were replaced, but the only candidates that can win do.
func TestADiskThatACopyHasReplacedIsNoOriginal(t *testing.T) {
	startReplacedDisks(t, func(s *stage, rest *snapshots) { s.copied(rest) })
	startReplacedDisks(t, func(*stage, *snapshots) {})
}

func startReplacedDisks(t *testing.T, prepare func(s *stage, rest *snapshots)) {
	inCellOfSix(t, func(s *stage) {
		voters := s.voters(s.shard)
		taken := snapshot(voters[:3])
		for i := range taken.of {
			s.moveDisks(voters[i:i+1], false)
		}
		s.count(1)
		rest := snapshot(slices.DeleteFunc(s.running(), func(m *machine) bool { return slices.Contains(taken.of, m) }))
		prepare(s, rest)
		taken.of, taken.images = slices.Concat(taken.of, rest.of), slices.Concat(taken.images, rest.images)
		s.count(2)
		for _, i := range taken.images { // no witness remembers the three
			forgetTestimony(i)
		}
		mend := s.sever(append(hostsOf(taken.of), &s.operator.host)...)
		s.swapDisks(taken)
		leads := func(m *machine) bool { return m.replicas[s.shard] != nil && m.replicas[s.shard].replica.Leads() }
		if s.await(unheardFor, func() bool { return slices.ContainsFunc(taken.of, leads) }) {
			fail(copyLeads, "with the votes of disks that were replaced")
		}
		s.swapDisks(taken)
		mend()
		s.pass(unheardFor)
		s.count(3)
	})
}

// forgetTestimony makes an image one from before its node had saved other nodes' progress, which it does only every 30 s.
func forgetTestimony(i *image) {
	var fields map[string]cbor.RawMessage
	if err := cbor.Unmarshal(i.Identity, &fields); err != nil {
		panic(err)
	}
	delete(fields, "Testimony")
	i.Identity = codec.Marshal(fields)
}

// One of a shard's last three voters stops, and a copy of it is started first.
func TestACopyLeavesAStopToItsOriginal(t *testing.T) {
	tellRevival(t, cellCopied, func(w *world) {
		for pool := range 3 {
			w.addMachine(spotMachine(pool))
		}
		w.pass(10 * time.Second)
		w.tell(func(s *stage) {
			mend := s.leaveThree()
			m := s.followers[0]
			s.stopNow(m, true)
			original := m.image
			m.image = s.copyOf(original)
			s.boot(m)
			if s.await(5*time.Second, func() bool { return s.admitted(m) }) {
				fail("a copy has resumed", "%s", m.name)
			}
			s.crash(m)
			m.image = original
			s.boot(m)
			if !s.await(5*time.Second, func() bool { return s.admitted(m) }) {
				fail("a copy has spent its original's stop", "%s", m.name)
			}
			s.reached[cellCopied]++
			mend()
		})
	})
}

// A node is reverted to a stop from which it has resumed before. Its witnesses run on copies from before that.
func TestACopyIsNoWitness(t *testing.T) {
	inCellOfSix(t, func(s *stage) {
		m := s.voters(s.shard)[0]
		s.stopNow(m, true)
		taken := snapshot(s.machinesWhere(func(*machine) bool { return true }))
		for i, other := range taken.of {
			if other != m {
				taken.images[i] = s.copyOf(taken.images[i])
			}
		}
		s.boot(m)
		s.pass(3 * time.Second)
		s.count(1)
		s.swapDisks(taken)
		if s.await(unheardFor, func() bool { return s.admitted(m) }) {
			fail("copies have vouched for a disk", "%s", m.name)
		}
		s.swapDisks(taken)
		s.pass(unheardFor)
		s.count(2)
	})
}

// The directory is copied after a crash, and the copy is put in its place. The original could still be started elsewhere.
func TestACopyIsNotResumedByItsOriginalsMark(t *testing.T) {
	inCellOfSix(t, func(s *stage) {
		m := s.voters(s.shard)[0]
		s.kill(m)
		m.image = s.copyOf(m.image)
		s.boot(m)
		if s.admitted(m) {
			fail("a copy has resumed", "%s", m.name)
		}
	})
}

// Four machines run on copies for a while, with the other two as their witnesses. Then the power fails, and the originals return.
func TestACopysProgressIsNotHeldAgainstItsOriginal(t *testing.T) {
	inCellOfSix(t, func(s *stage) {
		s.count(1)
		all := s.running()
		taken := s.copied(snapshot(all[:4]))
		s.swapDisks(taken)
		s.pass(time.Minute)
		for _, m := range all[4:] {
			s.crash(m)
		}
		s.swapDisks(taken)
		s.cutPowerOf(all[4:])
		s.count(2)
	})
}
