package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// starter is a node that awaits a spare machine, in the first of two cells. The test plays both planners.
type starter struct {
	*town
	node     *Node
	statuses map[cluster.NodeID]*wire.CellStatus
}

func newStarter(t *testing.T) *starter {
	w, table := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0)}
	table[0].OnDemand = true
	atlas := atlasOf(cluster.Format8, table, []cluster.Machine{citizen(4, 1)})
	w.start(table[0], table, atlas)
	w.start(table[1], table, atlas)
	w.pass(time.Minute)
	w.awaitSpare = true
	s, whole := &starter{town: w, node: w.start(table[2], table, atlas)}, wire.ShardCounts{Total: 1, Healthy: 1}
	s.statuses = map[cluster.NodeID]*wire.CellStatus{
		1: {Shards: whole, Machines: []wire.MachineStatus{{Machine: s.node.Self()}}},
		4: {Cell: 1, Shards: whole},
	}
	return s
}

// want lets some time pass, after which the node must be unready with these words, or ready if there are none.
func (s *starter) want(after time.Duration, words string) {
	s.t.Helper()
	s.pass(after, func() {
		for i := range s.mail {
			l := &s.mail[i]
			if at := slices.IndexFunc(l.frame.Control, func(c wire.Control) bool { _, is := c.(*wire.StatusQuery); return is }); at >= 0 {
				if l.frame.Control = slices.Delete(l.frame.Control, at, at+1); s.statuses[l.to.ID] != nil {
					s.order(s.node, s.statuses[l.to.ID])
				}
			}
		}
	})
	if got := s.node.Stats().Unready; (got == nil) != (words == "") || !strings.Contains(fmt.Sprint(got), words) {
		s.t.Fatalf("it says %v, want %q", got, words)
	}
}

func TestAStatusFromBeforeALossCouldShowMakesNoNodeReady(t *testing.T) {
	s := newStarter(t)
	s.order(s.node, s.statuses[1])
	s.order(s.node, s.statuses[4])
	s.want(statusLag, "only just started")
	s.want(2*time.Second, "")
}

func TestANodeIsReadyOnlyOnceEveryCellHasBeenHealthy(t *testing.T) {
	s := newStarter(t)
	own, other := s.statuses[1], s.statuses[4]
	own.Shards.Healthy, own.Troubles, other.Shards.Healthy = 0, []wire.Trouble{{Why: "no pool is left"}}, 0
	s.want(10*time.Second, "cell 0 cannot spare a machine: 0 of its 1 shards are healthy (shard 0: no pool is left)")
	own.Shards.Healthy, own.Machines[0].Silent = 1, true
	s.want(10*time.Second, "does not hear this node")
	own.Machines[0].Silent = false
	s.want(10*time.Second, "cell 1 cannot spare")
	s.statuses[4] = nil
	s.want(10*time.Second, "cell 1 does not answer")
	s.statuses[4], other.Shards.Healthy = other, 1
	s.want(10*time.Second, "")
}

func TestOnlyItsOwnStateMakesAReadyNodeUnready(t *testing.T) {
	s := newStarter(t)
	s.want(10*time.Second, "")
	s.nodes = []*Node{s.node}
	if s.want(time.Minute, ""); s.node.Stats().Trouble == nil {
		t.Error("it has not noticed that it is alone")
	}
	s.node.Notify(Notice{Doomed: true, Left: time.Minute})
	s.want(time.Second, "doomed")
}

func TestASilentCellIsPassedOnlyIfTheOthersHaveEveryHash(t *testing.T) {
	for shards, words := range map[cluster.ShardID]string{1: "cell 1 does not answer", 2: ""} {
		s := newStarter(t)
		for id := range shards {
			s.statuses[1].Healthy += s.node.spec.Hashes(id, 0).Coverage()
		}
		s.statuses[4] = nil
		s.want(20*time.Second, words)
	}
}
