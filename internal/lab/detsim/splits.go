package detsim

import (
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

const (
	twoOwners = "a hash has two owners"

	shardSplit   = "state: a shard splits"
	splitMissed  = "fault: a member is cut off as its shard splits"
	hollowLeft   = "hazard: a member passes a split without applying it"
	bornDoubtful = "hazard: a child is born doubtful"
)

// splits is what a run has seen of them.
type splits struct {
	// depths has the greatest that any replica has applied. Children are in the order of their births.
	depths   map[cluster.ShardID]cluster.Depth
	children []cluster.ShardID
	// left is how many more shards the run may order.
	left int
}

// shards lists every shard.
func (w *world) shards() []cluster.ShardID {
	var shards []cluster.ShardID
	for shard := range cluster.ShardID(w.spec.Shards) {
		shards = append(shards, shard)
	}
	return append(shards, w.splits.children...)
}

// span returns the rows that a shard owns by now.
func (w *world) span(shard cluster.ShardID) rows.Span {
	return w.spec.Hashes(shard, w.splits.depths[shard]).Span()
}

// shardOf returns the shard that owns a key by now.
func (w *world) shardOf(key string) cluster.ShardID {
	return w.owners.ShardOf(cluster.Hash([]byte(key)))
}

// keepSplitting orders splits every second or so, whatever else goes on, until faults stop.
func (w *world) keepSplitting() {
	if w.splits.left <= 0 {
		return
	}
	w.after(w.between(0, 2*time.Second), w.keepSplitting)
	shard := w.shardToSplit()
	if !w.orderSplit(shard) || len(w.nemesis.faults) == 0 || !w.chance(0.4) {
		return
	}
	for range pick(w, 1, 1, 2) {
		w.after(w.between(0, 3*w.roundTrip()), func() {
			if m := pick(w, w.members(shard)...); m != nil && m.up() && len(w.nemesis.faults) > 0 {
				w.note(splitMissed, "%s", m.name)
				pick(w, (*world).isolate, (*world).isolate, (*world).pause, (*world).restart, (*world).restartThree, (*world).blackout)(w, m)
			}
		})
	}
}

// splitAtRest splits a few shards, and waits for that. Stories and sieges need shards that stay as they are.
func (w *world) splitAtRest() {
	for range min(w.splits.left, 2) {
		shard := w.shardToSplit()
		if depth := w.splits.depths[shard]; w.orderSplit(shard) {
			w.await(6*time.Second, func() bool { return w.splits.depths[shard] > depth })
		}
	}
}

// shardToSplit has a liking for shards with keys.
func (w *world) shardToSplit() cluster.ShardID {
	shards := []cluster.ShardID{pick(w, w.shards()...)}
	if k := pick(w, w.traffic.keys...); k != nil {
		shards = append(shards, k.shard, k.shard)
	}
	if g := pick(w, w.cross.groups...); g != nil {
		shards = append(shards, pick(w, g.shards...))
	}
	return pick(w, shards...)
}

// orderSplit does as a planner would, and reports whether the shard has a leader to tell.
func (w *world) orderSplit(shard cluster.ShardID) bool {
	leader := w.leader(shard)
	if leader != nil {
		w.operator.send(leader, &wire.Order{Action: wire.SplitShard, Shard: shard, Version: leader.replicas[shard].version})
	}
	return leader != nil
}

// noteDepth takes in that a replica of a shard has reached a depth.
func (w *world) noteDepth(shard cluster.ShardID, depth cluster.Depth) {
	s := &w.splits
	if depth <= s.depths[shard] {
		return
	}
	if born := w.spec.BornAt(shard); born > 0 {
		w.noteDepth(w.spec.Parent(shard), born)
	}
	for child := range w.spec.Children(shard, s.depths[shard], depth) {
		w.note(shardSplit, "shard %d has the child %d", shard, child)
		s.children, s.depths[child], s.left = append(s.children, child), w.spec.BornAt(child), s.left-1
		w.ledger(child).inherit(w.ledger(shard))
	}
	s.depths[shard] = depth
	w.setOwners(w.owners.With(shard, depth))
}

// noteRecoveredDepth lets a recovery bring back a whole only if no replica is left of the children that it does not know.
func (w *world) noteRecoveredDepth(shard cluster.ShardID, depth cluster.Depth) {
	s := &w.splits
	if depth >= s.depths[shard] {
		return
	}
	s.depths[shard] = depth
	w.setOwners(w.owners.Undone(shard, depth))
	s.children = slices.DeleteFunc(s.children, func(child cluster.ShardID) bool {
		if w.owners.Has(child) {
			return false
		}
		for _, m := range w.machinesWhere(func(m *machine) bool { return m.up() && m.replicas[child] != nil }) {
			fail(twoOwners, "shard %d is rebuilt at depth %d, and %s has shard %d", shard, depth, m.name, child)
		}
		delete(s.depths, child)
		delete(w.ledgers, child)
		return true
	})
}

func (w *world) setOwners(owners cluster.Map) {
	w.owners = owners
	for _, k := range slices.Concat(w.traffic.keys, w.ballast) {
		k.shard = w.shardOf(k.name)
	}
	for _, g := range w.cross.groups {
		for i, key := range g.keys {
			g.shards[i] = w.shardOf(key)
		}
	}
}

// inherit gives a child the promises that its parent has made so far.
func (l *ledger) inherit(parent *ledger) {
	l.acked, l.rebuilds = parent.acked, slices.Clone(parent.rebuilds)
}

// checkOwners requires that a node's replicas, which are in the order of their rows, share no hash.
func (w *world) checkOwners(m *machine, replicas []*replica.Replica) {
	for i := 1; i < len(replicas) && len(w.splits.children) > 0; i++ {
		if a, b := replicas[i-1], replicas[i]; a.Hashes().Last >= b.Hashes().First {
			w.failInside(twoOwners, "%s has %v\nand %v", m.name, a, b)
		}
	}
}

// checkOwnRows requires that a shard writes only its own hashes.
func (w *world) checkOwnRows(m *machine, s *disk.ShardChanges) {
	for change := range s.Rows.All {
		if !s.Span.Contains(change.Key) {
			w.failInside(twoOwners, "shard %d on %s stores the row %q", s.Shard, m.name, change.Key)
		}
	}
}

// forebear returns a machine's replica of a shard, or else the one that has yet to give it that by a split.
func (w *world) forebear(m *machine, shard cluster.ShardID) *sighting {
	s := m.replicas[shard]
	for ; s == nil && w.spec.BornAt(shard) > 0; shard = w.spec.Parent(shard) {
		if s = m.replicas[w.spec.Parent(shard)]; s != nil && s.replica.Config().Depth >= w.spec.BornAt(shard) {
			return nil
		}
	}
	return s
}

// storedAs returns the shard under which a machine's disk has another's rows. Until a checkpoint that is a child's parent.
func (w *world) storedAs(m *machine, shard cluster.ShardID) (_ cluster.ShardID, stored bool) {
	for ; m.image.States[shard] == nil; shard = w.spec.Parent(shard) {
		if w.spec.BornAt(shard) == 0 {
			return 0, false
		}
	}
	return shard, true
}

// storedSpan returns the rows that a machine's disk has for a shard, which may be none.
func (w *world) storedSpan(m *machine, shard cluster.ShardID) rows.Span {
	if state := m.image.States[shard]; state != nil && w.spec.ID != 0 {
		return w.spec.Hashes(shard, decodeState(state).Config.Depth).Span()
	}
	return rows.Span{}
}

// divideBadBlocks follows a checkpoint. As in the store, both halves of a damaged shard count as damaged.
func (d *drive) divideBadBlocks(shards []disk.ShardChanges) {
	halves := map[cluster.ShardID]*badBlock{}
	for _, s := range shards {
		if bad := d.badBlockIn(s.Span); bad != nil && (bad.span.Contains(s.Span.Hi) || !s.Span.Contains(bad.span.Lo)) {
			inside, _ := rows.Part([]rows.Span{bad.hole}, []rows.Span{s.Span})
			half := &badBlock{s.Span, append(inside, rows.Span{Lo: s.Span.Lo, Hi: append(slices.Clip(s.Span.Lo), 0)})[0], bad.since}
			halves[s.Shard], d.found[half] = half, d.found[bad]
		}
	}
	maps.Copy(d.m.image.badBlocks, halves)
}
