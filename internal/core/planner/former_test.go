package planner

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Its leader reports once, as an idle one does, and the first rulings are lost.
func TestAFormerSelfIsDeletedInWhicheverCell(t *testing.T) {
	for _, at := range []struct{ former, shard int }{{0, 1}, {1, 0}, {1, 2}} {
		cells, removed := newThreeCells(), map[cluster.NodeID]bool{}
		moved := &cells[at.shard].config
		for i := range moved.Members {
			moved.Members[i].ID, moved.NextID = moved.NextID, moved.NextID+1
		}
		var versions [3]uint64
		versions[at.former], versions[at.shard] = 1, 20
		cells.talk(1, versions)
		versions[at.former] = 0
		cells.talk(5, versions)
		cells[at.former].wait(time.Second)
		for _, letter := range cells[at.former].Neighbours.Letters() {
			if tidings, ok := letter.Message.(*wire.Tidings); ok {
				cells[letter.Cell].Neighbours.Hear(tidings)
			}
		}
		for _, letter := range cells[at.shard].Neighbours.Letters() {
			if ruling, ok := letter.Message.(*wire.Ruling); ok {
				for _, stray := range ruling.Removed {
					removed[stray.Node] = true
				}
			}
		}
		for _, m := range cells[at.former].config.Members {
			if !removed[m.Node] || len(removed) != cluster.ReplicationFactor {
				t.Fatalf("in the cells %+v, replicas are deleted on %v", at, removed)
			}
		}
	}
}
