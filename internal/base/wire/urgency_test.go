package wire

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestUrgencyGoesByWhatEndsWhen(t *testing.T) {
	const soon, later, past, someday = 30_000, 120_000, cluster.Past, cluster.Someday
	inOrder := []struct {
		name     string
		safe     int
		horizons []cluster.Millis
	}{
		{"its data goes soon", 0, []cluster.Millis{soon, soon, soon, soon, soon}},
		{"its data goes later", 0, []cluster.Millis{later, soon, soon, soon, soon}},
		{"it is parked", 2, nil},
		{"it is soon down to one", 1, []cluster.Millis{soon, soon, soon, soon}},
		{"it is soon down to two", 2, []cluster.Millis{soon, past, soon}},
		{"it is later down to one", 1, []cluster.Millis{later, soon, later, soon}},
		{"it is later down to two", 2, []cluster.Millis{soon, later, soon}},
		{"it is being drained", 2, []cluster.Millis{someday, soon, soon}},
		{"it soon loses a copy of five", 3, []cluster.Millis{later, soon}},
		{"it has lost two", 3, []cluster.Millis{past, past}},
		{"it keeps four", 4, []cluster.Millis{soon}},
	}
	for i, second := range inOrder[1:] {
		first := inOrder[i]
		if u, v := UrgencyOf(first.safe, first.horizons), UrgencyOf(second.safe, second.horizons); u.Compare(v) >= 0 || v.Compare(u) <= 0 {
			t.Errorf("%q, %+v, does not go before %q, %+v", first.name, u, second.name, v)
		}
	}
}
