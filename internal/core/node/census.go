package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A node asks its cell for the time at most once in leastCensusGap, and at most so
// often that each ping has censusCost to itself. A wrong clock or an overload can
// keep it in doubt for long.
const (
	leastCensusGap = 2 * time.Second
	censusCost     = 100 * time.Millisecond
)

// census gathers readings from a majority of the cell's clocks, which alone can move the agreed time.
type census struct {
	next time.Duration
	// servedUntil is when the planner's word lapses that every shard of the cell serves.
	servedUntil time.Duration
}

func (n *Node) allShardsServe() bool { return n.now.Mono < n.census.servedUntil }

// countClocks tells the clock how many machines have a say.
func (n *Node) countClocks() {
	machines := n.roster.Clocks(n.clock.Settled(), n.allShardsServe())
	if !n.clock.Settled() {
		machines += len(n.strangers()) // a newcomer's table may be far from whole
	}
	n.clock.SetCell(machines)
}

// noteService takes the planner's word that every shard serves. It outlasts one lost answer.
func (n *Node) noteService() {
	n.census.servedUntil = n.now.Mono + 5*atlasInterval/2
	n.roster.Forget(true)
	n.countClocks()
}

// tickCensus pings the machines that have not been heard lately, if the time is in doubt.
// Any answer carries a reading, also from an older release.
func (n *Node) tickCensus() {
	if !n.clock.InDoubt() || n.now.Mono < n.census.next {
		return
	}
	n.countClocks() // the table forgets machines without a change
	ping, asked := &wire.Ping{AskTime: !n.clock.Settled()}, 0
	for _, p := range n.roster.Peers() {
		if p != n.roster.Self() && !p.Silent() && (ping.AskTime || n.clock.Lacks(n.now, p.ID)) {
			n.out.Control(p.Contact(), ping)
			asked++
		}
	}
	n.census.next = n.now.Mono + max(leastCensusGap, time.Duration(asked)*censusCost)
}
