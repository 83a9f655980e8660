package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// These stories play the second of two pasts, for the waits after an orderly stop (journal/why-a-stop-can-wait.md).
// Some voters restart in place and save a write. All then reboot, and two of the three are reverted to the stop.

// revertToTheStop has three voters restart, and reports whether they could save a write. If so, the first two are
// reverted, and all machines but the third reboot. Those must not serve without the write.
func (s *stage) revertToTheStop(three []*machine) (saved bool) {
	taken := snapshot(three[:2])
	for _, m := range three {
		s.boot(m)
	}
	s.pass(10 * time.Second)
	if s.tryCount(1) != nil {
		return false
	}
	all := s.machinesWhere(func(*machine) bool { return true })
	for _, m := range all {
		s.crash(m)
	}
	s.unobserved = true
	s.swapDisks(taken)
	s.cutPowerOf(slices.DeleteFunc(all, func(m *machine) bool { return slices.Contains(three, m) }))
	_ = s.tryCount(2) // it fails the story if the write is gone
	return true
}

func inStoppableCell(t *testing.T, machines int, story func(*stage)) {
	inFleet(t, 1, machines, 1, 1, func(w *world) {
		w.setup.onDemand, w.promisesOnly = 0, true
		w.foundAndSettle()
		w.startTraffic()
		s := afterReplacing(w, 0)
		s.endTraffic()
		story(s)
	})
}

// After a crash the three would serve. A planted bug lets them do so after SIGUSR1 too, and the write is then rolled back.
func TestThreeVotersThatRestartAloneAfterSIGUSR1RollNothingBack(t *testing.T) {
	for _, machines := range []int{5, 6} {
		t.Run(fmt.Sprint(machines, " machines"), func(t *testing.T) {
			inStoppableCell(t, machines, func(s *stage) {
				three := s.voters(s.shard)[:3]
				s.seeds.fixed = []string{three[0].facts.Addr}
				for _, m := range s.running() {
					s.signal(m, false)
				}
				s.pass(3 * time.Second)
				s.revertToTheStop(three)
			})
		})
	}
}

// The last three of five that stop in turn can restart by themselves, as after a crash. So the first four must wait after a reboot.
func TestTermFourOfFiveThatStoppedInTurnCannotTellARebootFromTwoRevertedDisks(t *testing.T) {
	inStoppableCell(t, 5, func(s *stage) {
		all := s.running()
		s.seeds.fixed = []string{all[2].facts.Addr}
		for _, m := range all {
			s.signal(m, false)
			s.pass(time.Second)
		}
		s.pass(3 * time.Second)
		if !s.revertToTheStop(all[2:]) {
			t.Error("the last three have saved no write, so nothing shows that the first four must wait")
		}
	})
}
