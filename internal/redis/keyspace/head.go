package keyspace

import (
	"encoding/binary"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// Class says what a row is for. A row's key is cluster.AppendRowPrefix, a class byte, and a name.
type Class byte

// The classes of rows.
const (
	StagedRows Class = 0 // a head, named by the database and key that a restore is building, or a hidden one (hidden.go)
	KeyRows    Class = 1 // a head, named by a key of database 0
	// SharedRows are heads whose name's first byte tells what they are: 0 for the shard's
	// counts, a database's number before its key, or else the start of a script's SHA-1.
	// Only so do all of a tag's heads come before its members.
	SharedRows  Class = 2
	ScriptRows        = SharedRows
	GarbageRows Class = 3 // a head that stands for a deleted collection's rows; see sweep.go
	MemberRows  Class = 4 // part of a collection, named by its OwnerID and more
	// FeedRows are the shard's unshipped changes, which no request reads or writes.
	FeedRows Class = eval.FeedRows

	// NameOffset is where the name starts in a row's key.
	NameOffset = cluster.RowPrefixLen + 1
)

// Kind is the format of a head's payload. A head row's value is a kind byte, the stamp and expiry as varints, and the
// payload. A new format takes a new kind. A collection's payload is a shape.
type Kind byte

// The kinds of heads.
const (
	Absent        Kind = 0 // no key; if stored, a marker
	StringKind    Kind = 1
	HashKind      Kind = 2 // with all its fields in the payload
	SpilledHash   Kind = 3
	TimedHash     Kind = 4 // some of whose fields expire
	SetKind       Kind = 5
	SortedSetKind Kind = 6
	ListKind      Kind = 7
	StreamKind    Kind = 8
)

// Family is the same for the kinds that users see as one type.
func (k Kind) Family() Kind {
	if k == SpilledHash || k == TimedHash {
		return HashKind
	}
	return k
}

// String returns the name that users know the type by.
func (k Kind) String() string {
	return [...]string{Absent: "none", StringKind: "string", HashKind: "hash", SetKind: "set", SortedSetKind: "zset", ListKind: "list", StreamKind: "stream"}[k.Family()]
}

// Record is the value of a head row.
type Record struct {
	Kind    Kind
	Stamp   uint64         // of the last write that changed it
	Expiry  cluster.Millis // zero is never
	Payload []byte
}

// DecodeRecord reads a head's row, and reports false if it is malformed. The payload is a part of the value.
func DecodeRecord(value []byte) (rec Record, ok bool) {
	r := codec.NewReader(value)
	k := r.Uint()
	rec = Record{Kind: Kind(k), Stamp: r.Uint(), Expiry: cluster.Millis(r.Uint())}
	rec.Payload = r.Bytes()
	return rec, r.Err() == nil && !r.More() && k <= uint64(StreamKind) && (rec.Kind != SpilledHash || len(rec.Payload) == spillLen)
}

// ValueWith returns the record's row with another payload.
func (rec *Record) ValueWith(payload []byte) []byte {
	return codec.AppendBytes(codec.AppendUints(nil, uint64(rec.Kind), rec.Stamp, uint64(rec.Expiry)), payload)
}

// owner returns what names the record's other rows, or zero.
func (rec *Record) owner() OwnerID {
	if rec.Kind <= HashKind {
		return OwnerID{}
	}
	s, _ := rec.DecodeShape()
	return s.ID
}

// Head is a key as a command sees it. An expired key reads as absent.
type Head struct {
	Record
	Hash  uint64
	Class Class // KeyRows for a key of any database
	DB    DB
	// LostLapsed means that a field which had expired has been dropped since the row was stored.
	LostLapsed bool
	Name       []byte

	Stored Record // what the row holds, expired or not
	Size   int    // of the row, or zero if there is none
}

// Exists reports whether the head has a value that has not expired.
func (h *Head) Exists() bool { return h.Kind != Absent }

// Lockable reports whether a transaction across shards locks the head by reading it.
func (h *Head) Lockable() bool { return h.Class == KeyRows || h.IsToken() || h.InExchange() }

// AppendRowKey appends the key of the row with a hash, a class and a name.
func AppendRowKey(dst []byte, hash uint64, c Class, name []byte) []byte {
	return append(append(cluster.AppendRowPrefix(dst, hash), byte(c)), name...)
}

func (h *Head) keyLen() int { return NameOffset + int(min(h.DB, 1)) + len(h.Name) }

// AppendKey appends the key of the head's row.
func (h *Head) AppendKey(dst []byte) []byte {
	if h.DB == 0 {
		return AppendRowKey(dst, h.Hash, h.Class, h.Name)
	}
	return append(AppendRowKey(dst, h.Hash, SharedRows, []byte{byte(h.DB)}), h.Name...)
}

// ParseHead is the opposite of AppendKey. The key must be at least NameOffset long.
func ParseHead(key []byte) Head {
	h := Head{Hash: RowHash(key), Class: Class(key[NameOffset-1]), Name: key[NameOffset:]}
	if h.Class == SharedRows && len(h.Name) > 0 && 0 < h.Name[0] && h.Name[0] < Databases {
		h.Class, h.DB, h.Name = KeyRows, DB(h.Name[0]), h.Name[1:]
	}
	return h
}

// FieldsEnd returns when the last of a hash's fields expires, or zero for never. Fields expire only in a key.
func (h *Head) FieldsEnd(rec *Record) cluster.Millis {
	if rec.Kind != TimedHash || h.Class != KeyRows {
		return 0
	}
	s, _ := rec.DecodeShape()
	return s.End
}

// NextExpiry is when the sweep will next have something to do about a head, or zero.
func (h *Head) NextExpiry() cluster.Millis {
	if h.Class != KeyRows || h.Kind <= SpilledHash {
		return h.Expiry
	}
	s, _ := h.DecodeShape()
	return cluster.Earliest(h.Expiry, s.Due)
}

// Load returns the head of a key in the request's database. One that does not exist can be saved too.
func (x *Access) Load(key []byte) (Head, error) { return x.LoadIn(x.DB, key) }

// LoadIn is Load in any database.
func (x *Access) LoadIn(db DB, key []byte) (Head, error) {
	return x.LoadHead(Head{Hash: cluster.Hash(key), Class: KeyRows, DB: db, Name: key})
}

// LoadRow loads a hidden head that lies at the hash of its own name.
func (x *Access) LoadRow(c Class, name []byte) (Head, error) {
	h := Head{Hash: cluster.Hash(name), Class: c, Name: name}
	if c == SharedRows && (len(name) == 0 || name[0] < Databases) {
		return h, nil // no script has such a name, and the row may be a key's
	}
	return x.LoadHead(h)
}

// LoadHead completes a head that has only its hash, class, database and name.
// Unlike ReadHead, it first checks the request's limits and the tags that it is tied to.
func (x *Access) LoadHead(h Head) (Head, error) {
	err := x.Exceeded()
	if err == nil {
		err = x.tether.check(x, h.Hash)
	}
	if err == nil {
		err = x.ReadHead(&h)
	}
	return h, err
}

// ReadHead completes a head from its row, if it has one.
func (x *Access) ReadHead(h *Head) error {
	x.Enter(h.Hash)
	x.rowKey = h.AppendKey(x.rowKey[:0])
	if !x.Span.Contains(x.rowKey) {
		return Misroute(x.Call)
	}
	if err := x.CheckLock(x.rowKey); err != nil {
		return err
	}
	value, ok := x.GetRow(x.rowKey)
	if x.CrossShard != nil && h.Lockable() {
		x.CrossShard.note(x.rowKey, value)
	}
	if !ok {
		return nil
	}
	return x.fill(h, value)
}

// fill completes a head from its row's value.
func (x *Access) fill(h *Head, value []byte) error {
	rec, ok := DecodeRecord(value)
	if !ok {
		return ErrBadRow
	}
	h.Stored, h.Size = rec, h.keyLen()+len(value)
	if !x.HasExpired(cluster.Earliest(rec.Expiry, h.FieldsEnd(&rec))) {
		h.Record = rec
	}
	return nil
}

// GetRow reads any row, and counts that as work.
func (x *Access) GetRow(rowKey []byte) ([]byte, bool) {
	value, ok := x.Tx.Get(rowKey)
	x.Work += 1 + (len(rowKey)+len(value))/WorkBytes
	return value, ok
}

// deletionsPerWork is how many deleted rows take as long to step over as one row takes to read.
const deletionsPerWork = 8

// seekWork is how many rows take as long to read as it takes to start a scan of the tables.
const seekWork = 16

// ScanRows visits a span's rows, and counts the deleted ones between them as work. It
// ends early if the request must not go on.
func (x *Access) ScanRows(span rows.Span, visit func(key, value []byte) bool) {
	x.Work += seekWork
	deletions := 0
	x.Tx.ScanAll(span, func(key, value []byte) bool {
		if value != nil {
			return visit(key, value)
		}
		if deletions++; deletions%deletionsPerWork != 0 {
			return true
		}
		x.Work++
		return x.Exceeded() == nil
	})
	x.Skipped += deletions
}

// HasExpired reports whether a time has come, and notes that the reply relies on it.
func (x *Access) HasExpired(expiry cluster.Millis) bool {
	if x.Following {
		return false
	}
	noted := expiry
	if m := x.foreignImage(); m != nil {
		noted = Shifted(expiry, -m.Shift())
	}
	if expiry == 0 || expiry > x.Now {
		x.Unexpired = cluster.Earliest(x.Unexpired, noted)
		return false
	}
	x.Expired = max(x.Expired, noted)
	return true
}

// Save stores a head's kind, expiry and payload, copying the payload.
func (x *Access) Save(h *Head) {
	if old := h.Stored.owner(); old != (OwnerID{}) && old != h.owner() {
		x.discardStored(h)
	}
	h.Stamp = x.stampFor(h.Hash)
	if h.Stored.Kind != Absent { // a stamp lengthens with the log, which is not the key's growth
		x.ExcusedBytes += int64(max(StampBytes(h.Stamp)-StampBytes(h.Stored.Stamp), 0))
	}
	x.PutHead(h)
}

// StampBytes is the length of a stamp in a head's row.
func StampBytes(stamp uint64) int {
	var b [binary.MaxVarintLen64]byte
	return binary.PutUvarint(b[:], stamp)
}

// PutHead stores a head as it is. Unlike Save, it keeps the stamp, and any rows that the old record owned.
func (x *Access) PutHead(h *Head) {
	keyLen := h.keyLen()
	row := make([]byte, 0, keyLen+1+2*binary.MaxVarintLen64+binary.MaxVarintLen32+len(h.Payload))
	row = h.AppendKey(row)
	row = codec.AppendBytes(codec.AppendUints(row, uint64(h.Kind), h.Stamp, uint64(h.Expiry)), h.Payload)
	x.put(row[:keyLen:keyLen], row[keyLen:], h.Size)
	x.NextExpiry = cluster.Earliest(x.NextExpiry, h.NextExpiry())
	h.Payload = row[len(row)-len(h.Payload):]
	x.settle(h, len(row))
}

// Remove deletes a key and all that it owns.
func (x *Access) Remove(h *Head) {
	x.discardStored(h)
	x.RemoveHead(h)
}

func (x *Access) discardStored(h *Head) {
	x.Enter(h.Hash)
	s, _ := h.Stored.DecodeShape()
	x.discard(h.Hash, &s)
}

// RemoveHead deletes only the head's own row, and none that it owns.
func (x *Access) RemoveHead(h *Head) {
	x.delete(h.AppendKey(make([]byte, 0, h.keyLen())), h.Size)
	h.Record = Record{}
	x.settle(h, 0)
}

// settle notes that a head's row now matches it. Every change of a key ends here.
func (x *Access) settle(h *Head, size int) {
	if x.Feeding {
		x.noteTouch(h) // while its row is the last change
	}
	if h.Class == KeyRows {
		keyCounts{x}.add(h.DB, int64(codec.Flag(h.Exists()))-int64(codec.Flag(h.Stored.Kind != Absent)))
		x.noteResize(h, size)
		if x.isObserved() {
			x.Observer.KeyChanged(*h)
		}
	}
	h.Stored, h.Size, h.LostLapsed = h.Record, size, false
}

// put and delete are the only writers of rows. They take the size of the old row.
func (x *Access) put(key, value []byte, oldSize int) {
	x.Tx.Put(key, value)
	x.AddBytes(len(key) + len(value) - oldSize)
	x.StoredBytes += int64(len(key) + len(value))
	x.Work += 1 + (len(key)+len(value))/WorkBytes
}

func (x *Access) delete(key []byte, oldSize int) {
	x.Tx.Delete(key)
	x.AddBytes(-oldSize)
	x.Work += 1 + len(key)/WorkBytes
}

// AddBytes counts what the last change has added.
func (x *Access) AddBytes(n int) {
	x.AddedBytes += int64(n)
	if m := x.foreignImage(); m != nil {
		m.NoteAdded(len(x.Tx.Changes())-1, n)
	}
}

// SaveUntil saves a key with a new expiry, or removes it if that time has come.
func (x *Access) SaveUntil(h *Head, expiry cluster.Millis) {
	if expiry > x.LapsedUntil() {
		h.Expiry = expiry
		x.Save(h)
	} else if h.Stored.Kind != Absent {
		x.Remove(h)
	}
}

// Transfer gives one head's value and rows to another of the same hash.
func (x *Access) Transfer(from, to *Head) {
	to.Record = from.Record
	x.Save(to)
	if t := x.lastTouch(to); t != nil {
		t.From = from.AppendKey(nil)
	}
	x.RemoveHead(from)
}
