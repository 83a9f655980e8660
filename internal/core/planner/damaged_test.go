package planner

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAShardWithADamagedVoterIsNotHealthy(t *testing.T) {
	r := newRig(1)
	r.Observe(1, r.leads(1, 1, 1))
	for i, damaged := range [][]cluster.ShardID{nil, {0}, nil} {
		r.Observe(2, &wire.Report{Seq: uint64(i + 1), Full: i == 0, Damaged: damaged})
		status := r.Status()
		if status.Shards.Degraded != len(damaged) || (damaged != nil && !strings.Contains(status.Troubles[0].Why, "cannot be read")) {
			t.Errorf("with damage in %v: %+v, %+v", damaged, status.Shards, status.Troubles)
		}
	}
}
