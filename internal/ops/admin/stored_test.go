package admin

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAFoundingIsStoredWithoutTheMachinesThatAreLost(t *testing.T) {
	for silent, want := range []bool{false, false, true} {
		var s Status
		s.Shards.Total, s.Shards.BySafeCopies[3] = 4, 4
		for range silent {
			s.Machines = append(s.Machines, wire.MachineStatus{Silent: true})
		}
		if s.stored() != want {
			t.Errorf("three copies and %d silent machines: stored is %t", silent, !want)
		}
	}
}
