package command

import (
	"encoding/binary"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// A row's key is cluster.AppendRowPrefix, a class byte, and a name.
type class byte

const (
	stagedRows class = 0 // a head, named by the database and key that a restore is building, or a record (marks.go, once.go)
	keyRows    class = 1 // a head, named by a key of database 0
	// sharedRows are heads whose name's first byte tells what they are: 0 for the shard's
	// counts, a database's number before its key, or else the start of a script's SHA-1.
	// Only so do all of a tag's heads come before its members.
	sharedRows  class = 2
	scriptRows        = sharedRows
	garbageRows class = 3 // a head that stands for a deleted collection's rows; see sweep.go
	memberRows  class = 4 // part of a collection, named by its ownerID and more

	nameOffset = cluster.RowPrefixLen + 1
)

// A head row's value is a kind byte, the stamp and expiry as varints, and the
// payload. A new format takes a new kind. A collection's payload is a shape.
type kind byte

const (
	absent        kind = 0 // no key; if stored, a marker
	stringKind    kind = 1
	hashKind      kind = 2 // with all its fields in the payload
	spilledHash   kind = 3
	timedHash     kind = 4 // some of whose fields expire
	setKind       kind = 5
	sortedSetKind kind = 6
	listKind      kind = 7
	streamKind    kind = 8
)

// family is the same for the kinds that users see as one type.
func (k kind) family() kind {
	if k == spilledHash || k == timedHash {
		return hashKind
	}
	return k
}

func (k kind) String() string {
	return [...]string{absent: "none", stringKind: "string", hashKind: "hash", setKind: "set", sortedSetKind: "zset", listKind: "list", streamKind: "stream"}[k.family()]
}

// record is the value of a head row.
type record struct {
	kind    kind
	stamp   uint64         // of the last write that changed it
	expiry  cluster.Millis // zero is never
	payload []byte
}

func decodeRecord(value []byte) (rec record, ok bool) {
	r := codec.NewReader(value)
	k := r.Uint()
	rec = record{kind: kind(k), stamp: r.Uint(), expiry: cluster.Millis(r.Uint())}
	rec.payload = r.Bytes()
	return rec, r.Err() == nil && !r.More() && k <= uint64(streamKind) && (rec.kind != spilledHash || len(rec.payload) == spillLen)
}

// valueWith returns the record's row with another payload.
func (rec *record) valueWith(payload []byte) []byte {
	return codec.AppendBytes(codec.AppendUints(nil, uint64(rec.kind), rec.stamp, uint64(rec.expiry)), payload)
}

// owner returns what names the record's other rows, or zero.
func (rec *record) owner() ownerID {
	if rec.kind <= hashKind {
		return ownerID{}
	}
	s, _ := rec.decodeShape()
	return s.id
}

// head is a key as a command sees it. An expired key reads as absent.
type head struct {
	record
	hash  uint64
	class class // keyRows for a key of any database
	db    DB
	// lostLapsed means that a field which had expired has been dropped since the row was stored.
	lostLapsed bool
	name       []byte

	stored record // what the row holds, expired or not
	size   int    // of the row, or zero if there is none
}

func (h *head) exists() bool { return h.kind != absent }

// lockable reports whether a transaction across shards locks the head by reading it.
func (h *head) lockable() bool { return h.class == keyRows || h.isToken() || h.inExchange() }

func appendRowKey(dst []byte, hash uint64, c class, name []byte) []byte {
	return append(append(cluster.AppendRowPrefix(dst, hash), byte(c)), name...)
}

func (h *head) keyLen() int { return nameOffset + int(min(h.db, 1)) + len(h.name) }

func (h *head) appendKey(dst []byte) []byte {
	if h.db == 0 {
		return appendRowKey(dst, h.hash, h.class, h.name)
	}
	return append(appendRowKey(dst, h.hash, sharedRows, []byte{byte(h.db)}), h.name...)
}

// parseHead is the opposite of appendKey. The key must be at least nameOffset long.
func parseHead(key []byte) head {
	h := head{hash: rowHash(key), class: class(key[nameOffset-1]), name: key[nameOffset:]}
	if h.class == sharedRows && len(h.name) > 0 && 0 < h.name[0] && h.name[0] < Databases {
		h.class, h.db, h.name = keyRows, DB(h.name[0]), h.name[1:]
	}
	return h
}

// fieldsEnd returns the end of a key's shape. Fields expire only in a key.
func (h *head) fieldsEnd(rec *record) cluster.Millis {
	if rec.kind != timedHash || h.class != keyRows {
		return 0
	}
	s, _ := rec.decodeShape()
	return s.end
}

// nextExpiry is when the sweep will next have something to do about a head, or zero.
func (h *head) nextExpiry() cluster.Millis {
	if h.class != keyRows || h.kind <= spilledHash {
		return h.expiry
	}
	s, _ := h.decodeShape()
	return cluster.Earliest(h.expiry, s.due)
}

func (x *request) load(key []byte) (head, error) { return x.loadIn(x.db, key) }

func (x *request) loadIn(db DB, key []byte) (head, error) {
	return x.loadHead(head{hash: cluster.Hash(key), class: keyRows, db: db, name: key})
}

func (x *request) loadRow(c class, name []byte) (head, error) {
	h := head{hash: cluster.Hash(name), class: c, name: name}
	if c == sharedRows && (len(name) == 0 || name[0] < Databases) {
		return h, nil // no script has such a name, and the row may be a key's
	}
	return x.loadHead(h)
}

func (x *request) loadHead(h head) (head, error) {
	err := x.exceeded()
	if err == nil {
		err = x.tether.check(x, h.hash)
	}
	if err == nil {
		err = x.read(&h)
	}
	return h, err
}

// read completes a head from its row, if it has one.
func (x *request) read(h *head) error {
	x.enter(h.hash)
	x.rowKey = h.appendKey(x.rowKey[:0])
	if !x.Span.Contains(x.rowKey) {
		return misrouted(x.Call)
	}
	if err := x.checkLock(x.rowKey); err != nil {
		return err
	}
	value, ok := x.get(x.rowKey)
	if x.sharing != nil && h.lockable() {
		x.sharing.note(x.rowKey, value)
	}
	if !ok {
		return nil
	}
	return x.fill(h, value)
}

// fill completes a head from its row's value.
func (x *request) fill(h *head, value []byte) error {
	rec, ok := decodeRecord(value)
	if !ok {
		return errBadRow
	}
	h.stored, h.size = rec, h.keyLen()+len(value)
	if !x.expired(cluster.Earliest(rec.expiry, h.fieldsEnd(&rec))) {
		h.record = rec
	}
	return nil
}

func (x *request) get(rowKey []byte) ([]byte, bool) {
	value, ok := x.Tx.Get(rowKey)
	x.work += 1 + len(value)/workBytes
	return value, ok
}

// deletionsPerWork is how many deleted rows take as long to step over as one row takes to read.
const deletionsPerWork = 8

// seekWork is how many rows take as long to read as it takes to start a scan of the tables.
const seekWork = 16

// scan visits a span's rows, and counts the deleted ones between them as work. It
// ends early if the request must not go on.
func (x *request) scan(span rows.Span, visit func(key, value []byte) bool) {
	x.work += seekWork
	deletions := 0
	x.Tx.ScanAll(span, func(key, value []byte) bool {
		if value != nil {
			return visit(key, value)
		}
		if deletions++; deletions%deletionsPerWork != 0 {
			return true
		}
		x.work++
		return x.exceeded() == nil
	})
	x.Skipped += deletions
}

// expired reports whether a time has come, and notes that the reply relies on it.
func (x *request) expired(expiry cluster.Millis) bool {
	if x.following {
		return false
	}
	noted := expiry
	if m := x.image(); m != nil {
		noted = shifted(expiry, -m.shift)
	}
	if expiry == 0 || expiry > x.Now {
		x.Unexpired = cluster.Earliest(x.Unexpired, noted)
		return false
	}
	x.Expired = max(x.Expired, noted)
	return true
}

// save stores a head's kind, expiry and payload, copying the payload.
func (x *request) save(h *head) {
	if old := h.stored.owner(); old != (ownerID{}) && old != h.owner() {
		x.discardStored(h)
	}
	h.stamp = x.stampFor(h.hash)
	if h.stored.kind != absent { // a stamp lengthens with the log, which is not the key's growth
		x.ExcusedBytes += int64(max(stampBytes(h.stamp)-stampBytes(h.stored.stamp), 0))
	}
	x.putHead(h)
}

func stampBytes(stamp uint64) int {
	var b [binary.MaxVarintLen64]byte
	return binary.PutUvarint(b[:], stamp)
}

func (x *request) putHead(h *head) {
	keyLen := h.keyLen()
	row := make([]byte, 0, keyLen+1+2*binary.MaxVarintLen64+binary.MaxVarintLen32+len(h.payload))
	row = h.appendKey(row)
	row = codec.AppendBytes(codec.AppendUints(row, uint64(h.kind), h.stamp, uint64(h.expiry)), h.payload)
	x.put(row[:keyLen:keyLen], row[keyLen:], h.size)
	x.NextExpiry = cluster.Earliest(x.NextExpiry, h.nextExpiry())
	h.payload = row[len(row)-len(h.payload):]
	x.settle(h, len(row))
}

// remove deletes a key and all that it owns.
func (x *request) remove(h *head) {
	x.discardStored(h)
	x.removeHead(h)
}

func (x *request) discardStored(h *head) {
	x.enter(h.hash)
	s, _ := h.stored.decodeShape()
	x.discard(h.hash, &s)
}

func (x *request) removeHead(h *head) {
	x.delete(h.appendKey(make([]byte, 0, h.keyLen())), h.size)
	h.record = record{}
	x.settle(h, 0)
}

// settle notes that a head's row now matches it.
func (x *request) settle(h *head, size int) {
	if h.class == keyRows {
		keyCounts{x}.add(h.db, int64(codec.Flag(h.exists()))-int64(codec.Flag(h.stored.kind != absent)))
		if x.noteResize(h, size); x.Notify != 0 {
			events{x}.note(h)
		}
	}
	h.stored, h.size, h.lostLapsed = h.record, size, false
}

// put and delete are the only writers of rows. They take the size of the old row.
func (x *request) put(key, value []byte, oldSize int) {
	x.Tx.Put(key, value)
	x.addBytes(len(key) + len(value) - oldSize)
	x.StoredBytes += int64(len(key) + len(value))
	x.work += 1 + len(value)/workBytes
}

func (x *request) delete(key []byte, oldSize int) {
	x.Tx.Delete(key)
	x.addBytes(-oldSize)
	x.work++
}

// addBytes counts what the last change has added.
func (x *request) addBytes(n int) {
	x.AddedBytes += int64(n)
	if m := x.image(); m != nil {
		m.added = append(m.added[:len(x.Tx.Changes())-1], n)
	}
}

// saveUntil saves a key with a new expiry, or removes it if that time has come.
func (x *request) saveUntil(h *head, expiry cluster.Millis) {
	if expiry > lapsedUntil(x) {
		h.expiry = expiry
		x.save(h)
	} else if h.stored.kind != absent {
		x.remove(h)
	}
}
