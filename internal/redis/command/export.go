package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// entryWriter cuts one collection into entries of about RestoreWeight.
type entryWriter struct {
	Entry
	emit   func(*Entry) error
	weight int
}

var entryKindOf = [...]EntryKind{
	keyspace.StringKind: StringEntry, keyspace.HashKind: HashEntry, keyspace.SpilledHash: HashEntry, keyspace.TimedHash: TimedHashEntry,
	keyspace.SetKind: SetEntry, keyspace.SortedSetKind: SortedSetEntry, keyspace.ListKind: ListEntry, keyspace.StreamKind: StreamEntry,
}

func newEntryWriter(c *keyspace.Collection, emit func(*Entry) error) *entryWriter {
	return &entryWriter{Entry: Entry{Kind: entryKindOf[c.Kind], DB: DB(c.DB), Name: c.Name, Expiry: c.Expiry, Total: c.Len()}, emit: emit}
}

// add takes a member as scan gives it, or a list's element as a name, and copies it.
func (w *entryWriter) add(name, value []byte, expiry cluster.Millis) error {
	switch w.Values = append(w.Values, bytes.Clone(name)); w.Kind {
	case HashEntry, StreamEntry:
		w.Values = append(w.Values, bytes.Clone(value))
	case TimedHashEntry:
		w.Values = append(w.Values, bytes.Clone(value), TimeValue(expiry))
	case SortedSetEntry:
		w.Values = append(w.Values, ScoreValue(keyspace.ScoreOf(value).Float()))
	}
	w.weight += MemberWeight + len(name) + len(value)
	if w.More = w.Offset+w.Members() < w.Total; w.More && w.weight < RestoreWeight {
		return nil
	}
	err := w.emit(&w.Entry)
	w.Offset, w.Values, w.weight = w.Offset+w.Members(), w.Values[:0], 0
	return err
}

func (w *entryWriter) checkWhole() error {
	if w.Offset != w.Total {
		return fmt.Errorf("the key %.128q has %d of its %d members", w.Name, w.Offset+w.Members(), w.Total)
	}
	return nil
}

// exportTo gives all of a collection's members to a writer. Rest is called after each.
func exportTo(x *Request, c *keyspace.Collection, w *entryWriter, rest func()) (err error) {
	add := func(_ uint32, name, value []byte) bool {
		var expiry keyspace.Score
		if c.Kind == keyspace.TimedHash {
			expiry, _ = c.Score(name)
		}
		err = w.add(name, value, cluster.Millis(expiry))
		rest()
		return err == nil
	}
	switch c.Family {
	case keyspace.ListKind:
		c.Each(0, c.Ordered(), false, func(element []byte) bool { return add(0, element, nil) })
	case keyspace.StreamKind:
		streamOf(x, c).eachItem(func(it rdb.StreamItem) bool { return add(0, it.Text, it.Member().Value) })
	default:
		c.Scan(add)
	}
	return cmp.Or(err, c.Err(), w.checkWhole())
}

// Exporter turns a shard's rows, given in order, into entries. It leaves out only
// what users cannot see, and keeps expired keys and fields that are not yet swept.
//
// It holds one entry at a time. No row of a list, a stream, a hash with expiring fields or a sorted set
// with detached nodes can be read by itself, so it looks those up when it meets their heads.
type Exporter struct {
	// Emit must not keep the entry.
	Emit func(*Entry) error
	// Rows reads the same rows by key.
	Rows rows.Reader
	// Lead is the shard's eval.Call.Lead, which turns its expiries into dates.
	Lead cluster.Millis

	// waiting holds the collections whose rows are still to come. They follow all
	// the heads of the same tag.
	waiting map[ownerName]*awaited
}

type ownerName struct {
	hash uint64
	id   keyspace.OwnerID
}

type awaited struct {
	*keyspace.Collection
	writer *entryWriter
	left   int // rows
}

// Add takes the next row. It keeps neither slice.
func (e *Exporter) Add(key, value []byte) error {
	if len(key) < keyspace.NameOffset {
		return keyspace.ErrBadRow
	}
	switch h := keyspace.ParseHead(key); {
	case h.Class == keyspace.MemberRows && len(key) > keyspace.PartOffset:
		return e.addMember(key, value)
	case h.Class == keyspace.KeyRows:
		return e.addHead(&h, StringEntry, value)
	case h.IsScript():
		return e.addHead(&h, ScriptEntry, value)
	case h.IsToken():
		h.Name = tokenEntryName(&h)
		return e.addHead(&h, TokenEntry, value)
	case h.Class >= keyspace.MemberRows && h.Class != keyspace.FeedRows:
		return keyspace.ErrBadRow
	}
	return nil
}

func (e *Exporter) addHead(h *keyspace.Head, ifString EntryKind, value []byte) error {
	var ok bool
	switch h.Record, ok = keyspace.DecodeRecord(value); {
	case !ok:
		return keyspace.ErrBadRow
	case h.Kind == keyspace.Absent:
		return nil
	case h.Kind == keyspace.StringKind:
		if ifString == TokenEntry {
			h.Payload = shownPayload(h)
		}
		return e.Emit(&Entry{Kind: ifString, DB: DB(h.DB), Name: h.Name, Expiry: keyspace.Shifted(h.Expiry, e.Lead), Values: [][]byte{h.Payload}, Total: 1})
	}
	h.Name, h.Payload = bytes.Clone(h.Name), bytes.Clone(h.Payload)
	x := &Request{Access: keyspace.Access{Call: &eval.Call{Lane: eval.Large}}} // at time zero, nothing has expired
	c := x.CollectionOf(h, h.Kind.Family())
	a := &awaited{c, newEntryWriter(c, shifting(e.Lead, e.Emit)), c.AllRows()}
	if a.left == 0 {
		return exportTo(x, a.Collection, a.writer, func() {})
	}
	if c.Kind == keyspace.ListKind || c.Kind == keyspace.StreamKind || c.Kind == keyspace.TimedHash || c.HasDetached() {
		x.Tx.Begin(rows.Overlay{Base: e.Rows})
		return exportTo(x, a.Collection, a.writer, func() { // no request's limits apply, and no reads need be remembered
			x.Work = 0
			x.Tx.Begin(rows.Overlay{Base: e.Rows})
		})
	}
	if e.waiting == nil {
		e.waiting = map[ownerName]*awaited{}
	}
	e.waiting[ownerName{h.Hash, c.ID}] = a
	return nil
}

func (e *Exporter) addMember(key, value []byte) (err error) {
	owner := ownerOf(key)
	a := e.waiting[owner]
	if a == nil {
		return nil // its key was looked up, or is deleted, or still being restored
	}
	switch {
	case !a.IsMemberRow(key):
	case len(key) < keyspace.MemberOffset || (a.Kind == keyspace.SortedSetKind && len(value) != keyspace.ScoreLen):
		return keyspace.ErrBadRow
	default:
		err = a.writer.add(key[keyspace.MemberOffset:], value, 0)
	}
	if a.left--; a.left > 0 || err != nil {
		return err
	}
	delete(e.waiting, owner)
	return a.writer.checkWhole()
}

// Finish checks that every collection came whole.
func (e *Exporter) Finish() (err error) {
	for _, a := range e.waiting {
		err = errors.Join(err, fmt.Errorf("the key %.128q lacks %d of its %d rows", a.Name, a.left, a.AllRows()))
	}
	return err
}
