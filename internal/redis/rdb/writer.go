package rdb

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
)

// Values are written in the plain encodings, which every server reads and packs as it likes.

func appendLength(dst []byte, n uint64) []byte {
	switch {
	case n < 1<<6:
		return append(dst, byte(n))
	case n < 1<<14:
		return binary.BigEndian.AppendUint16(dst, 1<<14|uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(dst, 0x80), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(dst, 0x81), n)
}

func appendString(dst, s []byte) []byte { return append(appendLength(dst, uint64(len(s))), s...) }

func (d Dialect) number(t Type) byte {
	if t == TimedHash && d == Redis {
		return typeRedisTimedHash
	}
	return [...]byte{String: typeString, List: typeList, Set: typeSet, SortedSet: typeSortedSet, Hash: typeHash, TimedHash: typeValkeyTimedHash, Stream: typeStream3}[t]
}

func (d Dialect) appendCount(dst []byte, t Type, members int) []byte {
	switch {
	case t == String || t == Stream:
		return dst
	case t == TimedHash && d == Redis:
		dst = binary.LittleEndian.AppendUint64(dst, 1) // so that the fields' expiries count from zero
	}
	return appendLength(dst, uint64(members))
}

// AppendSelect appends the record that puts the keys after it in a database.
func AppendSelect(dst []byte, db uint64) []byte { return appendLength(append(dst, opSelect), db) }

// AppendKey starts a key, but for its DB. Exactly that many members must follow.
func (d Dialect) AppendKey(dst []byte, key Key, members int) []byte {
	if key.Expiry != 0 {
		dst = binary.LittleEndian.AppendUint64(append(dst, opExpiryMillis), uint64(key.Expiry))
	}
	return d.appendCount(appendString(append(dst, d.number(key.Type)), key.Name), key.Type, members)
}

// lastRedisFieldExpiry is in the year 10889. Redis refuses a whole file in which a field lives longer.
const lastRedisFieldExpiry = 1<<48 - 1

// AppendMember appends one member of a key or payload. Those of a Stream go to a StreamWriter instead.
func (d Dialect) AppendMember(dst []byte, t Type, m Member) []byte {
	if t == TimedHash && d == Redis {
		dst = appendLength(dst, uint64(min(m.Expiry, lastRedisFieldExpiry)))
	}
	switch dst = appendString(dst, m.Name); t {
	case SortedSet:
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(m.Score))
	case Hash, TimedHash:
		dst = appendString(dst, m.Value)
	}
	if t == TimedHash && d == Valkey {
		if m.Expiry == 0 {
			m.Expiry = -1
		}
		dst = binary.LittleEndian.AppendUint64(dst, uint64(m.Expiry))
	}
	return dst
}

// Writer puts records between a file's header and its end. The header comes last, and
// has the oldest version that holds them, so that the most servers can load the file.
type Writer struct {
	file    io.WriterAt
	offset  int64
	headers [ages][]byte
	sums    [ages]uint64 // of the file under each
}

// Age orders the types by how new a server must be to read them.
type Age int

const commonAge, streamAge, timedHashAge, ages Age = 0, 1, 2, 4

// TightAge is that of a stream with an item whose size has all its bits set, in two bytes or more. Servers before Valkey 9.1, and Redis 7,
// give that size one byte more, and misread the item. No packing suits both kinds.
const TightAge Age = 3

// Age returns the type's.
func (t Type) Age() Age { return [Foreign + 1]Age{Stream: streamAge, TimedHash: timedHashAge}[t] }

// NewWriter starts a file.
func NewWriter(file io.WriterAt, d Dialect) *Writer {
	w := &Writer{file: file, offset: headerLen}
	for age, version := range [ages]int{commonAge: commonVersion, streamAge: streamVersion, timedHashAge: redisVersion, TightAge: tightVersion} {
		if w.headers[age] = fmt.Appendf(nil, "REDIS%04d", version); d == Valkey && version >= redisVersion {
			w.headers[age] = fmt.Appendf(nil, "VALKEY%03d", valkeyVersion)
		}
		w.sums[age] = checksum(0, w.headers[age])
	}
	return w
}

// Write takes what the Append functions made.
func (w *Writer) Write(records []byte) (int, error) {
	for age, sum := range w.sums {
		w.sums[age] = checksum(sum, records)
	}
	n, err := w.file.WriteAt(records, w.offset)
	w.offset += int64(n)
	return n, err
}

// Finish completes the file, given the highest Age of its keys.
func (w *Writer) Finish(age Age) error {
	header, sum := w.headers[age], w.sums[age]
	end := []byte{opEnd}
	if _, err := w.Write(binary.LittleEndian.AppendUint64(end, checksum(sum, end))); err != nil {
		return err
	}
	_, err := w.file.WriteAt(header, 0)
	return err
}
