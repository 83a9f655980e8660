package eval

import "github.com/spotkv/spotkv/internal/base/rows"

// Division is what has been counted of the upper half of a shard that is to split.
type Division struct {
	// Middle is the first row of that half. All rows before From have been looked at.
	Middle, From []byte
	Bytes        int64
	// Keys has those of each database.
	Keys [16]int64
}

// DivisionStep is one step of that work. Writes go on between two.
type DivisionStep struct {
	// Changed has the rows that were written since the last step began, each once. Before is what that step saw.
	Changed [][]byte
	Before  rows.Reader
	// Last means that all has been looked at, and that the step's changes take effect together with the split.
	Last bool
}

// AllKeys sums Keys.
func (d *Division) AllKeys() (keys int64) {
	for _, n := range d.Keys {
		keys += n
	}
	return keys
}
