package keyspace

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// This file finds and removes garbage: rows that no request can see any more. The
// leader decides when (replica/sweep.go).
//
// A large collection that is deleted leaves a head of GarbageRows, named by its OwnerID
// and then its hash. All those lie at the shard's first hash, as a queue. In the data of
// the first two releases the name is only the OwnerID, and the head lies at the collection's own
// hash, where it is found as an expired key is.

const (
	// EagerRows and eagerBytes bound what is deleted along with a key. A larger
	// collection is left to the sweep, so that no DEL or SET is slow.
	EagerRows  = 256
	eagerBytes = 1 << 20
	// sweptBytes of a row count as one more row in a step's limit.
	sweptBytes = 2 << 10
	// sweptMembers is the most fields with rows, or detached scores, that a step removes. Each takes up to two reads from the disk.
	sweptMembers = 128

	queuedNameLen = IDLen + 8
)

// discard gets rid of the rows of a collection that has lost its key.
func (x *Access) discard(hash uint64, s *Shape) {
	if s.AllRows() == 0 {
		return
	}
	before := x.AddedBytes
	// Many small collections add up, and one may still lie among too many rows that were deleted earlier.
	small := s.AllRows() <= EagerRows && s.Bytes <= eagerBytes && len(x.Tx.Changes()) < LightWork
	if span := s.ID.span(hash, 0, parts); small && x.atHand(span) && x.deleteRows(span, LightWork) == nil {
		return
	}
	h := Head{Hash: x.FirstHashOf(hash), Class: GarbageRows, Name: binary.BigEndian.AppendUint64(s.ID[:], hash)}
	x.Dead = true
	x.PutHead(&h)
	x.ExcusedBytes += s.RowBytes() + x.AddedBytes - before
}

// deleteRows deletes about limit of a span's rows. It returns the row to go on from, or nil if that was all.
func (x *Access) deleteRows(span rows.Span, limit int) (rest []byte) {
	var keys [][]byte
	var sizes []int
	deletions := 0
	x.Tx.ScanAll(span, func(key, value []byte) bool {
		switch size := len(key) + len(value); {
		case limit <= deletions/deletionsPerWork:
			rest = bytes.Clone(key)
		case value == nil:
			deletions++
		default:
			keys, sizes = append(keys, bytes.Clone(key)), append(sizes, size)
			limit -= 1 + size/sweptBytes
		}
		return rest == nil
	})
	x.Work += deletions / deletionsPerWork
	for i, key := range keys {
		x.delete(key, sizes[i])
	}
	return rest
}

// gone reports whether a stored head is no key and no marker. What has expired has an empty record.
func (h *Head) gone() bool { return !h.Exists() && h.Expiry == 0 }

// A Housekeeper knows the hidden heads that need more of the sweep than to be deleted when they expire.
// Like an Observer, it takes heads by value.
type Housekeeper interface {
	// Spares reports whether the sweep must leave a head alone, however long ago it expired.
	Spares(h Head) bool
	// Reached is called before the sweep asks whether it may remove a head, whose row it has not read yet.
	Reached(h Head)
	// Arm takes a step of about so many rows for the head with ArmingName. The head goes once that reports true.
	Arm(h Head, room int) (done bool)
	// Swept is called after each turn at some garbage, and says whether that was the last.
	Swept(g eval.Garbage, done bool)
}

// FindGarbage is eval.Evaluator's, for any search but one by alarms.
func (x *Access) FindGarbage(k Housekeeper, s eval.Search, limit int) (f eval.Findings) {
	from, to := s.From, x.Span.Hi
	if first := RowHash(x.Span.Lo); s.Dead {
		if to = AppendRowKey(nil, first, GarbageRows+1, nil); len(from) == 0 {
			from = AppendRowKey(nil, first, GarbageRows, nil)
		}
	}
	f.Next = x.Walk(from, to, limit, func(h *Head) {
		x.Work += h.Size / sweptBytes
		if due := h.gone() || x.HasExpired(h.NextExpiry()); due && (k.Spares(*h) || (x.Locks != nil && x.LockedOut(h.AppendKey(nil)))) {
			x.NextExpiry = cluster.Earliest(x.NextExpiry, x.Now) // for the next pass
			f.KeptBytes += int64(h.Size)
		} else if due {
			f.Garbage = append(f.Garbage, eval.Garbage{Row: h.AppendKey(nil), Shared: x.sharedWith(h)})
		} else {
			f.KeptBytes += int64(h.Size)
			x.NextExpiry = cluster.Earliest(x.NextExpiry, h.NextExpiry())
		}
	})
	return f
}

