package admin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// That machines do not answer the command does not show that their shards are dead. This file asks what the survivors have heard.

// ErrLeftBehind stops a recovery whose survivors may only have been away while the cluster moved to other machines.
var ErrLeftBehind = errors.New("no survivor has been in touch with the lost machines since it started or woke, so the cluster may have gone on without them, " +
	"and a rebuilt shard would serve old values beside it. If any other machine of this cluster runs, give it as a --seed. If none does, pass --nothing-else-runs")

// heardWithin is less than a machine has had to answer the command, so one that died before that began is not heard.
const heardWithin = 2 * time.Second

// checkUnheard refuses to give up a machine that is cut off from the command, but not from a survivor.
func (cell *cellRecovery) checkUnheard() error {
	for _, m := range cell.quiet {
		for i, s := range cell.survivors {
			if ago, heard := s.Heard[m.ID]; heard && ago < heardWithin && slices.Contains(cell.lost, m.ID) {
				return fmt.Errorf("machine %s does not answer this command, but %s hears it, so it is not lost: mend the way to it, or stop it", Label(&m), Label(&cell.answering[i]))
			}
		}
	}
	return nil
}

// leftBehind reports whether some cell's lost machines could have moved a shard elsewhere unseen, and nothing shows that the survivors are the live cluster.
func leftBehind(cells []*cellRecovery) bool {
	led := func(r wire.ReplicaFacts) bool { return !r.Unled }
	for _, cell := range cells {
		if slices.ContainsFunc(cell.survivors, func(s Survivor) bool { return slices.ContainsFunc(s.Replicas, led) }) {
			return false
		}
	}
	return slices.ContainsFunc(cells, func(cell *cellRecovery) bool {
		return len(cell.lost) > 0 && slices.ContainsFunc(cell.repairs, couldHaveMoved) && !slices.ContainsFunc(cell.survivors, cell.sawTheLoss)
	})
}

func couldHaveMoved(r Repair) bool {
	c := &r.Rebuild.Replica.Config
	return r.Loss == AllLost || c.Quorum(c.Select(func(m *cluster.Member) bool { return slices.Contains(r.Absent, m.Node) }))
}

// sawTheLoss reports whether a survivor has run beside a lost machine.
func (cell *cellRecovery) sawTheLoss(s Survivor) bool {
	return slices.ContainsFunc(cell.lost, func(id cluster.NodeID) bool { _, heard := s.Heard[id]; return heard })
}
