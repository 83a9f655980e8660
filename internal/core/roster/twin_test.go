package roster

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestOnlyALiveTwinIsTakenForOne(t *testing.T) {
	original, clone := New(cluster.Machine{ID: 1, Boot: 1, Version: 10}, nil, nil, 0), New(cluster.Machine{ID: 1, Boot: 2, Version: 20}, nil, nil, 0)
	clone.Merge([]cluster.Machine{{ID: 1, Boot: 3, Version: 1000, Outbid: 4}}) // an earlier run whose clock was ahead
	original.Merge(clone.Machines())
	for _, r := range []*Roster{original, clone} {
		if twin, found := r.TakeTwin(); found {
			t.Errorf("boot %d gives way to %+v, which may be dead", r.Self().Boot, twin)
		}
	}
	clone.Merge(original.Machines())
	if twin, found := clone.TakeTwin(); !found || twin.Boot != 1 {
		t.Errorf("the clone finds %+v, want the original, which has outbid it", twin)
	}
}

func TestOneTwinStaysWhenBothOutbidAtOnce(t *testing.T) {
	a, b := New(cluster.Machine{ID: 1, Boot: 1, Outbid: 2, Version: 10}, nil, nil, 0), New(cluster.Machine{ID: 1, Boot: 2, Outbid: 1, Version: 10}, nil, nil, 0)
	ofA, ofB := a.Machines(), b.Machines()
	a.Merge(ofB)
	b.Merge(ofA)
	_, aGoes := a.TakeTwin()
	if _, bGoes := b.TakeTwin(); aGoes == bGoes {
		t.Errorf("the twins give way: %t and %t, want just one", aGoes, bGoes)
	}
}
