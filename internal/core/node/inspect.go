package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/planner"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// A recovery takes a machine for lost that does not answer for 3 s. A node that was paused for that long
// may have been fenced, just as one that was off, and no machine may be left to tell it.

const (
	// longPause is shorter than that, and far longer than the gap between two steps.
	longPause = 2 * time.Second
	// backlogFor is how long the frames that waited out a pause may take to be read.
	backlogFor = time.Second
)

// notePause precedes a change of the time. A suspended machine's monotonic clock may stand still.
func (n *Node) notePause(now cluster.Now) {
	if n.now.Wall != 0 && (now.Mono-n.now.Mono >= longPause || now.Wall >= n.now.Wall.Add(longPause)) {
		n.awakeSince = now.Mono + backlogFor
	}
}

// inspect answers an Inspect, unless one of the replicas is about to start: the operator asks again, and must not take it for absent.
func (n *Node) inspect(operator cluster.NodeID, ask *wire.Inspect) {
	binds := ask.Binding && n.host.DoubtfulReplicas() != nil
	if binds && n.host.Inquiry.Checking {
		return // they have no standing yet
	} else if binds {
		n.inquiry.leaveToRecovery()
	}
	inspection := &wire.Inspection{Time: n.clock.Date(), Twin: n.rivalry.lastAddr, Heard: n.roster.HeardAfter(n.awakeSince)}
	inspection.Moved, inspection.Boot = n.roster.Moved(), n.Self().Boot
	inspection.Retired = n.Self().Retired
	if inspection.Verifying = n.mends.verify(ask.Token, ask.Verify); inspection.Verifying && n.Self().Ailing {
		return // or the operator would wait for a hung disk without end
	}
	inTouch := func(m *cluster.Member) bool {
		_, heard := inspection.Heard[m.Node]
		return heard || m.Node == n.Self().ID
	}
	shards := ask.Shards
	if p := n.currentPlanner(); ask.All {
		if shards = replica.ShardsOn(n.host); p != nil {
			inspection.Depths = planner.Depths(p)
		}
	}
	for _, shard := range shards {
		if r := n.host.Replica(shard); r != nil {
			facts := r.Facts()
			if facts.AsOf != 0 {
				facts.AsOf += inspection.Time - n.time + n.cells.scales.Of(n.spec.FoundedIn(shard)).Trails
			}
			facts.Unled = facts.Unled || (n.awakeSince != 0 && !facts.Config.Quorum(facts.Config.Select(inTouch)))
			if inspection.Replicas = append(inspection.Replicas, facts); ask.Pending {
				inspection.Pending = append(inspection.Pending, r.Transactions().Pending(shard)...)
			}
		} else if n.host.Starting(shard) {
			return
		}
	}
	if binds && !n.Self().Ailing {
		n.keeper.save(func() { n.send(operator, inspection) })
	} else {
		n.send(operator, inspection)
	}
}
