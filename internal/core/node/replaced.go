package node

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A start waits to hear most of its cell (hearing.go). It does not miss the machines that the cell has already done without.

// replacedInterval is how often a node looks for such machines.
const replacedInterval = time.Second

// misses reports whether a machine's silence counts against a start. It does not if the machine has said that it would leave, or was given up or replaced.
func (s *inquiry) misses(p *roster.Peer) bool {
	return !p.Departing() && !slices.Contains(s.replaced, p.ID)
}

// mayBringLaterTime reports whether a machine could return with a log that ends after this node's. One that said
// it would leave still could while it is in a shard, as when a whole cell is shut down.
func (s *inquiry) mayBringLaterTime(p *roster.Peer) bool {
	if p.Gone || p.Fenced || slices.Contains(s.replaced, p.ID) {
		return false
	}
	return !p.Departing() || s.sharesShardWith(p)
}

func (s *inquiry) sharesShardWith(p *roster.Peer) bool {
	return s.host.FindReplica(func(r *replica.Replica) bool { return new(r.Config()).On(p.ID) != nil }) != nil
}

// hearsMostClocks reports whether this node and the machines that it has heard outnumber those that may bring a later time.
func (s *inquiry) hearsMostClocks(heard func(*roster.Peer) bool) bool {
	lead := 0
	for _, p := range s.roster.Peers() {
		if p == s.roster.Self() || heard(p) {
			lead++
		} else if s.mayBringLaterTime(p) {
			lead--
		}
	}
	return lead > 0
}

// answers reports whether a machine is known to run. Soon after a start, the dead are not yet silent.
func (s *inquiry) answers(p *roster.Peer) bool {
	return p == s.roster.Self() || (!p.Silent() && p.AnsweredSince(0))
}

// margin returns by how many this node and the machines that it has heard outnumber those that it misses.
func (s *inquiry) margin(heard func(*roster.Peer) bool) (lead int) {
	for _, p := range s.roster.Peers() {
		if p == s.roster.Self() || heard(p) {
			lead++
		} else if s.misses(p) {
			lead--
		}
	}
	return lead
}

// noteReplaced keeps the list of replaced machines. A silent one joins it in two ways:
//
//   - Another node has its address.
//   - None of this node's shards names it, while those run and most of the cell answers. So the smaller side of a cut writes nobody off.
func (s *inquiry) noteReplaced() {
	if s.now.Mono < s.nextReplaced {
		return
	}
	s.nextReplaced = s.now.Mono + replacedInterval
	var replaced []cluster.NodeID
	goesOn := !s.asking && s.margin(s.answers) > 0
	for _, p := range s.roster.Peers() {
		switch {
		case s.answers(p) || p.Departing():
		case slices.Contains(s.replaced, p.ID),
			p.Silent() && (s.addressTaken(p) || (goesOn && !s.sharesShardWith(p))):
			replaced = append(replaced, p.ID)
		}
	}
	if !slices.Equal(replaced, s.replaced) {
		s.replaced, s.keeper.stale = replaced, true
	}
}

// addressTaken reports whether another node answers at a machine's address, or has joined another cell there.
func (s *inquiry) addressTaken(p *roster.Peer) bool {
	answersThere := func(other *roster.Peer) bool { return other.Addr == p.Addr && s.answers(other) }
	listedThere := func(row cluster.CellSummary) bool {
		return row.Cell != p.Cell && slices.ContainsFunc(row.Contacts, func(c cluster.Contact) bool { return c.Addr == p.Addr })
	}
	return slices.ContainsFunc(s.roster.Peers(), answersThere) || slices.ContainsFunc(s.cells.atlas, listedThere)
}

// replacedToStore returns the list once release 0.9, which would refuse it, can no longer be gone back to.
func (s *inquiry) replacedToStore() []cluster.NodeID {
	if s.cells.format() < cluster.Format8 {
		return nil
	}
	return s.replaced
}
