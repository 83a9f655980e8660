package command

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
// A large collection that is deleted leaves a head of garbageRows, named by its ownerID
// and then its hash. All those lie at the shard's first hash, as a queue. In the data of
// the first two releases the name is only the ownerID, and the head lies at the collection's own
// hash, where it is found as an expired key is.

const (
	// eagerRows and eagerBytes bound what is deleted along with a key. A larger
	// collection is left to the sweep, so that no DEL or SET is slow.
	eagerRows  = 256
	eagerBytes = 1 << 20
	// sweptBytes of a row count as one more row in a step's limit.
	sweptBytes = 2 << 10
	// sweptMembers is the most fields with rows, or detached scores, that a step removes. Each takes up to two reads from the disk.
	sweptMembers = 128

	queuedNameLen = idLen + 8
)

// discard gets rid of the rows of a collection that has lost its key.
func (x *request) discard(hash uint64, s *shape) {
	if s.allRows() == 0 {
		return
	}
	before := x.AddedBytes
	// Many small collections add up, and one may still lie among too many rows that were deleted earlier.
	small := s.allRows() <= eagerRows && s.bytes <= eagerBytes && len(x.Tx.Changes()) < lightWork
	if span := s.id.span(hash, 0, parts); small && x.atHand(span) && x.deleteRows(span, lightWork) == nil {
		return
	}
	h := head{hash: x.firstHashOf(hash), class: garbageRows, name: binary.BigEndian.AppendUint64(s.id[:], hash)}
	x.Dead = true
	x.putHead(&h)
	x.ExcusedBytes += s.rowBytes() + x.AddedBytes - before
}

// deleteRows deletes about limit of a span's rows. It returns the row to go on from, or nil if that was all.
func (x *request) deleteRows(span rows.Span, limit int) (rest []byte) {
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
	x.work += deletions / deletionsPerWork
	for i, key := range keys {
		x.delete(key, sizes[i])
	}
	return rest
}

// removal adapts a command that only removes members. It may still add bytes, as
// when a longer member becomes the first of a node, but a full machine must take it.
func removal(run func(*request, Args) error) func(*request, Args) error {
	return func(x *request, args Args) error {
		before, stored := x.AddedBytes-x.ExcusedBytes, x.StoredBytes
		err := run(x, args)
		x.ExcusedBytes, x.StoredBytes = max(x.ExcusedBytes, x.AddedBytes-before), stored
		return err
	}
}

// retiming adapts a command that sets the lifetimes of fields. With one that has passed it is a removal.
func retiming(run func(*request, Args) error) func(*request, Args) error {
	return func(x *request, args Args) error {
		added, stored := x.AddedBytes, x.StoredBytes
		err := run(x, args)
		if x.AddedBytes < added {
			x.StoredBytes = stored
		}
		return err
	}
}

// gone reports whether a stored head is no key and no marker. What has expired has an empty record.
func (h *head) gone() bool { return !h.exists() && h.expiry == 0 }

// FindGarbage implements eval.Evaluator.
func (e *Evaluator) FindGarbage(c *eval.Call, s eval.Search, limit int) (f eval.Findings) {
	x := e.begin(c)
	defer survive(x, &c.Err)
	if s.Alarms != 0 {
		return findAlarmed(x, s, limit)
	}
	from, to := s.From, x.Span.Hi
	if first := rowHash(x.Span.Lo); s.Dead {
		if to = appendRowKey(nil, first, garbageRows+1, nil); len(from) == 0 {
			from = appendRowKey(nil, first, garbageRows, nil)
		}
	}
	f.Next = x.walk(from, to, limit, func(h *head) {
		x.work += h.size / sweptBytes
		if due := h.gone() || x.expired(h.nextExpiry()); due && (spared(x, h) || (x.Locks != nil && x.lockedOut(h.appendKey(nil)))) {
			x.NextExpiry = cluster.Earliest(x.NextExpiry, x.Now) // for the next pass
			f.KeptBytes += int64(h.size)
		} else if due {
			f.Garbage = append(f.Garbage, eval.Garbage{Row: h.appendKey(nil), Shared: x.sharedWith(h)})
		} else {
			f.KeptBytes += int64(h.size)
			x.NextExpiry = cluster.Earliest(x.NextExpiry, h.nextExpiry())
		}
	})
	return f
}

