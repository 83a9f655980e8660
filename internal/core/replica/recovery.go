package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A lost pool leaves thousands of shards without a leader and most without a voter. Mended all at once,
// they would fill the network and make live machines look dead. So a node does that work in order:
//
//  1. Campaigns that a request waits for start at once, and use up turns.
//  2. Other campaigns take the turns that are left.
//  3. Promotions wait until no campaign does.
//  4. New standbys wait until no promotion does.
//
// A turn is for a whole team: the shards that share their prompt voters. Their messages share frames and syncs, so they cost about what one does.
// The planner spreads the last two, so they need turns only while the cell is slow.
// Turns come at two thirds of the suspicion timeout, so all of it slows down when answers do.

const (
	// recoveryBurst turns can be saved up, so that one machine's death hardly waits in a large cell.
	recoveryBurst = 2
	// A line of more than fullLine campaigns gets turns faster, and so takes no longer. Every voter
	// of a shard lines up and only one campaigns, so that is about 1.6 s in a cell that is well, which is when promotions begin.
	fullLine = 64
	// teamTurn bounds the shards in one turn, so that its step takes a millisecond or two.
	teamTurn = 64
)

type recovery struct {
	// campaigns are the replicas that have asked for a turn in this tick.
	campaigns []waitingCampaign
	// urgent is the turn of a campaign that has started unasked in this tick.
	urgent sharedTurn
	// longest is the most that have asked in one tick, since the last in which none did.
	longest int
	// orders are the promotions that wait, and then the new standbys.
	orders []*wire.Order
	// spent is when all turns will have been saved up again.
	spent time.Duration
}

type waitingCampaign struct {
	r     *Replica
	ahead int
	place time.Duration
}

func (h *Host) campaignGap() time.Duration {
	return h.Roster.SuspicionTimeout() * 2 / 3 * fullLine / time.Duration(max(h.recovery.longest, fullLine))
}

// takeTurn reports whether one was left.
func (h *Host) takeTurn(gap time.Duration) bool {
	line := &h.recovery
	if line.spent-h.now > (recoveryBurst-1)*h.campaignGap() {
		return false
	}
	line.spent = max(line.spent, h.now) + gap
	return true
}

// noteUrgentCampaign counts only the first after a leader, so that shards which can elect none hold no others up.
func (h *Host) noteUrgentCampaign(r *Replica) {
	if line, gap := &h.recovery, h.campaignGap(); r.election.lead != 0 {
		line.spent, line.urgent = min(max(line.spent, h.now)+gap, h.now+2*recoveryBurst*gap), turnOf(r)
	}
}

// awaitCampaign puts the shards first in which this node is the first voter to try, so that nodes seldom pick the same.
func (h *Host) awaitCampaign(r *Replica) {
	ahead := r.election.votersAhead()
	wait := time.Duration(ahead) * 2 * r.suspicionTimeout()
	place := r.election.due + wait
	// The team gets that time once. If it reaches no majority, each of its campaigns puts this one off anew.
	waited := r.election.lead == 0 && h.now >= r.election.since+wait
	if ahead >= cluster.SavePools-1 && h.now < place && !waited {
		return // a lazy voter or an anchor has a short line, and would take the shard from its team
	}
	h.recovery.campaigns = append(h.recovery.campaigns, waitingCampaign{r, ahead, place})
}

// awaitOrder reports whether an order has to wait, and keeps it if so. Any order replaces an earlier one for its shard.
// Copies of voters never wait, since a majority may depend on them.
func (h *Host) awaitOrder(o *wire.Order) bool {
	line := &h.recovery
	line.orders = slices.DeleteFunc(line.orders, func(earlier *wire.Order) bool { return earlier.Shard == o.Shard })
	routine := o.Action == wire.Promote || (o.Action == wire.AddReplica && o.Standby)
	if !routine || h.Replica(o.Shard) == nil || (line.longest == 0 && len(line.orders) == 0 && h.Roster.Stretch() == 0) {
		return false
	}
	at := len(line.orders)
	for o.Action == wire.Promote && at > 0 && line.orders[at-1].Action != wire.Promote {
		at--
	}
	line.orders = slices.Insert(line.orders, at, new(*o))
	return true
}

// tickRecovery follows the replicas' ticks.
func (h *Host) tickRecovery() {
	line := &h.recovery
	if line.longest = max(line.longest, len(line.campaigns)); len(line.campaigns) == 0 {
		line.longest = 0
	}
	waiting := line.urgent.campaign(line.campaigns, waitingCampaign{})
	for line.urgent.room = 0; len(waiting) > 0 && h.takeTurn(h.campaignGap()); {
		first := slices.MinFunc(waiting, func(a, b waitingCampaign) int { return cmp.Compare(a.place, b.place) })
		turn := turnOf(first.r)
		waiting = turn.campaign(waiting, first)
	}
	line.campaigns = fifo.Drop(line.campaigns, len(line.campaigns))
	for len(waiting) == 0 && len(line.orders) > 0 && h.takeTurn(h.Roster.Stretch()/6) {
		first := line.orders[0]
		turn := turnOf(h.Replica(first.Shard))
		line.orders = slices.DeleteFunc(line.orders, func(o *wire.Order) bool {
			taken := o == first || (o.Action == first.Action && turn.takes(h.Replica(o.Shard)))
			if taken {
				h.obey(o)
			}
			return taken
		})
	}
}

// sharedTurn is one shard's turn, as others of its team may join it.
type sharedTurn struct {
	team [cluster.SavePools]cluster.NodeID
	room int
}

// turnOf takes a shard's team for its first voters, in any order. Nobody joins a replica that is gone.
func turnOf(r *Replica) (t sharedTurn) {
	if r == nil {
		return t
	}
	team := t.team[:0]
	for _, m := range r.state.Config.Members {
		if m.Role != cluster.Learner && len(team) < cap(team) {
			team = append(team, m.Node)
		}
	}
	slices.Sort(team)
	t.room = teamTurn - 1
	return t
}

func (t *sharedTurn) takes(r *Replica) bool {
	if t.room == 0 || turnOf(r).team != t.team {
		return false
	}
	t.room--
	return true
}

// campaign starts the first, and those that join it with as many voters ahead. It returns the rest.
func (t *sharedTurn) campaign(waiting []waitingCampaign, first waitingCampaign) []waitingCampaign {
	return slices.DeleteFunc(waiting, func(w waitingCampaign) bool {
		taken := w == first || (w.ahead == first.ahead && t.takes(w.r))
		if taken && w.r.phase == running {
			w.r.election.campaign()
			w.r.drain()
		}
		return taken
	})
}
