package command

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
)

const (
	// inlineBytes is the most that a hash keeps in its head row.
	inlineBytes = 1024
	// eagerFields is the most fields that are deleted along with their key.
	// A larger hash is left to Sweep, so that no DEL or SET is slow.
	eagerFields = 256

	// A spilled hash's payload is its id, then its field count and bytes, in 4 bytes each.
	idLen    = 12
	spillLen = idLen + 8
	// A field's row is named by the id, the field's position and the field.
	// The position, a hash of the field, serves as HSCAN's cursor.
	positionOffset = nameOffset + idLen
	fieldOffset    = positionOffset + 4
)

// hashID names a spilled hash's rows. As it is not the key, RENAME moves one row.
type hashID [idLen]byte

func spillID(payload []byte) hashID { return hashID(payload) }

func spillCounts(payload []byte) (count, size int) {
	return int(binary.BigEndian.Uint32(payload[idLen:])), int(binary.BigEndian.Uint32(payload[idLen+4:]))
}

// fieldSpan returns the rows of a spilled hash from a position on.
func fieldSpan(hash uint64, id hashID, from uint32) rows.Span {
	prefix := appendRowKey(nil, hash, fieldRows, id[:])
	hi := bytes.Clone(prefix)
	hi[len(hi)-1]++ // an id ends in a zero byte
	return rows.Span{Lo: binary.BigEndian.AppendUint32(prefix, from), Hi: hi}
}

// fields is a hash that is being read or changed, wherever its fields are kept.
type fields struct {
	head
	x           *request
	id          hashID
	count, size int // if spilled
}

func (x *request) loadFields(key []byte) (fields, error) {
	h, err := x.load(key)
	switch {
	case err != nil:
	case h.kind == stringKind:
		err = errWrongType
	case h.kind == absent:
		h.record = record{} // not a marker's expiry
	}
	return x.fieldsOf(&h), err
}

func (x *request) fieldsOf(h *head) fields {
	f := fields{head: *h, x: x}
	if h.kind == spilledHash {
		f.id = spillID(h.payload)
		f.count, f.size = spillCounts(h.payload)
	}
	return f
}

func (f *fields) len() int {
	if f.kind == spilledHash {
		return f.count
	}
	n := 0
	f.scan(0, func(uint32, []byte, []byte) bool { n++; return true })
	return n
}

// scan visits the fields from a position on. Inline fields are all at position zero.
func (f *fields) scan(from uint32, visit func(position uint32, field, value []byte) bool) {
	if f.kind == spilledHash {
		f.x.Tx.Scan(fieldSpan(f.hash, f.id, from), func(key, value []byte) bool {
			f.x.work += 1 + (len(key)+len(value))/workBytes
			return visit(binary.BigEndian.Uint32(key[positionOffset:]), key[fieldOffset:], value)
		})
		return
	}
	for r := codec.NewReader(f.payload); r.More() && visit(0, r.Bytes(), r.Bytes()); {
		continue
	}
}

func (f *fields) appendKey(dst, field []byte) []byte {
	dst = appendRowKey(dst, f.hash, fieldRows, f.id[:])
	return append(binary.BigEndian.AppendUint32(dst, uint32(xxhash.Sum64(field))), field...)
}

// findInline returns a field's value and its extent in the payload, or the payload's end.
func (f *fields) findInline(field []byte) (value []byte, start, end int) {
	for r := codec.NewReader(f.payload); r.More(); start = end {
		name, value := r.Bytes(), r.Bytes()
		end += entryLen(name) + entryLen(value)
		if bytes.Equal(name, field) {
			return value, start, end
		}
	}
	return nil, len(f.payload), len(f.payload)
}

func entryLen(b []byte) int {
	var length [binary.MaxVarintLen64]byte
	return binary.PutUvarint(length[:], uint64(len(b))) + len(b)
}

func (f *fields) get(field []byte) ([]byte, bool) {
	if f.kind == spilledHash {
		f.x.rowKey = f.appendKey(f.x.rowKey[:0], field)
		return f.x.get(f.x.rowKey)
	}
	f.x.work++
	value, start, end := f.findInline(field)
	return value, start < end
}

