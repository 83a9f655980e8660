package node

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/planner"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// mostSought bounds the machines that a node asks about in one round, and heirsSought those of a cell that it draws as heirs.
const mostSought, heirsSought = 256, 8

// guests finds the records of the machines in other cells that this node's shards name, and has the roster keep them.
// Nothing but the configurations says who they are, so a restart or a lost message leaves nothing to clear up.
type guests struct {
	*site
	cells *cells

	next time.Duration
	// sought are those that have been asked about in this round.
	sought []cluster.NodeID
}

// tick begins a round when one is due. It needs no wake-up of its own, since the roster's are as frequent.
func (g *guests) tick(p *planner.Planner) {
	if g.now.Mono < g.next || (!g.cells.grown() && len(g.sought) == 0 && len(g.roster.Known()) == len(g.roster.Peers())) {
		return
	}
	g.next, g.sought = g.now.Mono.Truncate(roster.WatchInterval)+roster.WatchInterval, nil
	for _, r := range g.host.Replicas() {
		for _, m := range r.Config().Members {
			g.need(m.Node)
		}
		if spare, _ := replica.SpareOf(r); spare != 0 {
			g.need(spare)
		}
	}
	if p != nil {
		ids, unwatched := p.Neighbours.Strangers()
		g.admit(unwatched...)
		g.need(ids...)
	}
	if g.seekHeirs(); len(g.sought) == 0 {
		return
	}
	// A machine knows its own record, and any of its cell the latest address.
	query := &wire.GuestQuery{Nodes: g.sought}
	for _, row := range g.cells.atlas {
		if row.Cell == g.Self().Cell || len(row.Contacts) == 0 {
			continue
		}
		drawn := g.env.Rand.IntN(len(row.Contacts))
		for i, contact := range row.Contacts {
			if i == drawn || (g.roster.Get(contact.ID) == nil && slices.Contains(g.sought, contact.ID)) {
				g.out.Control(contact, query)
			}
		}
	}
}

// seekHeirs makes guests of a few more machines of each other cell, while a last or a spare copy has nowhere to go.
func (g *guests) seekHeirs() {
	if g.host.FindReplica(g.homeless) == nil {
		return
	}
	for _, row := range g.cells.atlas {
		for n, i := range g.env.Rand.Perm(len(row.Contacts)) {
			if n < heirsSought && row.Cell != g.Self().Cell {
				g.need(row.Contacts[i].ID)
			}
		}
	}
}

// homeless leaves a shard with a leader to its planner, which has the berths of every cell that is tied.
func (g *guests) homeless(r *replica.Replica) bool {
	homeless, led := replica.Homeless(r)
	_, seeking := replica.SpareOf(r)
	return seeking || (g.roster.Self().Doomed() && homeless && (!led || slices.ContainsFunc(g.cells.scales, func(s cluster.Scale) bool { return s.Loose })))
}

// need keeps some machines, and returns those to ask about: unknown ones, and guests that may have moved.
func (g *guests) need(ids ...cluster.NodeID) []cluster.NodeID {
	before := len(g.sought)
	for _, id := range ids {
		p := g.roster.Need(id)
		if (p == nil || (g.roster.IsGuest(p) && p.Silent() && !p.Fenced)) && len(g.sought) < mostSought && !slices.Contains(g.sought, id) {
			g.sought = append(g.sought, id)
		}
	}
	return g.sought[before:]
}

// meet asks a stranger at once about itself, if it may be of another cell.
func (g *guests) meet(from cluster.NodeID) {
	if g.cells.grown() {
		g.ask(from)
	}
}

// ask asks a node at once about itself and the machines that it names. An order to fetch may be the first sign
// that cells share shards, so it does not wait for the atlas to say so.
func (g *guests) ask(from cluster.NodeID, named ...cluster.NodeID) {
	if ids := slices.Concat(g.need(from), g.need(named...)); len(ids) > 0 {
		g.tell(from, &wire.GuestQuery{Nodes: ids})
	}
}

func (g *guests) onQuery(from cluster.NodeID, query *wire.GuestQuery) {
	if list := g.records(query.Nodes[:min(len(query.Nodes), mostSought)], func(p *roster.Peer) bool { return p != nil }); list != nil {
		g.tell(from, &wire.Guests{List: list})
	}
}

func (g *guests) records(ids []cluster.NodeID, wanted func(*roster.Peer) bool) (list []cluster.Machine) {
	for _, id := range ids {
		if p := g.roster.Get(id); wanted(p) {
			list = append(list, p.Machine)
		}
	}
	return list
}

// admit takes records of any cell. Their sender may not know of a fence.
func (g *guests) admit(list ...cluster.Machine) {
	g.roster.Admit(list)
	for _, m := range list {
		if cell, fenced := g.cells.fenced[m.ID]; fenced {
			g.roster.Merge(g.cells.atlas[cell].FencedMachines())
		}
	}
}

// introduce adds to a report the guests that it names, so that the planner never takes one for a machine that is lost.
func (g *guests) introduce(report *wire.Report) {
	if len(g.roster.Known()) == len(g.roster.Peers()) {
		return
	}
	var ids []cluster.NodeID
	for i := range report.Shards {
		for _, m := range report.Shards[i].Config.Members {
			ids = append(ids, m.Node)
		}
	}
	slices.Sort(ids)
	report.Guests = g.records(slices.Compact(ids), g.roster.IsGuest)
}

// post sends a planner's letters. One for a cell whose planner is not known goes to the one in the atlas, and to any machine.
func (g *guests) post(p *planner.Planner) {
	for _, letter := range p.Neighbours.Letters() {
		if letter.To.ID != 0 {
			g.out.Control(letter.To, letter.Message)
		} else {
			g.cells.tellOther(letter.Cell, letter.Message)
		}
	}
}

func (n *Node) onTidings(from cluster.NodeID, t *wire.Tidings) {
	if p := n.currentPlanner(); p != nil {
		p.Neighbours.Hear(t)
		n.guests.post(p)
	} else if from == t.From.ID {
		n.tell(n.reporting.to, t)
	}
}

func (n *Node) onRuling(ruling *wire.Ruling) {
	if p := n.currentPlanner(); p != nil {
		p.Neighbours.Heed(ruling)
	}
	for _, removed := range ruling.Removed {
		n.send(removed.Node, &wire.ReportAck{Removed: []wire.Stray{removed.Stray}})
	}
}
