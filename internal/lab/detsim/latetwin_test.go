package detsim

import (
	"slices"
	"testing"
	"time"
)

// A voter is off while its copy is admitted, and while three other voters are replaced. Frames for its id go on reaching the copy,
// which the shard then needs.
func TestAnOriginalGivesWayToACopyWhoseShardHasMovedOn(t *testing.T) {
	meetAdmittedCopy(t, func(*stage) {})
}

// The same, but the shard has also listed a revival that the original does not know.
func TestAnOriginalGivesWayToACopyWhoseCellHasLostPower(t *testing.T) {
	meetAdmittedCopy(t, func(s *stage) {
		s.cutPowerOf(s.running())
		s.pass(10 * time.Second)
	})
}

func meetAdmittedCopy(t *testing.T, meanwhile func(*stage)) {
	inStory(t, func(t *testing.T, s *stage) {
		original := s.followers[0]
		s.crash(original)
		s.addTwin(original, original.image).hijacks = true
		s.pass(3 * time.Second)
		for _, m := range s.followers[1:] {
			s.spare(m)
			s.vanish(m)
			if !s.awaitRemoval(m, time.Minute) {
				t.Fatalf("%s is not replaced", m.name)
			}
		}
		s.pass(5 * time.Second)
		meanwhile(s)
		s.holdCopies()
		others := slices.DeleteFunc(s.voters(s.shard), func(m *machine) bool { return m.id == original.id || m == s.leader(s.shard) })
		s.sever(hostsOf(others[:2])...)
		s.undoAfter(time.Hour, func() { s.network.cuts = nil })
		s.boot(original)
		s.pass(20 * time.Second)
		if slices.ContainsFunc(s.running(), (*machine).twinned) {
			t.Error("both processes stay")
		}
	})
}
