package command

import (
	"bytes"
	"cmp"
	"crypto/sha1"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// entryWriter cuts one collection into entries of about RestoreWeight.
type entryWriter struct {
	Entry
	emit   func(*Entry) error
	weight int
}

func newEntryWriter(c *collection, emit func(*Entry) error) *entryWriter {
	kinds := [...]EntryKind{hashKind: HashEntry, spilledHash: HashEntry, timedHash: TimedHashEntry, setKind: SetEntry, sortedSetKind: SortedSetEntry, listKind: ListEntry, streamKind: StreamEntry}
	return &entryWriter{Entry: Entry{Kind: kinds[c.kind], DB: c.db, Name: c.name, Expiry: c.expiry, Total: c.len()}, emit: emit}
}

// add takes a member as scan gives it, or a list's element as a name, and copies it.
func (w *entryWriter) add(name, value []byte, expiry cluster.Millis) error {
	switch w.Values = append(w.Values, bytes.Clone(name)); w.Kind {
	case HashEntry, StreamEntry:
		w.Values = append(w.Values, bytes.Clone(value))
	case TimedHashEntry:
		w.Values = append(w.Values, bytes.Clone(value), TimeValue(expiry))
	case SortedSetEntry:
		w.Values = append(w.Values, ScoreValue(scoreOf(value).float()))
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

// export gives all of a collection's members to a writer. Rest is called after each.
func (c *collection) export(w *entryWriter, rest func()) (err error) {
	add := func(_ uint32, name, value []byte) bool {
		var expiry score
		if c.kind == timedHash {
			expiry, _ = c.score(name)
		}
		err = w.add(name, value, cluster.Millis(expiry))
		rest()
		return err == nil
	}
	switch c.family {
	case listKind:
		c.each(0, c.ordered(), false, func(element []byte) bool { return add(0, element, nil) })
	case streamKind:
		streamOf(c).eachItem(func(it rdb.StreamItem) bool { return add(0, it.Text, it.Member().Value) })
	default:
		c.scan(add)
	}
	return cmp.Or(err, c.err(), w.checkWhole())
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
	id   ownerID
}

type awaited struct {
	*collection
	writer *entryWriter
	left   int // rows
}

// Add takes the next row. It keeps neither slice.
func (e *Exporter) Add(key, value []byte) error {
	if len(key) < nameOffset {
		return errBadRow
	}
	switch h := parseHead(key); {
	case h.class == memberRows && len(key) > partOffset:
		return e.addMember(key, value)
	case h.class == keyRows:
		return e.addHead(&h, StringEntry, value)
	case h.class == sharedRows && len(h.name) == 2*sha1.Size:
		return e.addHead(&h, ScriptEntry, value)
	case h.isToken():
		h.name = tokenEntryName(&h)
		return e.addHead(&h, TokenEntry, value)
	case h.class >= memberRows:
		return errBadRow
	}
	return nil
}

func (e *Exporter) addHead(h *head, ifString EntryKind, value []byte) error {
	var ok bool
	switch h.record, ok = decodeRecord(value); {
	case !ok:
		return errBadRow
	case h.kind == absent:
		return nil
	case h.kind == stringKind:
		if ifString == TokenEntry {
			h.payload = shownPayload(h)
		}
		return e.Emit(&Entry{Kind: ifString, DB: h.db, Name: h.name, Expiry: shifted(h.expiry, e.Lead), Values: [][]byte{h.payload}, Total: 1})
	}
	h.name, h.payload = bytes.Clone(h.name), bytes.Clone(h.payload)
	x := &request{Call: &eval.Call{Lane: eval.Large}} // at time zero, nothing has expired
	c := x.collectionOf(h, h.kind.family())
	a := &awaited{c, newEntryWriter(c, shifting(e.Lead, e.Emit)), c.allRows()}
	if a.left == 0 {
		return a.export(a.writer, func() {})
	}
	if c.kind == listKind || c.kind == streamKind || c.kind == timedHash || c.hasDetached() {
		x.Tx.Begin(rows.Overlay{Base: e.Rows})
		return a.export(a.writer, func() { // no request's limits apply, and no reads need be remembered
			x.work = 0
			x.Tx.Begin(rows.Overlay{Base: e.Rows})
		})
	}
	if e.waiting == nil {
		e.waiting = map[ownerName]*awaited{}
	}
	e.waiting[ownerName{h.hash, c.id}] = a
	return nil
}

func (e *Exporter) addMember(key, value []byte) (err error) {
	owner := ownerOf(key)
	a := e.waiting[owner]
	if a == nil {
		return nil // its key was looked up, or is deleted, or still being restored
	}
	switch {
	case part(key[partOffset-1]) != a.named():
	case len(key) < memberOffset || (a.kind == sortedSetKind && len(value) != scoreLen):
		return errBadRow
	default:
		err = a.writer.add(key[memberOffset:], value, 0)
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
		err = errors.Join(err, fmt.Errorf("the key %.128q lacks %d of its %d rows", a.name, a.left, a.allRows()))
	}
	return err
}
