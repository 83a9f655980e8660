package keyspace

import (
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// The replica counts a shard's keys. How many of them are in each database but the first is the sum of
// up to three rows of counts, any of which may be negative. Quick requests share one. The large
// and the long lane each have their own, or a slow request would have to keep all others from making keys.
var countsNames = [eval.Lanes][]byte{eval.Light: {0}, eval.Large: {0, 1}, eval.Long: {0, 2}}

// Databases is how many numbered databases there are.
const Databases = 16

// DB is a database's number. A key's shard does not depend on it.
type DB uint8

// Census has each database's number of keys, and how many of those expire.
type Census [Databases]struct{ Keys, Expiring int64 }

type counts [Databases]int64

// keyCounts is a request's use of those rows.
type keyCounts struct{ x *Access }

func (k keyCounts) row(lane eval.Lane) Head {
	return Head{Hash: RowHash(k.x.Span.Lo), Class: SharedRows, Name: countsNames[lane]}
}

// load returns a lane's row, and adds it to a sum.
func (k keyCounts) load(lane eval.Lane, sum *counts) Head {
	h := k.row(lane)
	_ = k.x.ReadHead(&h) // a row that cannot be read counts nothing
	r := codec.NewReader(h.Payload)
	for db := range sum {
		sum[db] += int64(r.Uint())
	}
	return h
}

func (k keyCounts) loadAll() (heads []Head, sum counts) {
	for lane := eval.Light; lane < eval.Lanes; lane++ {
		heads = append(heads, k.load(lane, &sum))
	}
	return heads, sum
}

func (k keyCounts) add(db DB, n int64) {
	if k.x.AddedKeys += n; db == 0 || n == 0 || k.x.CrossShard != nil { // a transaction's keys are counted when it commits
		return
	}
	if k.change(db, n); k.x.Keys+k.x.AddedKeys == 0 {
		k.clear()
	}
}

func (k keyCounts) change(db DB, n int64) {
	var own counts
	h := k.load(k.x.counter, &own)
	if own[db] += n; own == (counts{}) {
		k.x.RemoveHead(&h)
		return
	}
	h.Kind, h.Payload = StringKind, nil
	for _, count := range own {
		h.Payload = codec.AppendUints(h.Payload, uint64(count))
	}
	stored, added := k.x.StoredBytes, k.x.AddedBytes
	k.x.PutHead(&h)
	if k.x.StoredBytes = stored; n < 0 { // a removal brings this too
		k.x.ExcusedBytes += max(k.x.AddedBytes-added, 0)
	}
}

// clear removes the rows of counts if they cancel out.
func (k keyCounts) clear() {
	heads, sum := k.loadAll()
	for i := range heads {
		if heads[i].Exists() && sum == (counts{}) {
			k.x.RemoveHead(&heads[i])
		}
	}
}

// census counts each database's keys, with those that have expired and are not yet swept.
func (k keyCounts) census() (c Census) {
	_, sum := k.loadAll()
	c[0].Keys = k.x.Keys + k.x.AddedKeys
	for db := 1; db < Databases; db++ {
		c[db].Keys = sum[db]
		c[0].Keys -= sum[db]
	}
	return c
}

// CountKeys adds to a database's count, for keys whose rows are written past Save and Remove.
func (x *Access) CountKeys(db DB, n int64) { keyCounts{x}.add(db, n) }

// StoredKeys counts each database's keys, with those that have expired and are not yet swept. It leaves Expiring zero.
func (x *Access) StoredKeys() Census { return keyCounts{x}.census() }

// TidyCounts removes the rows of counts if they cancel out.
func (x *Access) TidyCounts() { keyCounts{x}.clear() }
