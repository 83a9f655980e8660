// Package planner decides where a cell's replicas and leaders belong.
//
// A Planner is a state machine: the machine table, leaders' reports and the time
// go in, and orders come out. It keeps nothing on disk and its orders are only
// advice, so any node can start one from nothing. No call does work in
// proportion to the size of a wave: changes mark shards, and each Plan gets
// through a bounded number of them.
package planner

import (
	"math/rand/v2"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/tidwall/btree"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// orderTimeout is how long an order may go unanswered before it is decided again.
	orderTimeout = 300 * time.Millisecond
	// maxRetryDelay bounds the rest given to a shard that keeps ignoring orders.
	maxRetryDelay = 2 * time.Second
	// reviewEvery is how often timeouts on machines are checked.
	reviewEvery = 100 * time.Millisecond
	// lagCheckEvery is how often shards with a lagging member are assessed again.
	lagCheckEvery = 5 * time.Second
	// assessBudget bounds the shards assessed in one Plan.
	assessBudget = 768
	// orderBudget bounds the orders of one Plan.
	orderBudget = 256
)

// Machine is a row of the cell's table, with what this node thinks of it.
type Machine struct {
	cluster.Machine
	// SilentSince is the monotonic time when it stopped answering, or zero.
	SilentSince time.Duration
}

// Order is an order and the leader to send it to.
type Order struct {
	To cluster.NodeID
	wire.Order
}

// Planner plans one cell. It is not safe for concurrent use.
type Planner struct {
	spec cluster.Spec
	cell cluster.CellID
	self cluster.NodeID

	now, started time.Duration
	agreed       cluster.Millis
	// slack is added to every wait for a node's word.
	slack time.Duration

	fleet
	// shards has the cell's shards in order.
	shards []shard
	known  int
	routes routeLog

	// stale shards must be assessed again. Lagging ones have a member that is behind.
	stale, lagging    bitset.BitSet
	anyStale          bool
	reviewAt, checkAt time.Duration

	// sent lists the orders that may be unanswered, oldest first.
	sent []sentOrder
	out  []Order

	pacing   pacing
	repairs  repairs
	balancer balancer

	// standbys says that shards should have them.
	standbys   bool
	promotions promotions
	rebuild    rebuild
}

// sentOrder finds an order again when its time is up.
type sentOrder struct {
	shard *shard
	at    time.Duration
}

// New returns a planner that knows nothing of its cell yet.
func New(spec cluster.Spec, cell cluster.CellID, self cluster.NodeID, rnd *rand.Rand) *Planner {
	p := &Planner{spec: spec, cell: cell, self: self}
	p.byID = map[cluster.NodeID]*machine{}
	p.routes.epoch = rnd.Uint64() | 1
	p.repairs.line = btree.NewBTreeGOptions(ticket.before, btree.Options{NoLocks: true})
	p.repairs.backlogBy = map[fullZones]int64{}
	p.rebuild.placed, p.rebuild.sending = map[uint64]*machine{}, map[cluster.NodeID]int{}
	ids := spec.ShardsIn(cell)
	p.shards = make([]shard, len(ids))
	for i, id := range ids {
		p.shards[i].id, p.shards[i].index = id, uint(i)
	}
	return p
}

// shard returns nil for a shard that is not this cell's.
func (p *Planner) shard(id cluster.ShardID) *shard {
	if !p.spec.Has(id) || p.spec.CellOf(id) != p.cell {
		return nil
	}
	return &p.shards[uint32(id)/uint32(p.spec.Cells)]
}

// Advance sets the time. Call it before the other calls of a step.
func (p *Planner) Advance(mono time.Duration, agreed cluster.Millis) {
	if p.started == 0 {
		p.started = mono
	}
	p.now, p.agreed = mono, agreed
}

// SetSlack tells the planner by how much the failure detector's suspicion timeout has stretched.
func (p *Planner) SetSlack(slack time.Duration) { p.slack = slack }

// Busy reports whether Plan should be called every 10 to 20 ms. Otherwise five
// times a second is enough.
func (p *Planner) Busy() bool {
	r := &p.repairs
	return p.anyStale || len(p.sent) > 0 || p.promotions.due.Any() || p.balancer.wanted[0].standbys || (r.line.Len() > 0 && (r.copies > 0 || r.stirred))
}

// Plan returns the orders to send now. The caller owns the slice.
func (p *Planner) Plan() []Order {
	if p.now >= p.reviewAt {
		p.review()
	}
	if p.now >= p.checkAt {
		p.checkAt = p.now + lagCheckEvery
		p.markStale(&p.lagging)
		p.tidyRebuild()
	}
	p.expireOrders()
	p.assessStale()
	p.setPace()
	p.promote()
	p.repair()
	p.balance()
	out := p.out
	p.out = nil
	return out
}

func (p *Planner) markStale(shards *bitset.BitSet) {
	if shards.Any() {
		p.stale.InPlaceUnion(shards)
		p.anyStale = true
	}
}

func (p *Planner) assessStale() {
	if !p.anyStale {
		return
	}
	i, ok := p.stale.NextSet(0)
	for n := 0; ok && n < assessBudget; n++ {
		p.update(&p.shards[i], func() {})
		i, ok = p.stale.NextSet(i + 1)
	}
	p.anyStale = ok
}

// send gives a shard's leader an order. The shard gets no other until this one
// is answered or its time is up.
func (p *Planner) send(s *shard, o order) {
	o.at = p.now
	if o.action == wire.AddReplica || o.standby {
		p.pacing.credit = max(p.pacing.credit-1, 0)
	}
	p.update(s, func() { s.order = o })
	p.sent = append(p.sent, sentOrder{s, p.now})
	out := Order{s.leader.ID, wire.Order{Action: o.action, Shard: s.id, Version: s.config.Version, Replica: o.replica, Standby: o.standby && o.action == wire.AddReplica}}
	if o.to != nil {
		out.Node = o.to.ID
	}
	p.out = append(p.out, out)
}

func (p *Planner) expireOrders() {
	for ; len(p.sent) > 0; p.sent = p.sent[1:] {
		s, at := p.sent[0].shard, p.sent[0].at
		if !s.ordered() || s.order.at != at {
			continue
		}
		if p.now-at < orderTimeout+p.slack {
			return
		}
		// A shard that cannot change, say for want of a quorum, must not keep
		// others out of the destinations' windows.
		p.update(s, func() {
			s.order = order{}
			s.retryAt = p.now + min(time.Duration(s.ignored/2)*orderTimeout, maxRetryDelay)
			s.ignored++
		})
		p.stir()
	}
}
