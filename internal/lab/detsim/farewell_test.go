package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Each machine of a cell has SIGTERM, and ends as soon as its server would.
func TestACellThatIsStoppedSaysThatItIsVacant(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		going := s.inCell(1)
		for _, m := range going {
			m.signalled = true
			s.doom(m, shortNotice)
		}
		for end := s.now + shortNotice*2/3; slices.ContainsFunc(going, (*machine).up); {
			if s.now > end {
				fail("empty machines wait for their deadline", "%v", s.inCell(1))
			}
			done := slices.DeleteFunc(s.inCell(1), func(m *machine) bool { return !m.node.Empty() || m.node.OwesFarewell() })
			s.pass(100 * time.Millisecond)
			for _, m := range done {
				s.vanish(m)
			}
		}
		s.pass(5 * time.Second)
		if status, _ := s.askStatus(0); !slices.Equal(status.Vacant, []cluster.CellID{1}) || status.Shards.Healthy != 8 {
			t.Errorf("the other cell calls %v vacant, and has %+v", status.Vacant, status.Shards)
		}
	})
}
