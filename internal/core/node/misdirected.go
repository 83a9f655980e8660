package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// introductionGap spaces the answers to frames that were meant for another node.
	introductionGap = 50 * time.Millisecond
	// newsOfSeedsFor is how long a seed's answer counts, when the node explains itself.
	newsOfSeedsFor = 10 * time.Second
)

// receiveMisdirected takes a frame that is for another node or from another cluster.
// Nothing in it is acted on, but its sender is told who has this address now.
func (n *Node) receiveMisdirected(f *wire.Frame) {
	j, sender := &n.joining, cluster.Contact{ID: f.From}
	switch {
	case n.host == nil || f.Cluster == 0:
	case f.Cluster == n.spec.ID:
		// With every address dealt afresh, such frames are all that a node gets.
		if n.now.Mono >= j.nextIntroduction {
			j.nextIntroduction = n.now.Mono + introductionGap
			n.out.Control(sender, &wire.Machines{List: []cluster.Machine{n.Self()}})
			n.out.Control(sender, n.atlasQuery())
		}
	case f.To == 0:
		n.out.Control(sender, &wire.Pong{}) // its header names this cluster
	case f.To == n.Self().ID:
		if j.foreign != f.Cluster {
			n.env.Log.Warn("a seed is in another cluster than this node's data: check --seed and --dir",
				"theirs", f.Cluster, "ours", n.spec.ID)
		}
		j.foreign, j.foreignAt = f.Cluster, n.now.Mono
	}
}

// trouble says why this node is no working part of a cluster, or returns nil.
func (n *Node) trouble() error {
	j := &n.joining
	lately := func(at time.Duration) bool { return at != 0 && n.now.Mono-at < newsOfSeedsFor }
	switch {
	case n.host == nil && len(n.options.Seeds) == 0:
		return errors.New("the node is not in a cluster yet, and has no --seed: run `spotkv init`, or give it one")
	case n.host == nil && lately(j.seedAnsweredAt):
		return errors.New("the node is not in a cluster yet, and nor are the seeds that answer: run `spotkv init`, or give it a member as --seed")
	case n.host == nil:
		return fmt.Errorf("the node is not in a cluster yet: no other node answers at %q", n.options.Seeds)
	case n.roster.Isolated() && lately(j.foreignAt):
		return fmt.Errorf("the node hears too few of its cell: its data is of cluster %v, and a seed is in another cluster, %v. To join that one, empty its --dir", n.spec.ID, j.foreign)
	case n.roster.Isolated():
		return errors.New("the node hears too few of its cell")
	case n.cells.atlas[n.Self().Cell].Leaderless && n.host.Empty() && len(n.strangers()) > 0:
		return fmt.Errorf("the node hears none of the machines that held the shards of its cell, %d: bring them back, or run `spotkv recover`", n.Self().Cell)
	}
	return nil
}
