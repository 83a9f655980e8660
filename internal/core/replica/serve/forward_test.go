package serve

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

func TestARequestIsNotBlamedForAnEarlierDeath(t *testing.T) {
	n := &Front{Env: Env{Roster: roster.New(cluster.Machine{ID: 1}, nil, nil, 0)}}
	n.Roster.Merge([]cluster.Machine{{ID: 2}, {ID: 3}})
	n.Roster.Get(2).SilentSince, n.Roster.Get(3).SilentSince = 10*time.Second, 13*time.Second
	for name, c := range map[string]struct {
		age    cluster.Millis
		bytes  int
		blamed bool
	}{
		"it began before both":     {age: 4500, blamed: true},
		"it began between them":    {age: 1500},
		"it is large":              {age: 1500, bytes: wire.LargeBytes, blamed: true},
		"an older gateway sent it": {blamed: true},
	} {
		q := request{Request: wire.Request{Casualties: [2]cluster.NodeID{2, 3}, Age: c.age, Body: make([]byte, c.bytes)}, arrived: 14 * time.Second}
		if n.blamed(&q) != c.blamed {
			t.Errorf("%s: blamed is not %t", name, c.blamed)
		}
	}
}
