package node

import (
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A planner that is silent to one node may be well for all the others. The node would then report to a machine
// that does not plan, and the planner would take it for dead. So the node probes the planner through a third machine.
// While relays arrive, each end counts the other as answering for all that concerns planning, and sends that way.
// A machine that has lost most of its cell takes no part, since it had better be replaced.

const (
	probeInterval = wire.ReportInterval / 2
	// detourLife is how long a way round counts as open after a relay has come by it.
	detourLife = 3 * wire.ReportInterval
)

// relaying is a node's ways round broken links.
type relaying struct {
	detours   map[cluster.NodeID]detour
	nextProbe time.Duration
}

type detour struct {
	via   cluster.NodeID
	heard time.Duration
}

// inTouch reports whether a machine answers, directly or by relay.
func (n *Node) inTouch(p *roster.Peer) bool {
	return !p.Silent() || (p != nil && n.relaying.detours[p.ID].via != 0)
}

// sendByRelay reports whether a message had to go that way, and could.
func (n *Node) sendByRelay(to cluster.NodeID, c wire.Control) bool {
	way, ok := n.relaying.detours[to]
	if !ok || !n.roster.Get(to).Silent() {
		return false
	}
	relay := &wire.Relay{From: n.Self().ID, To: to}
	if !relay.Wrap(c) {
		return false
	}
	n.out.Control(n.roster.Contact(way.via), relay)
	return true
}

func (n *Node) onRelay(sender cluster.NodeID, relay *wire.Relay) {
	if relay.To != n.Self().ID {
		forOperator := relay.MapReply != nil || relay.Done != nil
		if relay.From == sender && (forOperator || !n.roster.Get(relay.To).Silent()) {
			n.out.Control(n.roster.Contact(relay.To), relay)
		}
		return
	}
	if relay.Drain != nil {
		n.receiveCommand(relay.From, relay.Drain)
		return
	} else if relay.MapQuery != nil || relay.SetStandbys != nil {
		n.noteDetour(relay.From, sender)
		n.receiveControl(&wire.Header{From: relay.From}, relay.Unwrap())
		return
	} else if m := relay.Applicant; m != nil {
		if applicant := *m; n.assignCell(&applicant) {
			n.welcome(&applicant, nil)
		}
		return
	}
	from := n.roster.Get(relay.From)
	if from == nil || from.Fenced || from == n.roster.Self() || n.roster.Isolated() {
		return
	}
	wasInTouch := n.inTouch(from)
	if n.noteDetour(from.ID, sender); !wasInTouch {
		n.env.Log.Warn("a machine answers only through another", "machine", from.Name)
		n.followPlanner()
	}
	if relay.Probe {
		n.out.Control(n.roster.Contact(sender), &wire.Relay{From: relay.To, To: relay.From})
	}
	if c := relay.Unwrap(); c != nil {
		n.receiveControl(&wire.Header{From: from.ID}, c)
	}
}

func (n *Node) noteDetour(to, via cluster.NodeID) {
	if n.relaying.detours == nil {
		n.relaying.detours = map[cluster.NodeID]detour{}
	}
	n.relaying.detours[to] = detour{via, n.now.Mono}
}

// tickRelay forgets the ways that have closed, and probes a silent machine that would be the planner if it answered.
// It needs no wake-up of its own, since reports are as frequent.
func (n *Node) tickRelay() {
	r := &n.relaying
	if n.now.Mono < r.nextProbe {
		return
	}
	r.nextProbe = n.now.Mono + probeInterval
	open := len(r.detours)
	maps.DeleteFunc(r.detours, func(_ cluster.NodeID, way detour) bool { return n.now.Mono-way.heard > detourLife })
	if len(r.detours) < open {
		n.followPlanner()
	}
	planner := n.roster.Get(n.reporting.to)
	if planner.Silent() {
		n.probe(planner)
	}
	// Drawing one at random bounds the cost when many are dead.
	if rivals := n.roster.SilentRivals(planner); len(rivals) > 0 {
		n.probe(rivals[n.env.Rand.IntN(len(rivals))])
	}
}

// probe goes by the way that has just worked, or else through any machine that answers.
func (n *Node) probe(p *roster.Peer) {
	if p == nil || n.roster.Isolated() {
		return
	}
	way := n.relaying.detours[p.ID]
	if way.via == 0 || n.now.Mono-way.heard > wire.ReportInterval {
		others := slices.DeleteFunc(slices.Clone(n.roster.Peers()), func(other *roster.Peer) bool { return other.Silent() || other == n.roster.Self() })
		if len(others) == 0 {
			return
		}
		way.via = others[n.env.Rand.IntN(len(others))].ID
	}
	n.out.Control(n.roster.Contact(way.via), &wire.Relay{From: n.Self().ID, To: p.ID, Probe: true})
}
