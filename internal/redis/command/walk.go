package command

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// stepKeys and scanBytes bound one step of a walk over a shard.
	stepKeys  = 1000
	scanBytes = 1 << 20
	// countKeysAtOnce bounds a step that only counts.
	countKeysAtOnce = 3000
	// seekAfter is how many member rows are stepped over before a seek is cheaper.
	seekAfter = 16
	// stepDeletions is the most deleted keys that a step passes.
	stepDeletions = stepKeys * deletionsPerWork
)

func rowHash(rowKey []byte) uint64 { return binary.BigEndian.Uint64(rowKey[1:]) }

// afterHash returns the first row key of the next hash, or nil after the last.
func afterHash(hash uint64) []byte {
	if hash == math.MaxUint64 {
		return nil
	}
	return cluster.AppendRowPrefix(nil, hash+1)
}

// walk visits head rows in order from one row key up to another, until it has
// done limit work on them or passed stepDeletions. It returns the row key to go on from, or nil if it got there.
// The head is valid only during the visit, which must not write.
func (x *request) walk(from, to []byte, limit int, visit func(*head)) (next []byte) {
	if bytes.Compare(from, x.Span.Lo) < 0 {
		from = x.Span.Lo
	}
	stop, deletions := x.work+max(limit, 1), 0
	var h head
	for from != nil && bytes.Compare(from, to) < 0 {
		span, passed := rows.Span{Lo: from, Hi: to}, 0
		from = nil
		x.Tx.ScanAll(span, func(key, value []byte) bool {
			if len(key) < nameOffset {
				return true
			}
			if (x.work >= stop && value != nil) || deletions == stepDeletions {
				next = bytes.Clone(key)
				return false
			}
			if h = parseHead(key); h.class >= memberRows {
				if passed++; passed < seekAfter {
					return true
				}
				from = afterHash(h.hash)
				return false
			}
			if passed = 0; value == nil {
				deletions++
				return true
			}
			x.work += 1 + len(key)/workBytes
			if x.fill(&h, value) == nil {
				visit(&h)
			}
			return true
		})
	}
	x.work, x.Skipped = x.work+deletions/deletionsPerWork, x.Skipped+deletions
	return next
}

// flushStep is "_flush from [all]", for this database, or for all and the tokens too. It replies with
// where to go on, or an empty string.
func flushStep(x *request, args Args) error {
	notes{x}.deleteLast()
	if err := (marks{x}).breakSeal(); err != nil {
		return err
	}
	if len(args) == 2 && (keyCounts{x}).census()[x.db].Keys == 0 {
		return x.bulk(nil)
	}
	next, err := removeSome(x, args[1], func(h *head) bool {
		all := len(args) > 2
		return (h.class == keyRows && h.db == x.db) || (all && h.lockable() && !h.inExchange())
	})
	if err != nil {
		return err
	} else if next == nil {
		keyCounts{x}.clear()
	}
	return x.bulk(next)
}

// removeSome takes one step of removing the heads that are chosen. It returns where to go on, or nil.
func removeSome(x *request, from []byte, chosen func(*head) bool) ([]byte, error) {
	var keys []head
	next := x.walk(from, x.Span.Hi, stepKeys, func(h *head) {
		if h.stored.kind != absent && chosen(h) {
			keys = append(keys, h.detach())
		}
	})
	stop := x.work + stepKeys
	for i := range keys {
		if x.work >= stop || x.Tx.Size() > scanBytes {
			return keys[i].appendKey(nil), nil
		}
		if err := x.checkLock(keys[i].appendKey(nil)); err != nil {
			return nil, err
		}
		x.remove(&keys[i])
	}
	return next, nil
}

// detach copies what remove needs, so that a head outlives its visit.
func (h *head) detach() head {
	c := *h
	c.name, c.stored.payload = bytes.Clone(h.name), nil
	if h.stored.kind == timedHash || h.stored.owner() != (ownerID{}) {
		c.stored.payload = bytes.Clone(h.stored.payload)
	}
	c.payload = c.stored.payload
	return c
}

// scanStep is "_scan from options...". It replies with where to go on, or an empty
// string at the shard's end, how many keys it looked at, and those that matched.
// From within a slot, it goes no further than that slot's end.
func scanStep(x *request, args Args) error {
	o, err := parseScanOptions(args[2:], absent)
	if err != nil {
		return err
	}
	var (
		found       []byte
		items, seen int
		last        uint64
	)
	from, to := args[1], x.Span.Hi
	if len(from) >= cluster.RowPrefixLen && !startsSlot(from) {
		o.count = stepKeys
		if end := slotStart(slotOf(from) + 1); bytes.Compare(from, end) < 0 && x.Span.Contains(end) {
			to = end
		}
	}
	if (keyCounts{x}).census()[x.db].Keys == 0 {
		from = to // or it would page through the other databases
	}
	next := x.walk(from, to, o.count, func(h *head) {
		seen, last = seen+1, h.hash
		if h.class == keyRows && h.db == x.db && h.exists() && (o.kind == nil || Is(o.kind, h.kind.String())) && x.match(o.pattern, h.name) {
			found, items = resp.AppendBulk(found, h.name), items+1
		}
	})
	if next == nil && x.Span.Contains(to) {
		next = to
	} else if next != nil && seen > 0 && slotOf(next) != last>>slotBits {
		next = slotStart(slotOf(next))
	}
	x.out = resp.AppendInt(resp.AppendBulk(resp.AppendArray(x.out, 3), next), int64(seen))
	x.out = append(resp.AppendArray(x.out, items), found...)
	return nil
}

// countStored is "_count". It includes expired keys that are not yet swept.
func countStored(x *request, _ Args) error { return x.integer(x.Keys + x.AddedKeys) }

// censusStep is "_census from expiring". It replies with where to go on, or an empty
// string, and then its share of a Census. With "stored" for expiring, it only looks
// up the shard's counts, which include expired keys that are not yet swept.
func censusStep(x *request, args Args) error {
	var c Census
	var next []byte
	due := cluster.Earliest(x.Due, x.NextExpiry)
	if len(args[1]) == 0 && (due == 0 || Is(args[2], "stored") || (due > x.Now && !Is(args[2], "true"))) {
		c = keyCounts{x}.census()
	} else {
		next = x.walk(args[1], x.Span.Hi, countKeysAtOnce, func(h *head) {
			if h.class == keyRows && h.exists() {
				c[h.db].Keys++
				c[h.db].Expiring += int64(codec.Flag(h.expiry != 0))
			}
		})
	}
	x.out = resp.AppendBulk(resp.AppendArray(x.out, 1+2*Databases), next)
	for _, db := range c {
		x.out = resp.AppendInt(resp.AppendInt(x.out, db.Keys), db.Expiring)
	}
	return nil
}
