package elect

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/roster"
)

type manyShards struct {
	Shards
	count int
}

func (s manyShards) Len() int { return s.count }

func TestTransfersUseOnlySpareTime(t *testing.T) {
	const now, replicas = cluster.Millis(1_000_000), 500
	for _, c := range []struct {
		deadline    cluster.Millis
		least, most time.Duration
	}{
		{0, 0, 0},
		{now.Add(-time.Second), 0, 0},
		{now.Add(roster.ParkAhead), 0, 0},
		{now.Add(6 * time.Second), time.Second, 1500 * time.Millisecond},
		{now.Add(30 * time.Second), 12 * time.Second, 15 * time.Second},
		{now.Add(2 * time.Minute), 50 * time.Second, time.Minute},
	} {
		n := NewNode(roster.New(cluster.Machine{ID: 1, Deadline: c.deadline}, nil, nil, 0), nil, nil, manyShards{count: replicas}, 0)
		n.Advance(0, now)
		if all := n.transferGap() * replicas / cluster.ReplicationFactor; all < c.least || all > c.most {
			t.Errorf("with the deadline at %v, handing over takes %v", c.deadline.Sub(now), all)
		}
	}
}
