package entry

import (
	"bytes"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// The second transaction to end has staged three values. A later write in the entry replaces one, and cuts another short in place.
func TestStagedValuesAreNotLoggedAgain(t *testing.T) {
	body := slices.Concat([]byte("head"), bytes.Repeat([]byte("a"), 1000), bytes.Repeat([]byte("b"), 1000), bytes.Repeat([]byte("c"), 1000))
	changes := []rows.Change{{Key: []byte("a"), Value: body[4:1004]}, {Key: []byte("b"), Value: body[1004:2004]}, {Key: []byte("c"), Value: body[2004:]}}
	var s Staging
	s.End()
	s.Note(body, changes)
	s.End()
	want := rows.NewLayer()
	for _, c := range append(changes, rows.Change{Key: []byte("b"), Value: []byte("new")}, rows.Change{Key: []byte("c"), Value: body[2004:2104]}) {
		want.Set(c)
	}
	data, seen := s.AppendRows(nil, want), 0
	check := func(got rows.Change) {
		if c, _ := want.Get(got.Key); bytes.Equal(c.Value, got.Value) {
			seen++
		}
	}
	err := ReadChanges(data, Visitor{Row: check, Staged: func(row StagedRow) {
		c, _ := row.In([][]byte{nil, body})
		check(c)
		for _, lacking := range [][][]byte{{body}, {nil, body[:500]}} {
			if _, err := row.In(lacking); err == nil {
				t.Error("a value was found that is not there")
			}
		}
	}})
	if err != nil || seen != 3 || len(data) > 200 {
		t.Errorf("%d rows are right in %d bytes: %v", seen, len(data), err)
	}
}
