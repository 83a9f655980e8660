package txns

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A wire.Pending names up to pendingRows, by their first pendingRowBytes.
const pendingRows, pendingRowBytes = 8, 160

// Pending sums up a shard's prepared transactions that change it, by their homes.
func (t *Table) Pending(shard cluster.ShardID) (all []wire.Pending) {
	for _, txn := range t.All() {
		if !txn.Prepared() || (len(txn.Body) == 0 && txn.Home != shard) {
			continue
		}
		at := slices.IndexFunc(all, func(p wire.Pending) bool { return p.Home == txn.Home })
		if at < 0 {
			at, all = len(all), append(all, wire.Pending{Shard: shard, Home: txn.Home})
		}
		p := &all[at]
		p.Others = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.Others, txn.Shards))))
		for _, row := range txn.Locks[:min(len(txn.Locks), pendingRows-len(p.Rows))] {
			p.Rows = append(p.Rows, row[:min(len(row), pendingRowBytes)])
		}
	}
	return all
}
