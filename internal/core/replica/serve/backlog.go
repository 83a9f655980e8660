package serve

import (
	"bytes"
	"encoding/binary"
	"maps"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// While the feed is on, every replica keeps each change as a row until it has been shipped. So changes move, split
// and survive as keys do. This file is that state. feed.go logs changes, fetch.go hands them out, and trim.go deletes them.
// docs/replication.md has the argument.

// Feed is the part of a Ledger that is about the feed of changes.
//
// Its rows are numbered from one, with none left out. A row's value is what Total was before it, and then a change.Change.
type Feed struct {
	// ID is zero once the feed has ended. The rows that are left then only wait to be deleted.
	ID change.FeedID
	// The shard has the rows after Trimmed, up to Last. Those up to Start are from before the feed last began, and are given to nobody.
	Trimmed, Start, Last uint64
	// Offset is added to a row's number to give its change's.
	Offset uint64
	// Total is the bytes of all rows that it has ever had, and Bytes of those that it has. Ledger.Bytes counts them too.
	Total, Bytes int64
	// Inherited means that the feed began with the shard, at a split. BornAfter is as in change.Page.
	Inherited bool   `cbor:",omitempty"`
	BornAfter uint64 `cbor:",omitempty"`
	// Relocked has the entry of the last lock of each transaction that has taken its locks in several steps.
	Relocked map[wire.TxnID]uint64 `cbor:",omitempty"`
}

// numbersPerEntry is more than the requests that one entry can hold. See Leader.stamps.
const numbersPerEntry = 1 << 16

// on reports whether the shard keeps its changes. The feed may be nil.
func (f *Feed) on() bool { return f != nil && f.ID != 0 }

func (f *Feed) clone() *Feed {
	if f == nil {
		return nil
	}
	c := *f
	c.Relocked = maps.Clone(f.Relocked)
	return &c
}

// begin returns a feed that starts in the entry at an index. Its numbers leap past all that any earlier entry can have given,
// also one that a recovery has lost. So a shipper sees that changes are missing, and never takes one for another.
func (f *Feed) begin(id change.FeedID, index uint64) *Feed {
	next := f.clone()
	if next == nil {
		next = &Feed{}
	}
	next.ID, next.Start, next.Inherited = id, next.Last, false
	next.Offset = max(index*numbersPerEntry-next.Last, next.Offset+1)
	return next
}

// switchTo is begin, unless that feed is on already.
func (f *Feed) switchTo(id change.FeedID, index uint64) *Feed {
	if f != nil && f.ID == id {
		return f
	}
	return f.begin(id, index)
}

// forChild returns the feed of a shard's upper half, which is split off at an index. The rows stay with the lower half.
func (f *Feed) forChild(index uint64) *Feed {
	if !f.on() {
		return nil
	}
	return &Feed{ID: f.ID, Offset: index * numbersPerEntry, Inherited: true, BornAfter: f.Offset + f.Last}
}

// RestartFeed follows a recovery, which may have lost changes that were shipped. The rebuilt log begins at an index.
func (l *Ledger) RestartFeed(index uint64) {
	if l.Feed != nil {
		l.Feed = l.Feed.begin(l.Feed.ID, index)
	}
}

// FeedBytes returns those of Bytes that are unshipped changes.
func (l *Ledger) FeedBytes() int64 {
	if l.Feed == nil {
		return 0
	}
	return l.Feed.Bytes
}

// KeyBytes returns the rest of Bytes.
func (l *Ledger) KeyBytes() int64 { return l.Bytes - l.FeedBytes() }

// noteStep follows a step of a transaction in the entry at an index, given whether that held locks before and after.
func (f *Feed) noteStep(s *wire.Step, index uint64, had, has bool) {
	switch {
	case f == nil:
	case !has:
		delete(f.Relocked, s.ID)
	case had && s.Kind.Locks() && f.Relocked == nil:
		f.Relocked = map[wire.TxnID]uint64{s.ID: index}
	case had && s.Kind.Locks():
		f.Relocked[s.ID] = index
	}
}

// addFeedRow counts the next row, whose value has some length.
func (l *Ledger) addFeedRow(valueLen int) {
	size := int64(feedKeyLen + valueLen)
	l.Feed.Last++
	l.Feed.Total += size
	l.Feed.Bytes += size
	l.Bytes += size
}

func (l *Ledger) trimFeed(t entry.FeedTrim) {
	l.Bytes += t.Bytes - l.Feed.Bytes
	l.Feed.Trimmed, l.Feed.Bytes = t.Row, t.Bytes
}

const feedKeyLen = cluster.RowPrefixLen + 1 + 8

func feedKey(first, row uint64) []byte {
	key := append(cluster.AppendRowPrefix(make([]byte, 0, feedKeyLen), first), eval.FeedRows)
	return binary.BigEndian.AppendUint64(key, row)
}

func rowOfFeedKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[feedKeyLen-8:]) }

