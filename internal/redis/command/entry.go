package command

import (
	"encoding/binary"
	"math"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// EntryKind says what an Entry is. Backups store these numbers.
type EntryKind byte

// The kinds of entry, each with the values that one member takes.
const (
	StringEntry    EntryKind = 1 // the value
	HashEntry      EntryKind = 2 // field, value
	ScriptEntry    EntryKind = 3 // the source
	TimedHashEntry EntryKind = 4 // field, value, and its expiry from TimeValue
	SetEntry       EntryKind = 5 // member
	SortedSetEntry EntryKind = 6 // member, and its score from ScoreValue
	ListEntry      EntryKind = 7 // element
	TokenEntry     EntryKind = 8 // the record of a request's token
	StreamEntry    EntryKind = 9 // the name and value of an rdb.StreamItem's Member
)

// entryKinds has each kind's family and Stride.
var entryKinds = map[EntryKind]struct {
	family keyspace.Kind
	stride int
}{
	StringEntry: {keyspace.StringKind, 1}, ScriptEntry: {keyspace.StringKind, 1}, HashEntry: {keyspace.HashKind, 2}, TimedHashEntry: {keyspace.HashKind, 3},
	SetEntry: {keyspace.SetKind, 1}, SortedSetEntry: {keyspace.SortedSetKind, 2}, ListEntry: {keyspace.ListKind, 1}, TokenEntry: {keyspace.StringKind, 1},
	StreamEntry: {keyspace.StreamKind, 2},
}

// Stride is how many values one member takes, or zero if the kind is unknown.
func (k EntryKind) Stride() int { return entryKinds[k].stride }

// ScoreValue spells a score in an Entry.
func ScoreValue(f float64) []byte { return binary.BigEndian.AppendUint64(nil, math.Float64bits(f)) }

// ValueScore reads what ScoreValue wrote.
func ValueScore(b []byte) float64 { return math.Float64frombits(binary.BigEndian.Uint64(b)) }

// TimeValue spells a field's expiry in an Entry. Zero is never.
func TimeValue(at cluster.Millis) []byte { return binary.BigEndian.AppendUint64(nil, uint64(at)) }

// ValueTime reads what TimeValue wrote.
func ValueTime(b []byte) cluster.Millis { return cluster.Millis(binary.BigEndian.Uint64(b)) }

// Entry is a key, a loaded script or a token, in a form that does not depend on rows. A large
// collection is several entries in a row, which differ only in Values, Offset and More.
type Entry struct {
	Kind EntryKind
	DB   DB
	// Name is the key, a script's SHA-1, or a hash and then a token.
	Name []byte
	// Expiry is zero for never.
	Expiry cluster.Millis
	// Values has the members in turn. Only a list's and a stream's are in a useful order.
	Values [][]byte
	// Offset counts the members in the key's earlier entries, and More says that it has a later one.
	Offset int
	More   bool
	// Total counts the members in all of the key's entries. Only an Exporter sets it.
	Total int
}

// hashLen is that of the hash in the name of a TokenEntry.
const hashLen = 8

// Hash returns the entry's position.
func (e *Entry) Hash() uint64 {
	if e.Kind == TokenEntry {
		return binary.BigEndian.Uint64(e.Name)
	}
	return cluster.Hash(e.Name)
}

// IsKey reports whether the entry is part of a key that users see.
func (e *Entry) IsKey() bool { return e.Kind != ScriptEntry && e.Kind != TokenEntry }

// Members counts the members in this entry.
func (e *Entry) Members() int { return len(e.Values) / e.Kind.Stride() }

// Valid reports whether an entry has the values that its kind needs.
func (e *Entry) Valid() bool {
	stride := e.Kind.Stride()
	if stride == 0 || len(e.Values) == 0 || len(e.Values)%stride != 0 || e.DB >= Databases || e.Offset < 0 {
		return false
	}
	if e.Kind == TokenEntry && (len(e.Name) <= hashLen || e.Expiry <= 0) {
		return false
	}
	if entryKinds[e.Kind].family == keyspace.StringKind {
		return len(e.Values) == 1 && e.Offset == 0 && !e.More
	}
	for i := stride - 1; i < len(e.Values) && (e.Kind == TimedHashEntry || e.Kind == SortedSetEntry); i += stride {
		if v := e.Values[i]; len(v) != keyspace.ScoreLen || (e.Kind == SortedSetEntry && math.IsNaN(ValueScore(v))) || (e.Kind == TimedHashEntry && ValueTime(v) < 0) {
			return false
		}
	}
	return true
}

// Size is the bytes of its name and values.
func (e *Entry) Size() int {
	size := len(e.Name)
	for _, v := range e.Values {
		size += len(v)
	}
	return size
}

// An encoded entry is two varints, and then its name and each value behind their lengths.
// The first varint has Kind, DB, More and Offset at these bits, and the second is Expiry.
const (
	dbShift, moreShift, offsetShift = 8, 16, 24
	// maxEntryValues has room for the largest hash that was ever written as one entry.
	maxEntryValues = 200_000
)

// Append encodes the entry, but for its Total. Backups store this.
func (e *Entry) Append(dst []byte) []byte {
	place := uint64(e.Kind) | uint64(e.DB)<<dbShift | codec.Flag(e.More)<<moreShift | uint64(e.Offset)<<offsetShift
	dst = codec.AppendBytes(codec.AppendUints(dst, place, uint64(e.Expiry)), e.Name)
	for _, value := range e.Values {
		dst = codec.AppendBytes(dst, value)
	}
	return dst
}

// DecodeEntry reads a valid entry, whose slices are parts of b.
func DecodeEntry(b []byte) (Entry, error) {
	r := codec.NewReader(b)
	place := r.Uint()
	e := Entry{
		Kind: EntryKind(place), DB: DB(place >> dbShift), More: place>>moreShift&1 != 0, Offset: int(place >> offsetShift),
		Expiry: cluster.Millis(r.Uint()), Name: r.Bytes(),
	}
	for r.More() && len(e.Values) < maxEntryValues {
		e.Values = append(e.Values, r.Bytes())
	}
	if r.More() || !e.Valid() {
		r.Fail()
	}
	return e, r.Err()
}
