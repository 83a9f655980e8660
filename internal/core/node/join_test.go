package node

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Reverted machines serve until one of them visits a seed that knows better, so that must not be left to chance.
func TestANodeVisitsItsSeedsInTurn(t *testing.T) {
	w, cell := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0)}
	seeds := []string{"a", "b", "c"}
	for _, m := range cell {
		w.start(m, cell, atlasOf(cluster.Format8, cell)).options.Seeds = seeds
	}
	w.pass(10 * time.Second)
	visited := map[cluster.NodeID][]string{}
	w.pass(3*visitSeedEvery*rejoinInterval, func() {
		for _, l := range w.mail {
			if slices.ContainsFunc(l.frame.Control, func(c wire.Control) bool { _, is := c.(*wire.Join); return is }) {
				visited[l.frame.From] = append(visited[l.frame.From], l.to.Addr)
			}
		}
	})
	for _, m := range cell {
		if slices.Sort(visited[m.ID]); !slices.Equal(visited[m.ID], seeds) {
			t.Errorf("%v has visited %v", m.ID, visited[m.ID])
		}
	}
}
