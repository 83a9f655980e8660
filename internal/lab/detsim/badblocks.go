package detsim

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
)

const (
	// scrubTime is how long a running node takes to find a bad block that no read meets.
	scrubTime = 3 * time.Second

	badBlockRead     = "hazard: a read meets a bad block"
	badBlockReplaced = "hazard: a replica with a bad block is deleted or replaced"
)

var errBadBlock = errors.New("a block fails its check")

// badBlock makes the stored rows in a hole of a replica's span unreadable, until it is mended, deleted or replaced.
type badBlock struct {
	span, hole rows.Span
	since      time.Duration
}

// spoilBlocks gives one to three replicas of a shard a bad block. For the promise each is as good as lost.
func (w *world) spoilBlocks(m *machine) {
	shard, ok := w.shardOn(m)
	if !ok {
		return
	}
	members := w.members(shard)
	for _, m := range members[:min(len(members), pick(w, 1, 1, 3))] {
		if _, stored := m.image.States[shard]; stored && m.image.badBlocks[shard] == nil && w.mayLose(m) {
			w.note("fault: bad block", "%s, shard %s", m.name, shardName(shard))
			span := w.storedSpan(m, shard)
			m.image.badBlocks[shard] = &badBlock{span, w.drawHole(m.image.rows, span), w.now}
		}
	}
}

// drawHole returns a part of a span that ends at rows, or at the span's own ends. It takes half of the rows on average.
func (w *world) drawHole(t table, span rows.Span) rows.Span {
	bounds := [][]byte{span.Lo}
	t.Scan(span, func(key, _ []byte) bool {
		bounds = append(bounds, key)
		return true
	})
	bounds = slices.CompactFunc(append(bounds, span.Hi), bytes.Equal)
	a, b := w.rand.IntN(len(bounds)-1), w.rand.IntN(len(bounds)-1)
	return rows.Span{Lo: bounds[pick(w, 0, min(a, b))], Hi: bounds[max(a, b)+1]}
}

// spareLastCopies takes back the bad blocks of a shard that later losses have left with no
// readable voter. Only a backup could bring that one back.
func (w *world) spareLastCopies() {
	for _, shard := range w.shards() {
		readable := func(member cluster.Member) bool {
			_, s := w.survivor(shard, &member, harm{})
			return s != nil && votes(&member)
		}
		if !slices.ContainsFunc(w.ledger(shard).newest().Members, readable) {
			for _, m := range w.machines {
				delete(m.image.badBlocks, shard)
			}
		}
	}
}

// badBlockIn returns the bad block of the shard where a span begins. An heir's span lies within that of the
// shard that it came from, so two can match. The one with the higher shard number then counts.
func (d *drive) badBlockIn(span rows.Span) (found *badBlock) {
	var foundIn cluster.ShardID
	for shard, bad := range d.m.image.badBlocks {
		if bad.span.Contains(span.Lo) && (found == nil || shard > foundIn) {
			found = bad
			foundIn = shard
		}
	}
	return found
}

func (d *drive) Damaged(span rows.Span) bool {
	bad := d.badBlockIn(span)
	return bad != nil && (d.found[bad] || d.p.w.now > max(bad.since, d.opened)+scrubTime)
}

func (d *drive) Snapshot(span rows.Span) disk.Snapshot {
	if bad := d.badBlockIn(span); bad != nil && !d.inspected {
		return &spoiltRows{table: d.clone(), drive: d, bad: bad}
	}
	return d.clone()
}

// bequeathBadBlocks leaves each heir the part of a hole that lies among its rows.
func (d *drive) bequeathBadBlocks(heirs []disk.ShardChanges) {
	for _, heir := range heirs {
		bad := d.badBlockIn(heir.Span)
		if bad == nil {
			continue
		}
		inside, _ := rows.Part([]rows.Span{bad.hole}, []rows.Span{heir.Span})
		if len(inside) > 0 {
			d.m.image.badBlocks[heir.Shard] = &badBlock{heir.Span, inside[0], d.p.w.now}
		}
	}
}

// forgetBadBlocks follows a durable change.
func (d *drive) forgetBadBlocks(c *change) {
	maps.DeleteFunc(d.m.image.badBlocks, func(shard cluster.ShardID, bad *badBlock) bool {
		_, touched := c.states[shard]
		refilled := slices.ContainsFunc(c.shards, func(s disk.ShardChanges) bool { return s.Shard == shard && s.Whole })
		replaced := refilled || (touched && c.kind.moves())
		d.p.w.reachedIf(replaced, badBlockReplaced)
		d.p.w.reachedIf(bad == c.mended, badBlockMended)
		return replaced || bad == c.mended
	})
}

// spoiltRows is a snapshot in which bad rows seem to be missing, as in the store. Only Close tells.
type spoiltRows struct {
	table
	drive *drive
	bad   *badBlock
	err   error
}

// metBadBlockNear reports whether a read has failed in the rows of the founding shard that a shard comes from.
func (d *drive) metBadBlockNear(shard cluster.ShardID) bool {
	spec := d.p.w.spec
	family := spec.FoundingMap().Span(spec.Root(shard))
	return slices.ContainsFunc(d.m.metBadBlocks, func(bad *badBlock) bool { return family.Contains(bad.span.Lo) })
}

func (s *spoiltRows) readable(key []byte) bool {
	if s.bad.hole.Contains(key) {
		s.drive.p.w.reached[badBlockRead]++
		if m := s.drive.m; !slices.Contains(m.metBadBlocks, s.bad) {
			m.metBadBlocks = append(m.metBadBlocks, s.bad)
		}
		s.err, s.drive.found[s.bad] = errBadBlock, true
		return false
	}
	return true
}

func (s *spoiltRows) Get(key []byte) ([]byte, bool) {
	if !s.readable(key) {
		return nil, false
	}
	return s.table.Get(key)
}

func (s *spoiltRows) Scan(span rows.Span, visit func(key, value []byte) bool) {
	s.table.Scan(span, func(key, value []byte) bool { return s.readable(key) && visit(key, value) })
}

func (s *spoiltRows) Close() error { return s.err }

func (s *spoiltRows) Clone() disk.Snapshot {
	return &spoiltRows{table: s.table, drive: s.drive, bad: s.bad}
}
