package cluster

import (
	"slices"
	"testing"
)

func TestTiesGiveEachCellItsDistanceFromTheFurthestClock(t *testing.T) {
	loose := Scale{Loose: true}
	for name, c := range map[string]struct {
		atlas Atlas
		want  Scales
	}{
		"none":         {Atlas{{}, {}, {}}, Scales{{}, loose, loose}},
		"of others":    {Atlas{{}, {Ties: []Tie{{Cell: 2, Ahead: 5}}}, {}}, Scales{{}, loose, loose}},
		"one":          {Atlas{{}, {Ties: []Tie{{Cell: 0, Ahead: -5}}}, {}}, Scales{{Trails: 5}, {}, loose}},
		"a late cell":  {Atlas{{}, {Ties: []Tie{{Cell: 0, Ahead: -5}}}, {Ties: []Tie{{Cell: 1, Ahead: -7}}}}, Scales{{Trails: 12}, {Trails: 7}, {}}},
		"both at once": {Atlas{{Ties: []Tie{{Cell: 1, Ahead: -5}}}, {Ties: []Tie{{Cell: 0, Ahead: 6}}}, {}}, Scales{{}, {Trails: 5}, loose}},
		"added":        {Atlas{{Ties: []Tie{{Cell: 1, Ahead: -5}}}, {}, {}, {}}, Scales{{}, {Trails: 5}, {}}},
	} {
		if got := c.atlas.Scales(Spec{Shards: 3, Cells: 3}, 0); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAStaleAuthorLosesNoTie(t *testing.T) {
	ties := []Tie{{Cell: 1, Ahead: 5}}
	if row := (CellSummary{Stamp: 2}).Merge(CellSummary{Stamp: 1, Ties: ties}); !slices.Equal(row.Ties, ties) || row.Stamp <= 2 {
		t.Errorf("the merged row is %+v", row)
	}
}
