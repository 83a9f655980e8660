package keyspace

import (
	"bytes"
	"encoding/binary"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// A split needs the totals of the upper half, and that half's own rows at its first hash. Alarms and the queue of deleted
// collections may be many, so they are copied there beforehand. If the split is given up, the copies are garbage that only a pass over the keys finds, so they call for one.
// If it is not, the sweep drops the originals, since they name rows that their shard no longer has.

// dividedBytes is about what one step looks at. A row counts as dividedRowBytes more, and a copy as copiedRowBytes.
const dividedBytes, dividedRowBytes, copiedRowBytes = 512 << 10, 128, 1 << 10

// Divide is eval.Evaluator's. The upper half inherits the shard's own rows with some names: see ShardRow.
func (x *Access) Divide(d *eval.Division, step eval.DivisionStep, inherited ...[]byte) {
	v := divider{x: x, Division: d}
	for _, key := range step.Changed {
		if bytes.Compare(key, d.From) >= 0 || (!v.upper(key) && !v.namesUpper(key)) {
			continue
		}
		if old, ok := step.Before.Get(key); ok && v.upper(key) {
			v.count(key, old, -1)
		}
		if value, ok := x.Tx.Get(key); ok {
			v.take(key, value)
		}
	}
	v.goOn()
	for _, row := range v.copies {
		h := ParseHead(row.Key)
		if h.Hash = RowHash(d.Middle); v.x.ReadHead(&h) == nil && h.Size == 0 {
			h.Record, _ = DecodeRecord(row.Value)
			if v.x.PutHead(&h); h.Expiry == 0 {
				v.x.NextExpiry = cluster.Earliest(v.x.NextExpiry, v.x.Now)
			}
		}
	}
	if step.Last {
		x.bequeath(RowHash(d.Middle), inherited)
		v.divideCounts()
	}
}

// divider is one step of a division.
type divider struct {
	x *Access
	*eval.Division
	copies []rows.Change
}

func (v *divider) upper(key []byte) bool { return bytes.Compare(key, v.Middle) >= 0 }

// namesUpper reports whether a row lies at the shard's first hash, and stands for some in the upper half.
func (v *divider) namesUpper(key []byte) bool {
	if len(key) < NameOffset || !bytes.HasPrefix(key, v.x.Span.Lo) {
		return false
	}
	var named []byte
	switch h := ParseHead(key); {
	case h.isArming():
		return true
	case h.Class == GarbageRows && len(h.Name) == queuedNameLen:
		named = cluster.AppendRowPrefix(nil, binary.BigEndian.Uint64(h.Name[IDLen:]))
	case h.Class == StagedRows && len(h.Name) > AlarmKeyOffset && h.Name[0] == OfAlarm:
		named = h.Name[AlarmKeyOffset:]
	}
	return v.upper(named) && v.x.Span.Contains(named)
}

// goOn looks at the next rows: those of the first hash, and then those of the upper half.
func (v *divider) goOn() {
	span, next := rows.Span{Lo: v.From, Hi: v.x.Span.Hi}, v.x.Span.Hi
	if !v.upper(v.From) {
		span.Hi, next = AppendRowKey(nil, RowHash(v.x.Span.Lo), MemberRows, nil), v.Middle
	}
	work := 0
	v.x.Tx.ScanAll(span, func(key, value []byte) bool {
		if work+copiedRowBytes*len(v.copies) >= dividedBytes && work > 0 {
			next = bytes.Clone(key)
			return false
		}
		if work += dividedRowBytes + len(key) + len(value); value != nil {
			v.take(key, value)
		}
		return true
	})
	v.From = next
}

func (v *divider) take(key, value []byte) {
	if v.upper(key) {
		v.count(key, value, 1)
	} else if v.namesUpper(key) {
		v.copies = append(v.copies, rows.Change{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	}
}

func (v *divider) count(key, value []byte, sign int64) {
	v.Bytes += sign * int64(len(key)+len(value))
	if h := ParseHead(key); h.Class == KeyRows {
		if rec, ok := DecodeRecord(value); ok && rec.Kind != Absent {
			v.Keys[h.DB] += sign
		}
	}
}

// divideCounts moves the upper half's share of the databases' counts to its own first hash.
func (v *divider) divideCounts() {
	x, whole := v.x, v.x.Span
	move := func(sign int64) {
		for db, n := range counts(v.Keys) {
			if db > 0 && n != 0 {
				keyCounts{x}.change(DB(db), sign*n)
			}
		}
	}
	x.Span.Lo = v.Middle
	move(1)
	v.Bytes += x.AddedBytes // no later step counts what this one has written there
	x.Span = whole
	move(-1)
}

// bequeath copies some of the shard's own rows to the first hash of its upper half.
func (x *Access) bequeath(first uint64, names [][]byte) {
	for _, name := range names {
		own, heir := Head{Hash: RowHash(x.Span.Lo), Name: name}, Head{Hash: first, Name: name}
		if x.ReadHead(&own) == nil && own.Exists() && x.ReadHead(&heir) == nil {
			heir.Record = own.Record
			x.PutHead(&heir)
		}
	}
}
