package commandtest

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/router"
)

// spareIDs is the room for children.
const spareIDs = 256

// Split halves the shard that owns a hash, and reports whether it could: it must hold no lock, and its child's id be low.
// The cluster's Map shows that only after the next call there.
func (c *Cluster) Split(hash uint64) bool {
	id, _ := c.lockOwner(hash)
	c.splitting.Lock()
	owners, s := *c.owners.Load(), c.shards[id]
	whole := owners.Range(id)
	child := c.Spec().Child(id, whole.Depth)
	can := int(child) < len(c.shards) && !s.txns.AnyPrepared() && len(c.blocked[id]) == 0
	if can {
		c.shards[child] = s.halve(whole.HashRange)
		c.owners.Store(new(owners.With(id, whole.Depth+1)))
	}
	c.splitting.Unlock()
	c.locks[id].Unlock()
	return can
}

func (s *Shard) halve(whole cluster.HashRange) *Shard {
	lower, upper := whole.Halves()
	d := eval.Division{Middle: upper.Span().Lo, From: s.Span.Lo}
	for last := false; !last; {
		last = !s.Span.Contains(d.From)
		s.evaluator.Divide(s.begin(cluster.Millis(time.Now().UnixMilli())-s.Lead, true, eval.Large), &d, eval.DivisionStep{Last: last})
		s.end()
	}
	child := NewShard(upper)
	child.Rows, child.Keys, child.Bytes, child.Lead, child.Format = rows.Merge(rows.NewLayer(), s.Rows.Within(child.Span)), d.AllKeys(), d.Bytes, s.Lead, s.Format
	child.stamp, child.deleted, child.due, child.outbox.Notifying = s.stamp, s.stamp, s.due, s.outbox.Notifying
	child.shut = s.shut
	s.Span, s.Rows, s.Keys, s.Bytes = lower.Span(), rows.Merge(rows.NewLayer(), s.Rows.Within(lower.Span())), s.Keys-child.Keys, s.Bytes-child.Bytes
	return child
}

// lockOwner locks the shard that owns a hash, and returns it with a map that has its range.
func (c *Cluster) lockOwner(hash uint64) (cluster.ShardID, *cluster.Map) {
	for {
		id := c.owners.Load().ShardOf(hash)
		c.locks[id].Lock()
		if owners := c.owners.Load(); owners.ShardOf(hash) == id {
			return id, owners
		}
		c.locks[id].Unlock()
	}
}

// lockFor locks a call's shard, unless the call is for a range that has split.
func (c *Cluster) lockFor(call router.Call) (id cluster.ShardID, served bool) {
	id, owners := c.lockOwner(call.Hashes().First)
	if depth := owners.Range(id).Depth; c.Map().Range(id).Depth < depth {
		c.splitting.Lock()
		c.heard.Store(new(c.Map().With(id, depth)))
		c.splitting.Unlock()
	}
	if served = owners.Serving(call.Hashes()) != nil; !served {
		c.locks[id].Unlock()
	}
	return id, served
}
