package backup

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/admin"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestEveryShardIsToldWhyItsCellHasNoMap(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	r, err := newReader(Source{Cluster: commandtest.NewCluster(2), Seeds: []string{silent.Addr().String()}}, &Options{})
	must(t, err)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, first := r.locate(ended, r.cellOf(0), 0)
	if _, second := r.locate(ended, r.cellOf(1), 1); first == nil || second == nil {
		t.Errorf("the first was told %v, and the second %v", first, second)
	}
}

func TestAGentleRestoreIsPacedByTheLeader(t *testing.T) {
	const leader, idle = 1, 2
	s := &machines{queued: map[cluster.NodeID]int{leader: queuedPerNode}}
	for name, c := range map[string]struct {
		task           task
		ailing, failed bool
		want           cluster.NodeID
	}{
		"gentle":            {task: task{Load: &loadOrder{}}, want: leader},
		"the leader ails":   {task: task{Load: &loadOrder{}}, ailing: true, want: idle},
		"the leader failed": {task: task{Load: &loadOrder{}}, failed: true, want: idle},
		"hasty":             {task: task{Load: &loadOrder{}, Hasty: true}, want: idle},
		"comparing":         {task: task{Load: &loadOrder{Compare: true}}, want: idle},
		"verifying":         {want: idle},
	} {
		if s.failed = nil; c.failed {
			s.failed = map[cluster.NodeID]time.Time{leader: time.Now().Add(time.Hour)}
		}
		holding := admin.Holding{Leader: leader, Voters: []*cluster.Machine{{ID: leader, Ailing: c.ailing}, {ID: idle}}}
		if got := s.rank(holding, c.task.pacesWrites())[0].ID; got != c.want {
			t.Errorf("%s: node %d gets the task, not node %d", name, got, c.want)
		}
	}
}
