package command

import "github.com/spotkv/spotkv/internal/base/eval"

// Recount implements eval.Evaluator.
func (e *Evaluator) Recount(c *eval.Call) {
	x := e.begin(c)
	defer survive(x, &c.Err)
	found := divider{x: x, Division: &eval.Division{}}
	c.Tx.Scan(c.Span, func(key, value []byte) bool {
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
	x.Call = nil
}