// splitFeedRow returns the Total before a row, and its change.
func splitFeedRow(value []byte) (before int64, encoded []byte) {
	r := codec.NewReader(value)
	return int64(r.Uint()), r.Take(uint64(r.Len()))
}

// freshRow is a row of changes that has not been put among the shard's other rows. Most are shipped and deleted within
// seconds, so they never are: a follower then neither copies nor sorts them. Its pieces are parts of an entry.
type freshRow [][]byte

// freshFrom returns the shard's fresh rows from some number on, or false if that one is not fresh any more.
func (s *Shard) freshFrom(row uint64) ([]freshRow, bool) {
	later := int(s.ledger.Feed.Last + 1 - row)
	if later > len(s.fresh) {
		return nil, false
	}
	return s.fresh[len(s.fresh)-later:], true
}

// SetMending says whether another replica's rows may be put beneath this one's. Those can have a row that is only fresh
// here, so its deletion must then be stored too.
func (s *Shard) SetMending(mending bool) { s.mending = mending }

// settleFresh puts the fresh rows among the recent ones, for whatever reads or stores all of the shard's rows.
func (s *Shard) settleFresh() {
	s.eachFresh(s.setRecent)
	s.fresh = nil
}

func (s *Shard) eachFresh(visit func(rows.Change)) {
	for i, pieces := range s.fresh {
		row := s.ledger.Feed.Last - uint64(len(s.fresh)-1-i)
		visit(rows.Change{Key: feedKey(s.hashes.First, row), Value: bytes.Join(pieces, nil)})
	}
}

// AllRowsOver is AppliedOver with the fresh rows, which it copies.
func (s *Shard) AllRowsOver(stored rows.Reader) rows.Reader {
	if len(s.fresh) == 0 {
		return s.AppliedOver(stored)
	}
	fresh := rows.NewLayer()
	s.eachFresh(fresh.Append)
	return &rows.Overlay{Top: fresh, Base: s.AppliedOver(stored)}
}

// applyFeed applies the items of an entry that are about the feed, and returns how many rows that has set.
// They are all at the entry's end, or need none of its other items.
func (s *Shard) applyFeed(items *feedItems, index uint64) (set int, err error) {
	l := s.ledger
	for _, id := range items.switches {
		l.Feed = l.Feed.switchTo(change.FeedID(id), index)
	}
	for _, t := range items.trims {
		firstFresh := l.Feed.Last + 1 - uint64(len(s.fresh))
		for row := l.Feed.Trimmed + 1; row <= t.Row && (row < firstFresh || s.mending); row++ {
			s.setRecent(rows.Change{Key: feedKey(s.hashes.First, row)})
			set++
		}
		if t.Row >= firstFresh {
			s.fresh = fifo.Drop(s.fresh, int(t.Row+1-firstFresh))
		}
		l.trimFeed(t)
	}
	for _, row := range items.rows {
		pieces, err := row.Pieces(items.set)
		if err != nil || !l.Feed.on() {
			return set, codec.ErrMalformed
		}
		length := 0
		for _, piece := range pieces {
			length += len(piece)
		}
		s.fresh = append(s.fresh, pieces)
		l.addFeedRow(length)
	}
	return set + len(items.rows), nil
}

// feedItems is what an entry holds for the feed. A node has one, whose memory serves every entry.
type feedItems struct {
	switches []uint64
	trims    []entry.FeedTrim
	rows     []entry.FeedRow
	// set has the entry's other rows in order, if the feed was on before it.
	set []rows.Change
}

func (items *feedItems) reset() {
	clear(items.rows)
	clear(items.set)
	*items = feedItems{items.switches[:0], items.trims[:0], items.rows[:0], items.set[:0]}
}

// forgetFeedRows takes the changes out of all the rows of a shard that is being rebuilt, since some may be missing.
func (s *Shard) forgetFeedRows(all *rows.Layer) {
	var keys [][]byte
	end := feedKey(s.hashes.First, 1<<63)
	all.From(feedKey(s.hashes.First, 0), func(c rows.Change) bool {
		if bytes.Compare(c.Key, end) < 0 {
			keys = append(keys, c.Key)
		}
		return bytes.Compare(c.Key, end) < 0
	})
	for _, key := range keys {
		all.Forget(key)
	}
	if f := s.ledger.Feed; f != nil {
		s.ledger.trimFeed(entry.FeedTrim{Row: f.Last})
	}
}