// sharedWith returns the row of counts if sweeping a head changes that, and otherwise nil.
func (x *request) sharedWith(h *head) []byte {
	if h.db == 0 || !h.gone() {
		return nil
	}
	counts := keyCounts{x}.row(eval.Light)
	return counts.appendKey(nil)
}

// RemoveGarbage implements eval.Evaluator. What it has begun comes last in what is left.
func (e *Evaluator) RemoveGarbage(c *eval.Call, all []eval.Garbage, limit int) (left []eval.Garbage) {
	s := sweeper{x: e.begin(c), limit: limit, members: sweptMembers}
	defer survive(s.x, &c.Err)
	s.x.counter = eval.Light // whose row the garbage names
	for len(all) > 0 && s.room() > 0 && s.members > 0 {
		g := all[0]
		if all = all[1:]; !s.remove(&g) {
			left = append(left, g)
		} else if g.Alarm != nil {
			resetAlarm(s.x, &g)
		}
		events{s.x}.swept()
	}
	return slices.Concat(all, left)
}

// sweeper is one step of removal.
type sweeper struct {
	x *request
	// limit is the rows that the step may delete, and members is what is left of sweptMembers.
	limit, members int
}

// room returns how many more rows may go. A row takes a read or two beside its deletion.
func (s *sweeper) room() int {
	x := s.x
	return s.limit - max(len(x.Tx.Changes())-int(x.AddedBytes/sweptBytes), x.work/4)
}

// remove reports whether it is done with some garbage. A write may have come since that was found.
func (s *sweeper) remove(g *eval.Garbage) (done bool) {
	x, h := s.x, parseHead(g.Row)
	if h.bornAt() != 0 {
		moveHorizon(x)
	}
	if spared(x, &h) || x.lockedOut(g.Row) {
		x.NextExpiry = cluster.Earliest(x.NextExpiry, x.Now)
		return true
	}
	if !x.Span.Contains(g.Row) || x.read(&h) != nil || h.size == 0 {
		return true
	}
	switch {
	case !h.gone() && !x.expired(h.nextExpiry()):
		x.NextExpiry = cluster.Earliest(x.NextExpiry, h.nextExpiry()) // the search may have had a later time, and then has not noted it
		return true
	case !h.gone():
		return s.removeMembers(&h)
	case h.db != 0 && g.Shared == nil:
		g.Shared = x.sharedWith(&h) // the last of its fields has expired meanwhile
		return false
	case h.isArming() && !s.arm(&h):
		return false
	case h.class == garbageRows && len(h.name) >= idLen:
		hash := h.hash
		if len(h.name) == queuedNameLen {
			hash = binary.BigEndian.Uint64(h.name[idLen:])
		}
		span := ownerID(h.name).span(hash, 0, parts)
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
	x.remove(&h)
	return true
}

// removeMembers removes some of the members that a key stores and no longer has, and reports
// whether that was all. No reader can tell, so the key keeps its stamp.
func (s *sweeper) removeMembers(h *head) (done bool) {
	before := s.x.mark()
	c := s.x.collectionOf(h, h.kind.family())
	if c.family == hashKind {
		done = s.removeFields(c)
	} else {
		done = s.removeDetached(c)
	}
	if c.pack() != nil || !c.changed {
		s.x.undo(before)
		return true
	}
	s.x.putHead(&c.head)
	return done
}

func (s *sweeper) removeFields(c *collection) (done bool) {
	for i, item := range c.slice(0, min(c.lapsed, s.members), false) {
		if i > 0 && s.room() <= 0 {
			break
		}
		if c.drop(item[scoreLen:]); c.allRows() > 0 {
			s.members--
		}
	}
	return c.lapsed == 0
}
