package admin

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAHostNamesItsMachines(t *testing.T) {
	s := &Status{}
	for i, m := range []struct {
		addr   string
		silent bool
	}{
		{"10.0.0.1:7000", false}, {"[fd00::1]:7000", false}, {"10.0.0.2:7000", true},
		{"10.0.0.3:7000", true}, {"10.0.0.3:7000", false}, {"10.0.0.4:7000", false}, {"10.0.0.4:7010", true},
	} {
		s.Machines = append(s.Machines, wire.MachineStatus{Machine: cluster.Machine{ID: cluster.NodeID(i + 1), Name: m.addr, Addr: m.addr}, Silent: m.silent})
	}
	for word, back := range map[string]bool{
		"10.0.0.1": true, "fd00::1": true, "10.0.0.3": true, "10.0.0.4:7000": true, "10.0.0.2": false, "10.0.0.4": false, "10.0.0.11": false,
	} {
		if unmet := (Goal{Machine: word}).unmet(s); (unmet == "") != back {
			t.Errorf("%s: %q", word, unmet)
		}
	}
	if m, err := s.answering("10.0.0.3"); err != nil || m.ID != 5 {
		t.Errorf("a drain by host finds %v, %v", m, err)
	}
}
