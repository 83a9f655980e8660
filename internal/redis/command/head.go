package command

import (
	"encoding/binary"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// A row's key is cluster.AppendRowPrefix, a class byte, and a name.
type class byte

const (
	stagedRows  class = 0 // a head, named by the key that a restore is building a hash for
	keyRows     class = 1 // a head, named by the user's key
	scriptRows  class = 2 // a head, named by a script's SHA-1
	garbageRows class = 3 // an expired head, named by the fields that it still owns
	fieldRows   class = 4 // a field's value, named by its hash's id and the field

	nameOffset = cluster.RowPrefixLen + 1
)

// A head row's value is a kind byte, the stamp and expiry as varints, and the
// payload. A new format takes a new kind.
type kind byte

const (
	absent      kind = 0 // no key; if stored, a marker for WATCH
	stringKind  kind = 1
	inlineHash  kind = 2 // fields and values, each behind its length
	spilledHash kind = 3 // see spill
)

func (k kind) String() string {
	return [...]string{"none", "string", "hash", "hash"}[k]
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
	return rec, r.Err() == nil && k <= uint64(spilledHash) && (rec.kind != spilledHash || len(rec.payload) == spillLen)
}

// head is a key as a command sees it. An expired key reads as absent.
type head struct {
	record
	hash  uint64
	class class
	name  []byte

	stored record // what the row holds, expired or not
	size   int    // of the row, or zero if there is none
}

func (h *head) exists() bool { return h.kind != absent }

func appendRowKey(dst []byte, hash uint64, c class, name []byte) []byte {
	return append(append(cluster.AppendRowPrefix(dst, hash), byte(c)), name...)
}

func (x *request) load(key []byte) (head, error) { return x.loadRow(keyRows, key) }

func (x *request) loadRow(c class, name []byte) (head, error) {
	h := head{hash: cluster.Hash(name), class: c, name: name}
	if err := x.exceeded(); err != nil {
		return h, err
	}
	x.rowKey = appendRowKey(x.rowKey[:0], h.hash, c, name)
	if !x.Span.Contains(x.rowKey) {
		return h, errMisrouted
	}
	value, ok := x.get(x.rowKey)
	if !ok {
		return h, nil
	}
	return h, x.fill(&h, value)
}

// fill completes a head from its row's value.
func (x *request) fill(h *head, value []byte) error {
	rec, ok := decodeRecord(value)
	if !ok {
		return errBadRow
	}
	h.stored, h.size = rec, nameOffset+len(h.name)+len(value)
	if !x.expired(rec.expiry) {
		h.record = rec
	}
	return nil
}

func (x *request) get(rowKey []byte) ([]byte, bool) {
	value, ok := x.Tx.Get(rowKey)
	x.work += 1 + len(value)/workBytes
	return value, ok
}

// expired reports whether a time has come, and notes that the reply relies on it.
func (x *request) expired(expiry cluster.Millis) bool {
	if expiry == 0 || expiry > x.Now {
		x.Unexpired = cluster.Earliest(x.Unexpired, expiry)
		return false
	}
	x.Expired = max(x.Expired, expiry)
	return true
}

// save stores a head's kind, expiry and payload, copying the payload.
func (x *request) save(h *head) {
	if h.stored.kind == spilledHash && (h.kind != spilledHash || spillID(h.payload) != spillID(h.stored.payload)) {
		x.discardFields(h.hash, h.stored.payload)
	}
	h.stamp = x.Stamp
	x.putHead(h)
}

func (x *request) putHead(h *head) {
	keyLen := nameOffset + len(h.name)
	row := make([]byte, 0, keyLen+1+2*binary.MaxVarintLen64+binary.MaxVarintLen32+len(h.payload))
	row = appendRowKey(row, h.hash, h.class, h.name)
	row = codec.AppendBytes(codec.AppendUints(row, uint64(h.kind), h.stamp, uint64(h.expiry)), h.payload)
	x.put(row[:keyLen:keyLen], row[keyLen:], h.size)
	x.NextExpiry = cluster.Earliest(x.NextExpiry, h.expiry)
	h.payload = row[len(row)-len(h.payload):]
	x.settle(h, len(row))
}

// remove deletes a key and all that it owns.
func (x *request) remove(h *head) {
	if h.stored.kind == spilledHash {
		x.discardFields(h.hash, h.stored.payload)
	}
	x.removeHead(h)
}

func (x *request) removeHead(h *head) {
	x.delete(appendRowKey(make([]byte, 0, nameOffset+len(h.name)), h.hash, h.class, h.name), h.size)
	h.record = record{}
	x.settle(h, 0)
}

// settle notes that a head's row now matches it.
func (x *request) settle(h *head, size int) {
	if h.class == keyRows {
		x.AddedKeys += int64(codec.Flag(h.exists())) - int64(codec.Flag(h.stored.kind != absent))
	}
	h.stored, h.size = h.record, size
}

// put and delete are the only writers of rows. They take the size of the old row.
func (x *request) put(key, value []byte, oldSize int) {
	x.Tx.Put(key, value)
	x.AddedBytes += int64(len(key) + len(value) - oldSize)
	x.work += 1 + len(value)/workBytes
}

func (x *request) delete(key []byte, oldSize int) {
	x.Tx.Delete(key)
	x.AddedBytes -= int64(oldSize)
	x.work++
}

// saveUntil saves a key with a new expiry, or removes it if that time has come.
func (x *request) saveUntil(h *head, expiry cluster.Millis) {
	if expiry > x.Now {
		h.expiry = expiry
		x.save(h)
	} else if h.stored.kind != absent {
		x.remove(h)
	}
}
