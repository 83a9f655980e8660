package command

import (
	"bytes"
	"crypto/sha1"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// EntryKind says what an Entry is. Backups store these numbers.
type EntryKind byte

// The kinds of entry.
const (
	StringEntry EntryKind = 1
	HashEntry   EntryKind = 2
	ScriptEntry EntryKind = 3
)

// Entry is a whole key or a loaded script, in a form that does not depend on rows.
type Entry struct {
	Kind EntryKind
	// Name is the key, or a script's SHA-1.
	Name []byte
	// Expiry is zero for never.
	Expiry cluster.Millis
	// Values is a string's value, a script's source, or a hash's fields and values in turn.
	Values [][]byte
}

// Valid reports whether an entry has the values that its kind needs.
func (e *Entry) Valid() bool {
	if e.Kind == HashEntry {
		return len(e.Values) > 0 && len(e.Values)%2 == 0
	}
	return (e.Kind == StringEntry || e.Kind == ScriptEntry) && len(e.Values) == 1
}

// Size is the bytes of its name and values.
func (e *Entry) Size() int {
	size := len(e.Name)
	for _, v := range e.Values {
		size += len(v)
	}
	return size
}

// Exporter turns a shard's rows, given in order, into entries. It leaves out
// only what users cannot see, and keeps expired keys that are not yet swept.
type Exporter struct {
	// Emit must not keep the entry.
	Emit func(*Entry) error

	// waiting holds the spilled hashes whose fields are still to come. They follow
	// all the heads of the same tag.
	waiting map[spillName]*gathering
}

type spillName struct {
	hash uint64
	id   hashID
}

type gathering struct {
	Entry
	fields int
}

// Add takes the next row. It keeps neither slice.
func (e *Exporter) Add(key, value []byte) error {
	if len(key) < nameOffset {
		return errBadRow
	}
	switch c, name := class(key[nameOffset-1]), key[nameOffset:]; {
	case c == fieldRows && len(key) >= fieldOffset:
		return e.addField(spillName{rowHash(key), hashID(name)}, key[fieldOffset:], value)
	case c == keyRows:
		return e.addHead(rowHash(key), StringEntry, name, value)
	case c == scriptRows && len(name) == 2*sha1.Size:
		return e.addHead(rowHash(key), ScriptEntry, name, value)
	case c >= fieldRows:
		return errBadRow
	}
	return nil
}

func (e *Exporter) addHead(hash uint64, ifString EntryKind, name, value []byte) error {
	rec, ok := decodeRecord(value)
	if !ok {
		return errBadRow
	}
	entry := Entry{Kind: HashEntry, Name: name, Expiry: rec.expiry}
	switch rec.kind {
	case absent:
		return nil
	case stringKind:
		entry.Kind, entry.Values = ifString, [][]byte{rec.payload}
	case inlineHash:
		for r := codec.NewReader(rec.payload); r.More(); {
			entry.Values = append(entry.Values, r.Bytes(), r.Bytes())
		}
	case spilledHash:
		if e.waiting == nil {
			e.waiting = map[spillName]*gathering{}
		}
		entry.Name = bytes.Clone(name)
		count, _ := spillCounts(rec.payload)
		e.waiting[spillName{hash, spillID(rec.payload)}] = &gathering{entry, count}
		return nil
	}
	return e.Emit(&entry)
}

func (e *Exporter) addField(owner spillName, field, value []byte) error {
	g := e.waiting[owner]
	if g == nil {
		return nil // its hash is deleted, or still being restored
	}
	if g.Values = append(g.Values, bytes.Clone(field), bytes.Clone(value)); len(g.Values) < 2*g.fields {
		return nil
	}
	delete(e.waiting, owner)
	return e.Emit(&g.Entry)
}

// Finish checks that every hash came whole.
func (e *Exporter) Finish() (err error) {
	for _, g := range e.waiting {
		err = errors.Join(err, fmt.Errorf("hash %.128q has %d of its %d fields", g.Name, len(g.Values)/2, g.fields))
	}
	return err
}