// sharedWith returns the row of counts if sweeping a head changes that, and otherwise nil.
func (x *Access) sharedWith(h *Head) []byte {
	if h.DB == 0 || !h.gone() {
		return nil
	}
	counts := keyCounts{x}.row(eval.Light)
	return counts.AppendKey(nil)
}

// RemoveGarbage is eval.Evaluator's. What it has begun comes last in what is left.
func (x *Access) RemoveGarbage(k Housekeeper, all []eval.Garbage, limit int) (left []eval.Garbage) {
	s := sweeper{x: x, keeper: k, limit: limit, members: sweptMembers}
	x.counter = eval.Light // whose row the garbage names
	for len(all) > 0 && s.room() > 0 && s.members > 0 {
		g := all[0]
		all = all[1:]
		done := s.remove(&g)
		if !done {
			left = append(left, g)
		}
		k.Swept(g, done)
	}
	return slices.Concat(all, left)
}

// sweeper is one step of removal.
type sweeper struct {
	x      *Access
	keeper Housekeeper
	// limit is the rows that the step may delete, and members is what is left of sweptMembers.
	limit, members int
}

// room returns how many more rows may go. A row takes a read or two beside its deletion.
func (s *sweeper) room() int {
	x := s.x
	return s.limit - max(len(x.Tx.Changes())-int(x.AddedBytes/sweptBytes), x.Work/4)
}

// remove reports whether it is done with some garbage. A write may have come since that was found.
func (s *sweeper) remove(g *eval.Garbage) (done bool) {
	x, h := s.x, ParseHead(g.Row)
	s.keeper.Reached(h)
	if s.keeper.Spares(h) || x.LockedOut(g.Row) {
		x.NextExpiry = cluster.Earliest(x.NextExpiry, x.Now)
		return true
	}
	if !x.Span.Contains(g.Row) || x.ReadHead(&h) != nil || h.Size == 0 {
		return true
	}
	switch {
	case !h.gone() && !x.HasExpired(h.NextExpiry()):
		x.NextExpiry = cluster.Earliest(x.NextExpiry, h.NextExpiry()) // the search may have had a later time, and then has not noted it
		return true
	case !h.gone():
		return s.removeMembers(&h)
	case h.DB != 0 && g.Shared == nil:
		g.Shared = x.sharedWith(&h) // the last of its fields has expired meanwhile
		return false
	case h.isArming() && !s.keeper.Arm(h, s.room()):
		return false
	case h.Class == GarbageRows && len(h.Name) >= IDLen:
		hash := h.Hash
		if len(h.Name) == queuedNameLen {
			hash = binary.BigEndian.Uint64(h.Name[IDLen:])
		}
		span := OwnerID(h.Name).span(hash, 0, parts)
		if g.Rest != nil {
			span.Lo = g.Rest
		}
		if !x.Span.Contains(span.Lo) {
			break // they went with a split
		}
		if g.Rest = x.deleteRows(span, s.room()); g.Rest != nil {
			return false
		}
	}
	x.Remove(&h)
	return true
}

// removeMembers removes some of the members that a key stores and no longer has, and reports
// whether that was all. No reader can tell, so the key keeps its stamp.
func (s *sweeper) removeMembers(h *Head) (done bool) {
	before := s.x.Savepoint()
	c := s.x.CollectionOf(h, h.Kind.Family())
	if c.Family == HashKind {
		done = s.removeFields(c)
	} else {
		done = s.removeDetached(c)
	}
	if c.pack() != nil || !c.Changed {
		s.x.Undo(before)
		return true
	}
	s.x.PutHead(&c.Head)
	c.handOverEdits()
	return done
}

func (s *sweeper) removeFields(c *Collection) (done bool) {
	for i, item := range c.Slice(0, min(c.lapsed, s.members), false) {
		if i > 0 && s.room() <= 0 {
			break
		}
		if c.Drop(item[ScoreLen:]); c.AllRows() > 0 {
			s.members--
		}
	}
	return c.lapsed == 0
}
