package entry

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// Every replica has a transaction's values already, in what it has staged. So the entry that commits it only says where they are.

const itemStaged = 31 // a StagedRow

// leastStagedBytes is the shortest value that is worth that.
const leastStagedBytes = 64

// StagedRow is a row whose value is part of what a transaction has staged.
type StagedRow struct {
	Key []byte
	// ended counts the transactions whose locks the entry has ended before this one's.
	ended, offset, length uint64
}

// In returns the row, given what each transaction whose locks the entry has ended had staged.
func (s *StagedRow) In(bodies [][]byte) (rows.Change, error) {
	if s.ended >= uint64(len(bodies)) {
		return rows.Change{}, codec.ErrMalformed
	}
	r := codec.NewReader(bodies[s.ended])
	r.Take(s.offset)
	return rows.Change{Key: s.Key, Value: r.Take(s.length)}, r.Err()
}

// Staging is a leader's note of the staged values in the entry that it is gathering. The zero value has none.
type Staging struct {
	ended uint64
	// places are by each value's first byte in memory.
	places map[*byte]StagedRow
}

// Note takes in the changes that were made from what the next transaction to end has staged. They are in its order.
func (s *Staging) Note(body []byte, changes []rows.Change) {
	at := 0
	for _, c := range changes {
		if len(c.Value) < leastStagedBytes {
			continue
		}
		skipped := bytes.Index(body[at:], c.Value)
		if skipped < 0 {
			continue
		}
		if s.places == nil {
			s.places = map[*byte]StagedRow{}
		}
		s.places[&c.Value[0]] = StagedRow{ended: s.ended, offset: uint64(at + skipped), length: uint64(len(c.Value))}
		at += skipped + len(c.Value)
	}
}

// End takes in that a step has ended a transaction's locks.
func (s *Staging) End() { s.ended++ }

// AppendRows adds changed rows.
func (s *Staging) AppendRows(data []byte, changes *rows.Layer) []byte {
	changes.All(func(c rows.Change) bool {
		var place StagedRow
		if len(c.Value) > 0 {
			place = s.places[&c.Value[0]]
		}
		switch {
		case c.Value == nil:
			data = codec.AppendBytes(append(data, itemDelete), c.Key)
		case place.length > 0 && place.length == uint64(len(c.Value)):
			data = codec.AppendUints(codec.AppendBytes(append(data, itemStaged), c.Key), place.ended, place.offset, place.length)
		default:
			data = codec.AppendBytes(codec.AppendBytes(append(data, itemPut), c.Key), c.Value)
		}
		return true
	})
	return data
}