// splice replaces part of the inline payload, in the request's buffer.
func (f *fields) splice(start, end int, entry ...[]byte) {
	var buffer [inlineBytes]byte
	next := append(buffer[:0], f.payload[:start]...)
	for _, b := range entry {
		next = codec.AppendBytes(next, b)
	}
	f.x.payload = append(f.x.payload[:0], append(next, f.payload[end:]...)...)
	f.kind, f.payload = inlineHash, f.x.payload
	f.x.work++
}

// set gives a field a value, which counts once commit is called.
func (f *fields) set(field, value []byte) (added bool, err error) {
	if len(field) > MaxKeyBytes {
		return false, errKeySize
	}
	if f.kind != spilledHash {
		_, start, end := f.findInline(field)
		if len(f.payload)-(end-start)+entryLen(field)+entryLen(value) <= inlineBytes {
			f.splice(start, end, field, value)
			return start == end, nil
		}
		f.spill()
	}
	old, existed := f.get(field)
	f.putRow(field, value, len(old), existed)
	if f.count > MaxHashFields || f.size > MaxHashBytes {
		return false, errHashSize
	}
	return !existed, nil
}

func (f *fields) putRow(field, value []byte, oldLen int, existed bool) {
	keyLen, oldSize := fieldOffset+len(field), 0
	if existed {
		oldSize = keyLen + oldLen
	} else {
		f.count++
		f.size += len(field)
	}
	f.size += len(value) - oldLen
	row := append(f.appendKey(make([]byte, 0, keyLen+len(value)), field), value...)
	f.x.put(row[:keyLen:keyLen], row[keyLen:], oldSize)
}

// spill moves the inline fields into rows of their own, for good.
func (f *fields) spill() {
	f.x.spills++
	binary.BigEndian.PutUint64(f.id[:], f.x.Stamp)
	binary.BigEndian.PutUint32(f.id[8:], f.x.spills<<8)
	f.scan(0, func(_ uint32, field, value []byte) bool {
		f.putRow(field, value, 0, false)
		return true
	})
	f.kind = spilledHash
}

// unset removes a field, which counts once commit is called.
func (f *fields) unset(field []byte) bool {
	old, ok := f.get(field)
	switch {
	case !ok:
	case f.kind == spilledHash:
		f.x.delete(f.appendKey(nil, field), fieldOffset+len(field)+len(old))
		f.count--
		f.size -= len(field) + len(old)
	default:
		_, start, end := f.findInline(field)
		f.splice(start, end)
	}
	return ok
}

// commit saves the head. A hash without fields is no key.
func (f *fields) commit() {
	if f.kind == spilledHash {
		f.x.payload = append(f.x.payload[:0], f.id[:]...)
		f.x.payload = binary.BigEndian.AppendUint32(f.x.payload, uint32(f.count))
		f.x.payload = binary.BigEndian.AppendUint32(f.x.payload, uint32(f.size))
		f.payload = f.x.payload
	}
	if len(f.payload) == 0 || (f.kind == spilledHash && f.count == 0) {
		f.x.removeHead(&f.head)
	} else {
		f.x.save(&f.head)
	}
}

// discardFields gets rid of the rows of a spilled hash that has lost its key.
func (x *request) discardFields(hash uint64, payload []byte) {
	id := spillID(payload)
	if count, _ := spillCounts(payload); count <= eagerFields {
		x.deleteFields(hash, id, math.MaxInt)
		return
	}
	x.putHead(&head{hash: hash, class: garbageRows, name: id[:], record: record{expiry: max(x.Now, 1)}})
}

// deleteFields deletes some rows of a spilled hash, and reports whether that was all.
func (x *request) deleteFields(hash uint64, id hashID, limit int) (done bool) {
	var keys [][]byte
	var sizes []int
	done = true
	x.Tx.Scan(fieldSpan(hash, id, 0), func(key, value []byte) bool {
		if done = len(keys) < limit; done {
			keys, sizes = append(keys, bytes.Clone(key)), append(sizes, len(key)+len(value))
		}
		return done
	})
	for i, key := range keys {
		x.delete(key, sizes[i])
	}
	return done
}
