package node

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestTimesAreJoinedOnlyIfEveryCellIsKnownToBeNear(t *testing.T) {
	for name, c := range map[string]struct {
		third         link
		silent, apart bool
		far           bool
	}{
		"near":                   {third: link{near: true}, apart: true},
		"far":                    {third: link{far: true}, far: true},
		"yet to answer":          {far: true},
		"silent":                 {silent: true},
		"silent, and once apart": {silent: true, apart: true, far: true},
	} {
		known := cells{atlas: cluster.Atlas{{Cell: 0}, {Cell: 1}, {Cell: 2, Apart: c.apart}}, links: []link{{}, {near: true}, c.third}}
		if c.silent {
			known.silent = []cluster.CellID{2}
		}
		if far := known.timesFar(0); far != c.far {
			t.Errorf("with a third cell that is %s, far is %t", name, far)
		}
	}
}

func TestAStaleAuthorDoesNotJoinTheTimes(t *testing.T) {
	if row := (cluster.CellSummary{Stamp: 2}).Merge(cluster.CellSummary{Stamp: 1, Open: true, OwnTime: true}); !row.OwnTime {
		t.Errorf("the merged row is %+v", row)
	}
}
