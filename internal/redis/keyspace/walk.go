package keyspace

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// The bounds of a walk.
const (
	// StepKeys and ScanBytes bound one step of a walk over a shard.
	StepKeys  = 1000
	ScanBytes = 1 << 20
	// SeekAfter is how many member rows are stepped over before a seek is cheaper.
	SeekAfter = 16
	// stepDeletions is the most deleted keys that a step passes.
	stepDeletions = StepKeys * deletionsPerWork
)

// RowHash returns the hash in a row's key.
func RowHash(rowKey []byte) uint64 { return binary.BigEndian.Uint64(rowKey[1:]) }

// afterHash returns the first row key of the next hash, or nil after the last.
func afterHash(hash uint64) []byte {
	if hash == math.MaxUint64 {
		return nil
	}
	return cluster.AppendRowPrefix(nil, hash+1)
}

// Walk visits head rows in order from one row key up to another, until it has
// done limit work on them or passed stepDeletions. It returns the row key to go on from, or nil if it got there.
// The head is valid only during the visit, which must not write.
func (x *Access) Walk(from, to []byte, limit int, visit func(*Head)) (next []byte) {
	if bytes.Compare(from, x.Span.Lo) < 0 {
		from = x.Span.Lo
	}
	stop, deletions := x.Work+max(limit, 1), 0
	var h Head
	for from != nil && bytes.Compare(from, to) < 0 {
		span, passed := rows.Span{Lo: from, Hi: to}, 0
		from = nil
		x.Tx.ScanAll(span, func(key, value []byte) bool {
			if len(key) < NameOffset {
				return true
			}
			if (x.Work >= stop && value != nil) || deletions == stepDeletions {
				next = bytes.Clone(key)
				return false
			}
			if h = ParseHead(key); h.Class >= MemberRows {
				if passed++; passed < SeekAfter {
					return true
				}
				from = afterHash(h.Hash)
				return false
			}
			if passed = 0; value == nil {
				deletions++
				return true
			}
			x.Work += 1 + len(key)/WorkBytes
			if x.fill(&h, value) == nil {
				visit(&h)
			}
			return true
		})
	}
	x.Work, x.Skipped = x.Work+deletions/deletionsPerWork, x.Skipped+deletions
	return next
}

// RemoveSome takes one step of removing the heads that are chosen. It returns where to go on, or nil.
func (x *Access) RemoveSome(from []byte, chosen func(*Head) bool) ([]byte, error) {
	var keys []Head
	next := x.Walk(from, x.Span.Hi, StepKeys, func(h *Head) {
		if h.Stored.Kind != Absent && chosen(h) {
			keys = append(keys, h.Detach())
		}
	})
	stop := x.Work + StepKeys
	for i := range keys {
		if x.Work >= stop || x.Tx.Size() > ScanBytes {
			return keys[i].AppendKey(nil), nil
		}
		if err := x.CheckLock(keys[i].AppendKey(nil)); err != nil {
			return nil, err
		}
		x.Remove(&keys[i])
	}
	return next, nil
}

// Detach copies what Remove needs, so that a head outlives its visit.
func (h *Head) Detach() Head {
	c := *h
	c.Name, c.Stored.Payload = bytes.Clone(h.Name), nil
	if h.Stored.Kind == TimedHash || h.Stored.owner() != (OwnerID{}) {
		c.Stored.Payload = bytes.Clone(h.Stored.Payload)
	}
	c.Payload = c.Stored.Payload
	return c
}
