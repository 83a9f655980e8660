package backup

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

const (
	// A cell's map is asked for again once it is mapLife old, or staleMapLife
	// after a shard could not be copied with it.
	mapLife      = 30 * time.Second
	staleMapLife = 500 * time.Millisecond
	// shunFor is how long a machine that failed is tried last. A dead one costs seconds a try.
	shunFor = 30 * time.Second
)

var errNoReplica = errors.New("the planner knows of no replica")

// machines knows where a cluster's shards are, and which machine to ask first.
type machines struct {
	cluster Cluster
	zone    cluster.ZoneID
	admin   *admin.Client
	network *transport.Transport

	mu     sync.Mutex
	cells  map[cluster.CellID]*cellMap
	failed map[cluster.NodeID]time.Time
	// queued counts each machine's tasks, and running has a token for those that it has been given.
	queued  map[cluster.NodeID]int
	running map[cluster.NodeID]chan struct{}
}

type cellMap struct {
	id       cluster.CellID
	mu       sync.Mutex
	holdings map[cluster.ShardID]admin.Holding
	err      error // why the last question failed
	asked    time.Time
	stale    bool
}

func (c *cellMap) doubt() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stale = true
}

func newMachines(of Source) (s *machines, err error) {
	s = &machines{
		cluster: of.Cluster, zone: of.Zone, cells: map[cluster.CellID]*cellMap{},
		failed: map[cluster.NodeID]time.Time{}, queued: map[cluster.NodeID]int{}, running: map[cluster.NodeID]chan struct{}{},
	}
	if s.admin, err = admin.Connect(of.Seeds, of.SecretFile); err != nil {
		return nil, err
	}
	s.network, err = transport.New(transport.Options{SecretFile: of.SecretFile}, func(*wire.Frame) {})
	return s, err
}

func (s *machines) close() { s.network.Close() }

// cellOf goes by the cell in which a shard's leader was last seen.
func (s *machines) cellOf(shard cluster.ShardID) *cellMap {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := s.cluster.Map().CellOf(shard)
	if s.cells[id] == nil {
		s.cells[id] = &cellMap{id: id}
	}
	return s.cells[id]
}

// holdings falls back on the last map, with an error, while a cell has no planner. The map must not be changed.
func (s *machines) holdings(ctx context.Context, cell *cellMap) (map[cluster.ShardID]admin.Holding, error) {
	cell.mu.Lock()
	defer cell.mu.Unlock()
	if age := time.Since(cell.asked); age > mapLife || (cell.stale && age > staleMapLife) {
		var holdings map[cluster.ShardID]admin.Holding
		if holdings, cell.err = s.admin.Holdings(ctx, cell.id); cell.err == nil {
			cell.holdings = holdings
		}
		cell.asked, cell.stale = time.Now(), false
	}
	return cell.holdings, cell.err
}

func (s *machines) locate(ctx context.Context, cell *cellMap, shard cluster.ShardID) (admin.Holding, error) {
	holdings, err := s.holdings(ctx, cell)
	return holdings[shard], err
}

// sample returns some shard's voters, and about how many machines hold shards, from the first cell that answers.
func (s *machines) sample(ctx context.Context) (voters []*cluster.Machine, count int, err error) {
	seen := map[cluster.NodeID]bool{}
	var cells []*cellMap
	for r := range s.cluster.Map().Over(cluster.AllHashes) {
		if cell := s.cellOf(r.Shard); !slices.Contains(cells, cell) {
			cells = append(cells, cell)
		}
	}
	for i := 0; i < len(cells) && len(voters) == 0; i++ {
		var holdings map[cluster.ShardID]admin.Holding
		holdings, err = s.holdings(ctx, cells[i])
		for _, holding := range holdings {
			if len(holding.Voters) > len(voters) {
				voters = holding.Voters
			}
			for _, m := range holding.Voters {
				seen[m.ID] = true
			}
		}
	}
	return voters, len(seen) * len(cells), err
}

func (s *machines) shun(m *cluster.Machine) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed[m.ID] = time.Now()
}

// rank puts the voters in the order in which to try them. With leaderFirst, a leader in good health comes before all others.
func (s *machines) rank(holding admin.Holding, leaderFirst bool) []*cluster.Machine {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	cost := func(drawbacks ...bool) (cost int) { // the worst comes first
		for _, drawback := range drawbacks {
			if cost *= 2; drawback {
				cost++
			}
		}
		return cost
	}
	unfit := func(m *cluster.Machine) int {
		return cost(m.Gone || now.Sub(s.failed[m.ID]) < shunFor, m.Leaving() || m.Ailing, leaderFirst && m.ID != holding.Leader, m.Zone != s.zone, m.OnDemand)
	}
	voters := slices.Clone(holding.Voters)
	rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	slices.SortStableFunc(voters, func(a, b *cluster.Machine) int {
		return cmp.Or(unfit(a)-unfit(b), s.queued[a.ID]-s.queued[b.ID], cost(a.ID == holding.Leader)-cost(b.ID == holding.Leader))
	})
	return voters
}

// queueAt waits until a machine may be given another task.
func (s *machines) queueAt(ctx context.Context, m *cluster.Machine) (leave func(), err error) {
	count := func(change int) chan struct{} {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.queued[m.ID] += change; s.running[m.ID] == nil {
			s.running[m.ID] = make(chan struct{}, tasksPerNode)
		}
		return s.running[m.ID]
	}
	select {
	case count(1) <- struct{}{}:
		return func() { <-count(-1) }, nil
	case <-ctx.Done():
		count(-1)
		return nil, ctx.Err()
	}
}
