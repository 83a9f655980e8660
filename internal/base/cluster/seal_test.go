package cluster

import "testing"

func TestACopysSealIsNeitherZeroNorItsOriginals(t *testing.T) {
	for _, s := range []Seal{0, 1, 2000, 1<<SealBits - 1} {
		for random := range uint64(3 << SealBits) {
			if c := s.OfCopy(random); c == 0 || c == s || c >= 1<<SealBits {
				t.Fatalf("a copy of %d gets %d", s, c)
			}
		}
	}
}

// Each voter runs twice: on its admitted disk, which is on either side of a cut, and on a copy on the other side.
func TestCopiesAndTheirOriginalsNeverBothCarry(t *testing.T) {
	for voters := 1; voters <= ReplicationFactor; voters++ {
		c := NewConfig(make([]Machine, voters))
		all := c.Voting()
		for left := range all + 1 {
			right := all &^ left
			if c.Carries(Tally{Admitted: left, Doubtful: right, Old: right, Copies: right}) && c.Carries(Tally{Admitted: right, Doubtful: left, Old: left, Copies: left}) {
				t.Errorf("of %d voters, the sides with the originals %b and %b both carry", voters, left, right)
			}
		}
	}
}
