package roster

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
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

// Twins number their records apart, so two can have one version. A table that kept whichever came
// first could send to a dead twin for good, and the live one would never see a record to outbid.
func TestTablesAgreeOnTwinsRecordsOfOneVersion(t *testing.T) {
	a, b := cluster.Machine{ID: 1, Boot: 1, Version: 10, Addr: "a"}, cluster.Machine{ID: 1, Boot: 2, Version: 10, Addr: "b"}
	first, second := New(cluster.Machine{ID: 2}, nil, nil, 0), New(cluster.Machine{ID: 3}, nil, nil, 0)
	first.Merge([]cluster.Machine{a, b})
	second.Merge([]cluster.Machine{b, a})
	if first.Contact(1) != second.Contact(1) {
		t.Errorf("one table sends to %v and the other to %v", first.Contact(1), second.Contact(1))
	}
}

// relay hands the records in each frame to one table.
type relay struct{ to *Roster }

func (r relay) Send(_ cluster.Contact, f *wire.Frame) {
	for _, c := range f.Control {
		if news, ok := c.(*wire.Machines); ok {
			r.to.Merge(news.List)
		}
	}
}

// One twin can reach only a third machine, and the other changes its record faster than it is outbid.
func TestATwinThatKeepsAnnouncingLearnsThatItWasOutbid(t *testing.T) {
	quiet, busy := New(cluster.Machine{ID: 1, Boot: 1, Version: 10}, nil, nil, 0), New(cluster.Machine{ID: 1, Boot: 2, Version: 20}, nil, nil, 0)
	quiet.Merge(busy.Machines())
	for range 5 {
		busy.Announce(func(m *cluster.Machine) { m.AtRisk = !m.AtRisk })
	}
	out := wire.NewOutbox(relay{busy})
	third := New(cluster.Machine{ID: 2}, out, nil, 0)
	third.Merge(busy.Machines())
	third.Merge(quiet.Machines())
	out.Flush()
	if twin, found := busy.TakeTwin(); !found || twin.Boot != 1 {
		t.Errorf("the busy twin finds %+v, want the one that has outbid it", twin)
	}
}
