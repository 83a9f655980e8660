package check

import (
	"testing"
	"time"
)

func TestCounters(t *testing.T) {
	add, get := func(key, value int) Count { return Count{key, value, true} }, func(key, value int) Count { return Count{key, value, false} }
	during := func(start, end time.Duration, counts ...Count) *Counting {
		return &Counting{Counts: counts, Start: start, End: end}
	}
	ending := func(outcome Outcome) *Counting { return &Counting{Counts: []Count{add(0, 0)}, Outcome: outcome} }
	pipeline := func(requests ...*Counting) []*Counting {
		for i, c := range requests[1:] {
			c.Follows = requests[i]
		}
		return requests
	}
	backwards := during(0, 9, get(0, 0), get(1, 1))
	for name, c := range map[string]struct {
		history []*Counting
		right   bool
	}{
		"two connections in any order": {[]*Counting{during(0, 9, add(0, 1)), during(0, 9, add(1, 1)), backwards}, true},
		"one connection out of order":  {append(pipeline(during(0, 9, add(0, 1)), ending(Refused), during(0, 9, add(1, 1))), backwards), false},
		"half a transaction":           {[]*Counting{during(0, 9, add(0, 1), add(1, 1)), backwards}, false},
		"a stale read":                 {[]*Counting{during(0, 1, add(0, 1)), during(2, 3, get(0, 0))}, false},
		"a lost update":                {[]*Counting{during(0, 9, add(0, 1)), during(0, 9, add(0, 1))}, false},
		"an unknown write that lands":  {[]*Counting{ending(Unknown), during(0, 9, add(0, 2))}, true},
		"a refused write that lands":   {[]*Counting{ending(Refused), during(0, 9, add(0, 2))}, false},
	} {
		if err := Counters(c.history); (err == nil) != c.right {
			t.Errorf("%s: %v", name, err)
		}
	}
}
