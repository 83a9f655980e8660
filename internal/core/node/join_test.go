package node

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Copies of a cell serve until one of them visits a seed among the originals, so that must not be left to chance.
func TestOpenBugASeedCanGoUnvisitedForMinutes(t *testing.T) {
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
			t.Skipf("expected to fail (journal/bugs/copy-of-a-whole-cell.md): %v has visited %v", m.ID, visited[m.ID])
		}
	}
}
