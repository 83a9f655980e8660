package feed

import (
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
)

// changeOf returns a change of some keys. A key's hash is its first letter.
func changeOf(kind change.Kind, keys ...string) (c change.Change) {
	for _, key := range keys {
		c.Records = change.AppendRecord(c.Records, &change.Record{Kind: kind, Hash: uint64(key[0]), Key: []byte(key), Body: []byte("\x00b1")})
	}
	return c
}

func TestASieveHoldsBackOnlyWhatAGapHasTouched(t *testing.T) {
	write := func(keys ...string) Step { return Step{changeOf(change.Entire, keys...)} }
	torn := write("c1")
	torn[0].Part = &change.Part{Home: 9}
	gap := func(first, last uint64, why string) Gap {
		return Gap{Hashes: cluster.HashRange{First: first, Last: last}, Why: why}
	}
	var sieve Sieve
	for i, c := range []struct {
		gaps   []Gap
		step   Step
		passes bool
	}{
		{[]Gap{gap('g', 'h', "")}, write("b1"), true},
		{nil, write("g1"), false},
		{nil, write("h1", "b1"), false},
		{nil, write("b2"), true},
		{nil, write("b1", "d1"), false},
		{nil, write("d1"), false},
		{nil, Step{changeOf(change.Renamed, "b3")}, false},
		{nil, torn, false},
		{nil, write("c1"), false},
		{[]Gap{gap('e', 'e', change.WhyValuesLost)}, Step{changeOf(change.Lost, "e1")}, false},
		{nil, write("e2"), true},
		{nil, write("e1"), false},
		{[]Gap{gap('x', 'x', ""), gap('f', 'g', "")}, write("i1"), true},
		{nil, write("h2"), false},
		{nil, write("f1"), false},
		{nil, write("x1"), false},
		{nil, write("y1"), true},
	} {
		passed, held, err := sieve.Sift(&Segment{Header: Header{Gaps: c.gaps}, Steps: []Step{c.step}})
		if err != nil || len(slices.Concat(passed, held)) != 1 || (len(passed) == 1) != c.passes {
			t.Errorf("of step %d, %d pass and %d are held: %v", i, len(passed), len(held), err)
		}
	}
}
