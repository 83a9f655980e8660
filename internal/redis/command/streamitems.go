package command

import (
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// This file turns a stream into the items of backups, payloads and RDB files, and back.

// eachItem gives all of the stream, with its times as they are stored, until visit returns false.
func (s *stream) eachItem(visit func(rdb.StreamItem) bool) {
	s.Browsing = true
	wanted := true
	give := func(it rdb.StreamItem) bool {
		wanted = wanted && visit(it)
		return wanted
	}
	give(rdb.StreamItem{Kind: rdb.StreamStart, Following: s.length, Count: int64(s.runLength())})
	s.entries().each(s.held(), false, func(name, fields []byte) bool {
		return give(rdb.StreamItem{Kind: rdb.StreamEntry, ID: rdb.StreamID(idNamed(name)), Text: fields})
	})
	groups := s.groups().all()
	give(rdb.StreamItem{Kind: rdb.StreamState, ID: rdb.StreamID(s.last), Count: s.added, Deleted: rdb.StreamID(s.deleted), Following: groups.Len()})
	s.groups().each(groups, false, func(name, value []byte) bool {
		g := s.decodeGroup(name, value)
		pending, consumers := g.pending().all(), g.consumers().all()
		give(rdb.StreamItem{Kind: rdb.StreamGroup, Text: name, ID: rdb.StreamID(g.delivered), Count: g.read, Following: pending.Len(), Consumers: consumers.Len()})
		g.pending().each(pending, false, func(name, value []byte) bool {
			d := decodeDelivery(name, value)
			return give(rdb.StreamItem{Kind: rdb.StreamPending, ID: rdb.StreamID(d.id), Count: d.count, Time: int64(d.at)})
		})
		g.consumers().each(consumers, false, func(name, value []byte) bool {
			c := g.decodeConsumer(name, value)
			owned := c.owned().all()
			give(rdb.StreamItem{Kind: rdb.StreamConsumer, Text: name, Time: int64(c.seen), Active: int64(c.active), Following: owned.Len()})
			c.owned().each(owned, false, func(name, _ []byte) bool {
				return give(rdb.StreamItem{Kind: rdb.StreamOwned, ID: rdb.StreamID(idNamed(name))})
			})
			return wanted
		})
		return wanted
	})
}

// shiftStreamItem moves the times among an item's numbers to another scale.
func shiftStreamItem(numbers []byte, by cluster.Millis) []byte {
	it, _ := rdb.StreamItemOf(rdb.Member{Value: numbers})
	if it.Time == 0 && it.Active == 0 {
		return numbers
	}
	it.Time, it.Active = int64(keyspace.Shifted(cluster.Millis(it.Time), by)), int64(keyspace.Shifted(cluster.Millis(it.Active), by))
	return it.Member().Value
}

// streamBuilding is how far a stream has come that arrives in several entries.
type streamBuilding struct {
	// taken counts the items, and unowned the pending entries whose consumer is yet to come.
	taken   int
	unowned uint64
	// group and consumer came last.
	group, consumer []byte
}

// addItems is addEntry for a stream, but for the commit.
func (s *stream) addItems(e *Entry) error {
	s.Changed = true
	for v := range slices.Chunk(e.Values, 2) {
		it, ok := rdb.StreamItemOf(rdb.Member{Name: v[0], Value: v[1]})
		if !ok || !s.addItem(&it) || s.x.Exceeded() != nil {
			return cmp.Or[error](s.Err(), errFormat)
		}
	}
	switch s.building.taken += e.Members(); {
	case e.More:
	case s.building.unowned > 0:
		return errFormat
	default:
		s.building = streamBuilding{}
	}
	s.close()
	return nil
}

// addItem reports whether an item fits those before it.
func (s *stream) addItem(it *rdb.StreamItem) bool {
	id, b := streamID(it.ID), &s.building
	switch it.Kind {
	case rdb.StreamStart:
		return true
	case rdb.StreamEntry:
		fits := s.last.before(id)
		s.add(id, it.Text)
		return fits
	case rdb.StreamState:
		fits := !id.before(s.last)
		s.last, s.added, s.deleted = id, it.Count, streamID(it.Deleted)
		return fits
	case rdb.StreamGroup:
		if b.group = it.Text; it.Count == rdb.Unrecorded {
			it.Count = s.addedUpTo(id)
		}
		return b.unowned == 0 && s.addGroup(it.Text, id, it.Count) == nil
	}
	g := s.group(b.group)
	switch {
	case g == nil:
		return false
	case it.Kind == rdb.StreamPending:
		b.unowned++
		d := delivery{at: cluster.Millis(it.Time), count: it.Count}
		return g.pending().put(id.name(), d.value())
	case it.Kind == rdb.StreamConsumer:
		b.consumer = it.Text
		return g.withConsumer(it.Text, func(c *consumer) error {
			c.seen, c.active = cluster.Millis(it.Time), cluster.Millis(it.Active)
			return nil
		}) == nil
	}
	c := g.consumer(b.consumer)
	d, pending := g.delivery(id)
	if c == nil || !pending || d.owner != nil {
		return false
	}
	b.unowned--
	c.take(d)
	return true
}
