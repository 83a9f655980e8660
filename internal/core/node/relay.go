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
	*site
	detours   map[cluster.NodeID]detour
	nextProbe time.Duration
}

type detour struct {
	via   cluster.NodeID
	heard time.Duration
}

// inTouch reports whether a machine answers, directly or by relay.
func (r *relaying) inTouch(p *roster.Peer) bool {
	return !p.Silent() || (p != nil && r.detours[p.ID].via != 0)
}

// send sends a message to another process, by relay if it has to go that way and can.
func (r *relaying) send(to cluster.NodeID, c wire.Control) {
	if way, ok := r.detours[to]; ok && r.roster.Get(to).Silent() {
		if relay := (&wire.Relay{From: r.Self().ID, To: to}); relay.Wrap(c) {
			to, c = way.via, relay
		}
	}
	r.tell(to, c)
}

func (n *Node) onRelay(sender cluster.NodeID, relay *wire.Relay) {
	if relay.To != n.Self().ID {
		forOperator := relay.MapReply != nil || relay.Done != nil
		if relay.From == sender && (forOperator || !n.roster.Get(relay.To).Silent()) {
			n.tell(relay.To, relay)
		}
		return
	}
	if relay.Drain != nil {
		n.receiveCommand(relay.From, relay.Drain)
		return
	} else if relay.MapQuery != nil || relay.SetStandbys != nil || relay.SetGrowth != nil || relay.Retire != nil {
		n.relaying.detours[relay.From] = detour{sender, n.now.Mono}
		n.receiveControl(&wire.Header{From: relay.From}, relay.Unwrap())
		return
	} else if m := relay.Applicant; m != nil {
		n.usher.place(*m, nil)
		return
	}
	from := n.roster.Get(relay.From)
	if from == nil || from.Fenced || from == n.roster.Self() || n.roster.Isolated() {
		return
	}
	wasInTouch := n.relaying.inTouch(from)
	n.relaying.detours[from.ID] = detour{sender, n.now.Mono}
	if !wasInTouch {
		n.env.Log.Warn("a machine answers only through another", "machine", from.Name)
		n.followPlanner()
	}
	if relay.Probe {
		n.tell(sender, &wire.Relay{From: relay.To, To: relay.From})
	}
	if c := relay.Unwrap(); c != nil {
		n.receiveControl(&wire.Header{From: from.ID}, c)
	}
}

// forgetClosed forgets the ways that have closed when the next probes are due, and reports whether there were any.
func (r *relaying) forgetClosed() bool {
	open := len(r.detours)
	if r.now.Mono >= r.nextProbe {
		maps.DeleteFunc(r.detours, func(_ cluster.NodeID, way detour) bool { return r.now.Mono-way.heard > detourLife })
	}
	return len(r.detours) < open
}

// tick probes a silent machine that is the planner, or would be if it answered.
// It needs no wake-up of its own, since reports are as frequent.
func (r *relaying) tick(planner *roster.Peer) {
	if r.now.Mono < r.nextProbe {
		return
	}
	if r.nextProbe = r.now.Mono + probeInterval; planner.Silent() {
		r.probe(planner)
	}
	// Drawing one at random bounds the cost when many are dead.
	if rivals := r.roster.SilentRivals(planner); len(rivals) > 0 {
		r.probe(rivals[r.env.Rand.IntN(len(rivals))])
	}
}

// probe goes by the way that has just worked, or else through any machine that answers.
func (r *relaying) probe(p *roster.Peer) {
	if p == nil || r.roster.Isolated() {
		return
	}
	way := r.detours[p.ID]
	if way.via == 0 || r.now.Mono-way.heard > wire.ReportInterval {
		others := slices.DeleteFunc(slices.Clone(r.roster.Peers()), func(other *roster.Peer) bool { return other.Silent() || other == r.roster.Self() })
		if len(others) == 0 {
			return
		}
		way.via = others[r.env.Rand.IntN(len(others))].ID
	}
	r.tell(way.via, &wire.Relay{From: r.Self().ID, To: p.ID, Probe: true})
}
