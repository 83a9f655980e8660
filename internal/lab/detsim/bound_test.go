package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Each shard has 100 bytes, and each link carries that in a second. So the bound gives a copy 2 s, and a notice of 30 s allows ten.
func TestTheBound(t *testing.T) {
	const soon, later = 30 * time.Second, 120 * time.Second
	for name, c := range map[string]struct {
		// ends has one for each machine. Each of the shards is on the first three, and each of the others on the rest.
		ends           []time.Duration
		space          int64
		shards, others int
		pools, met     int
	}{
		"ten copies on one link":         {ends: []time.Duration{soon, never, never, never}, shards: 10, pools: 3, met: 1},
		"eleven":                         {ends: []time.Duration{soon, never, never, never}, shards: 11, pools: 3},
		"no third pool":                  {ends: []time.Duration{soon, never, never}, shards: 1, pools: 3},
		"a machine that leaves later":    {ends: []time.Duration{soon, soon, soon, later}, shards: 1, pools: 1, met: 1},
		"one that leaves soon after":     {ends: []time.Duration{soon, soon, soon, soon + time.Second}, shards: 1, pools: 1},
		"a fourth copy makes room":       {ends: []time.Duration{soon, soon, soon, never, never, never, never}, space: 200, shards: 1, others: 1, pools: 1, met: 1},
		"a third does not":               {ends: []time.Duration{soon, soon, soon, never, never, never}, space: 200, shards: 1, others: 1, pools: 1},
		"one beside later notices does":  {ends: []time.Duration{soon, soon, soon, never, never, later, later}, space: 200, shards: 1, others: 1, pools: 1, met: 1},
		"but only for a last copy":       {ends: []time.Duration{soon, never, never, never, never, later, later}, space: 200, shards: 1, others: 1, pools: 3},
		"and not the last that stays":    {ends: []time.Duration{soon, soon, soon, later, later, later, later}, space: 200, shards: 1, others: 1, pools: 1},
		"last copies that come too late": {ends: []time.Duration{soon, later, later, never}, shards: 11, pools: 3},
	} {
		o := outlook{}
		for i, end := range c.ends {
			o.sites = append(o.sites, &site{pool: cluster.PoolID(rune('a' + i)), end: end, rate: 100, space: c.space})
		}
		for range c.shards {
			o.shards = append(o.shards, cargo{100, o.sites[:3]})
		}
		for range c.others {
			o.shards = append(o.shards, cargo{100, o.sites[3:]})
		}
		if met := o.survivable(c.pools); len(met) != c.met {
			t.Errorf("%s: it keeps %d pools through %v", name, c.pools, met)
		}
	}
}
