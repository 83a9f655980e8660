package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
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
	// held counts the censuses in a row that found expiry held back.
	held int
}

func (n *Node) allShardsServe() bool { return n.now.Mono < n.census.servedUntil }

// countClocks tells the clock how many machines have a say.
func (n *Node) countClocks() {
	machines := n.roster.Clocks(n.clock.Settled(), n.allShardsServe())
	if !n.clock.Settled() {
		machines += len(n.cells.strangers()) // a newcomer's table may be far from whole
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
	if n.clock.Held() == 0 {
		n.census.held = 0
	}
	if n.now.Mono < n.census.next || (!n.clock.InDoubt() && !n.clock.NeedsAnswers()) {
		return
	}
	n.countClocks() // the table forgets machines without a change
	n.askTime(n.clock.NeedsAnswers())
	// One census ends it on a machine that was only paused.
	if n.census.held++; n.census.held == 2 {
		n.env.Log.Warn("most clocks have jumped, so new lifetimes last longer: mend them, or run `spotkv trust-clocks`", "by", n.clock.Held())
	}
}

func (n *Node) askTime(everyone bool) {
	ceiling := n.clock.Ceiling(n.now)
	ping, asked := &wire.Ping{AskTime: true, Ceiling: ceiling.At, Trusts: ceiling.Trusts, Peak: ceiling.Peak}, 0
	for _, p := range n.roster.Peers() {
		if p != n.roster.Self() && !p.Silent() && (everyone || n.clock.Lacks(n.now, p.ID)) {
			n.out.Control(p.Contact(), ping)
			asked++
		}
	}
	n.census.next = n.now.Mono + max(leastCensusGap, time.Duration(asked)*censusCost)
	if asked == 0 && ceiling.At == 0 { // a newcomer has yet to learn its table, and expires nothing until it is answered
		n.census.next = n.now.Mono + censusCost
	}
}

// learnTime takes what another node says of its time of expiry.
func (n *Node) learnTime(from cluster.NodeID, expiry cluster.Millis, ceiling cluster.Ceiling) {
	n.clock.Learn(n.now, expiry)
	if n.roster.Get(from) != nil {
		n.clock.LearnCeiling(n.now, from, ceiling)
	}
}

// trustClocks has the whole cell expire keys by its clocks again. A node that misses this goes on asking.
func (n *Node) trustClocks() error {
	held := n.clock.Held()
	if err := n.clock.Trust(n.now); err != nil {
		return err
	}
	n.env.Log.Warn("an operator trusts the clocks", "jump", held)
	n.askTime(true)
	return nil
}
