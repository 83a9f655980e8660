package roster

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestASlowCellFindsALostPoolInAboutFourRoundTrips(t *testing.T) {
	m := newMesh()
	m.slow(func(_, _ cluster.NodeID) bool { return true }, 150*ms)
	m.run(5*time.Second, everyone())
	lost := m.kill(pool(1)...)
	took := time.Duration(0)
	for verdicts := 0; verdicts < len(lost)*len(m.live()) && took < 5*time.Second; took += 10 * ms {
		m.rosters[1].Check(lost[0])
		m.run(10*ms, nil)
		verdicts += m.verdicts
	}
	if m.wantVerdicts(t); took > 1250*ms {
		t.Errorf("that took %v, at round trips of 300 ms", took)
	}
}

func TestMachinesThatSayTheyAreSlowStretchNoTimeout(t *testing.T) {
	m := newMesh()
	for _, id := range pool(1) {
		m.rosters[id-1].self.Slow = true
		for _, r := range m.rosters {
			r.Get(id).Slow = true
		}
	}
	m.slow(func(from, _ cluster.NodeID) bool { return from%meshPools == 1 }, 400*ms)
	if m.run(3*time.Second, everyone()); m.verdicts > 0 || m.rosters[1].Stretch() > 0 {
		t.Errorf("%d verdicts, and the timeout is %v", m.verdicts, m.rosters[1].SuspicionTimeout())
	}
}
