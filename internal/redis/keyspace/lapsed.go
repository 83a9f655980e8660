package keyspace

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// lapsedBytes is about how much of expired fields' names a scan holds at a time.
const lapsedBytes = 64 << 10

// scanPastLapsed is ScanBetween for a hash whose values and expiries both have rows, which are in the same order. It reads them
// side by side, so an expired field needs no lookup, and its rows count as deleted ones do.
func (c *Collection) scanPastLapsed(from, end uint64, visit Visitor) {
	var names []byte
	left, passed := c.Len(), 0
	pass := func() {
		if passed++; passed%deletionsPerWork != 0 {
			c.x.Work--
		}
	}
	for from < end && left > 0 && c.Err() == nil {
		to, last := end, uint32(0)
		c.scanRows(scorePart, from, end, func(position uint32, name, at []byte) bool {
			if len(names) >= lapsedBytes && position != last {
				to = uint64(position)
			} else if last = position; ScoreOf(at) <= Score(c.x.LapsedUntil()) {
				names = codec.AppendBytes(names, name)
				pass()
			}
			return to == end
		})
		lapsed := codec.NewReader(names)
		c.scanRows(valuePart, from, to, func(position uint32, name, value []byte) bool {
			if rest := lapsed; rest.More() && bytes.Equal(rest.Bytes(), name) {
				lapsed = rest
				pass()
			} else if left--; !visit(position, name, value) {
				left = 0
			}
			return left > 0
		})
		from, names = to, names[:0]
	}
}
