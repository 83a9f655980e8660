package serve

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/invariant"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// This file is what becomes of a shard's state and requests once its split has committed.

// Halve takes the upper half's share out of a ledger, and returns that half's own, as of an index.
// It has no replies, since a repeat goes to the id that had the first attempt.
func (l *Ledger) Halve(d *entry.Division, index uint64) Ledger {
	l.Keys, l.Bytes, l.Place = l.Keys-d.Keys, l.Bytes-d.Bytes, nil
	return Ledger{
		Time: l.Time, Trails: l.Trails, Told: l.Told, Keys: d.Keys, Bytes: d.Bytes, NextExpiry: l.NextExpiry, Shut: l.Shut,
		Txns: l.Txns.ForChild(), Outbox: l.Outbox.forChild(index), Feed: l.Feed.forChild(index), deleted: index,
	}
}

// Halve leaves a shard the lower half of its hashes, and gives a new one the upper half's rows that the disk may lack.
func (s *Shard) Halve(child *Shard) { child.recent.Top, child.outage = s.Shed(child.span), s.outage }

// Shed is Halve, but returns those rows.
func (s *Shard) Shed(upper rows.Span) *rows.Layer {
	s.hashes, _ = s.hashes.Halves()
	s.span = s.hashes.Span()
	shed := rows.Merge(s.recent.Top.Within(upper), s.frozen.Top.Within(upper))
	s.recent.Top, s.frozen.Top = s.recent.Top.Within(s.span), s.frozen.Top.Within(s.span)
	return shed
}

// Halved ends a leader's work on the whole shard, and returns its successor for the lower half in the same term.
// That must be opened. The split is at an index.
func (l *Leader) Halved(index uint64) *Leader {
	invariant.Check(len(l.batch) == 0, "nothing follows a split until it is applied")
	writes := line{}
	for len(l.waiters) > 0 {
		if q := l.room.take(&l.waiters, 0); q.again {
			l.shard.hold(&q)
		} else {
			l.room.join(&writes, &q, unsaved)
		}
	}
	l.Resign()
	next := l.shard.Lead(l.office, l.term, index)
	next.feeding.unneeded = l.feeding.unneeded
	next.last, next.waiters, next.saved = l.last, writes, l.saved
	return next
}

// revive is TakeErrand for a shard that is not here. If a recovery has undone its split, the transactions that name it
// would stay open for ever. So the shard that has its hashes splits again, and a repeat of the errand finds it.
func (f *Front) revive(id cluster.ShardID) (taken bool, leader cluster.NodeID) {
	for ; f.Spec.BornAt(id) > 0; id = f.Spec.Parent(id) {
		switch s := f.host.Shard(f.Spec.Parent(id)); {
		case s == nil || s.depth() >= f.Spec.BornAt(id) || !s.group.Config().Rebuilt():
		case s.leader == nil:
			return false, s.group.LiveLeader()
		default:
			s.leader.Divide()
			return true, 0
		}
	}
	return false, 0
}

func (s *Shard) depth() cluster.Depth { return s.group.Config().Depth }

// fits reports whether a request was sent for the shard's depth. What comes from another shard has none.
func (s *Shard) fits(q *request) bool {
	return q.Depth == s.depth() || q.isErrand() || q.delivery != nil
}

// refuseDepth answers a request that does not fit, and whose reply the shard does not remember.
func (l *Leader) refuseDepth(q *request) {
	_, abandoned := l.tip.Recall(q.from, q.Seq)
	switch {
	case q.Depth > l.shard.depth():
		l.shard.refuse(q, wire.NotLeader) // a later leader has split it
	case q.Write && (abandoned || q.Deadline < l.shardTime()):
		l.refuseByTime(q, wire.Late) // its reply may have been forgotten
	case l.saved < l.first:
		l.shard.hold(q)
	default:
		l.shard.refuse(q, wire.Split)
	}
}
