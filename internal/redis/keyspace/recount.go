package keyspace

import "github.com/spotkv/spotkv/internal/base/eval"

// Recount is eval.Evaluator's.
func (x *Access) Recount() {
	found := divider{x: x, Division: &eval.Division{}}
	x.Tx.Scan(x.Span, func(key, value []byte) bool {
		found.count(key, value, 1)
		return true
	})
	x.AddedKeys += found.AllKeys()
	x.AddedBytes += found.Bytes

	_, stored := keyCounts{x}.loadAll()
	for db := DB(1); db < Databases; db++ {
		if wrongBy := found.Keys[db] - stored[db]; wrongBy != 0 {
			keyCounts{x}.change(db, wrongBy)
		}
	}
}
