package command

import (
	"fmt"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

func TestEachHalfSweepsItsOwnCollectionsAndAlarms(t *testing.T) {
	const keys = 2000 // their alarms take several steps
	all, e, stamp := rows.NewLayer(), NewEvaluator(nil), uint64(0)
	kinds, _ := ParseEventKinds([]byte("Kx"))
	begin := func(hashes cluster.HashRange, now cluster.Millis) *eval.Call {
		stamp++
		c := &eval.Call{Span: hashes.Span(), Writable: true, Format: cluster.BuildFormats.Newest, Now: now, Stamp: stamp, Lane: eval.Large, Notify: uint16(kinds)}
		c.Tx.Begin(rows.Overlay{Top: all, Base: rows.Empty{}})
		return c
	}
	for n := range keys {
		e.Evaluate(begin(cluster.AllHashes, 1), Body([]string{"SET", fmt.Sprint("k", n), "v", "PX", "100"}))
	}
	for n := range 10 {
		add := []string{"SADD", fmt.Sprint("s", n)}
		for i := range 2 * keyspace.EagerRows {
			add = append(add, fmt.Sprintf("%100d", i))
		}
		e.Evaluate(begin(cluster.AllHashes, 1), Body(add))
		e.Evaluate(begin(cluster.AllHashes, 1), Body([]string{"DEL", add[1]}))
	}
	lower, upper := cluster.AllHashes.Halves()
	d := eval.Division{Middle: upper.Span().Lo, From: lower.Span().Lo}
	for last := false; !last; {
		last = !cluster.AllHashes.Span().Contains(d.From)
		e.Divide(begin(cluster.AllHashes, 1), &d, eval.DivisionStep{Last: last})
	}
	for _, half := range []cluster.HashRange{lower, upper} {
		freed := int64(0)
		for _, search := range []eval.Search{{Dead: true}, {Alarms: 1}} {
			for left := e.FindGarbage(begin(half, 200), search, 10*keys).Garbage; len(left) > 0; {
				c := begin(half, 200)
				left = e.RemoveGarbage(c, left, 500)
				freed -= c.AddedBytes
				for _, change := range c.Tx.Changes() {
					if !c.Span.Contains(change.Key) {
						t.Fatalf("a half sweeps the other's row %q", change.Key)
					}
				}
			}
		}
		if left := len(liveKeys(all, half.Span())); left > 0 || (half == upper && freed != d.Bytes) {
			t.Errorf("a half leaks %d rows; it has freed %d bytes, and the upper one was said to have %d", left, freed, d.Bytes)
		}
	}
}

func liveKeys(layer *rows.Layer, span rows.Span) (keys []string) {
	(&rows.Overlay{Top: layer, Base: rows.Empty{}}).Scan(span, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	return keys
}
