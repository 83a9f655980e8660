package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A copy of a shard's machines has its members' ids, and terms and indexes that mean other entries. So every message names its
// sender's era, and a replica acts on none of an era that it cannot place in its own history. docs/replication.md has the argument.

// kinship is what a replica knows of other replicas' histories, as of its applied configuration.
type kinship struct {
	// era is the configuration's, and placed another that has been shown to be of the same history.
	era, placed cluster.Era
	// joined is that of a history which it follows, though that has forgotten this configuration.
	joined cluster.Era
	// alike were last heard in the same era, and need not be told how it came about.
	alike []cluster.ReplicaID
	// heldOutSince is when it first put off what may be a copy's word, or zero.
	heldOutSince time.Duration
	// challenged means that another history claims to go on from this configuration. A leader disproves that by changing it.
	challenged bool
	// rival is the last history that it refused, until it has given a verdict as a leader.
	rival *cluster.History
}

// onConfig follows the applying of one.
func (k *kinship) onConfig(c *cluster.Config) {
	era := c.History().Era()
	alike := slices.DeleteFunc(k.alike, func(id cluster.ReplicaID) bool { return era != k.era || c.Member(id) == nil })
	*k = kinship{era: era, alike: alike, rival: k.rival, joined: k.joined}
}

// sign names the era on a message, and the whole history for a receiver that may not know it.
func (k *kinship) sign(r *Replica, m *wire.ShardMessage) {
	knows := func(id cluster.ReplicaID) bool { return id == 0 || slices.Contains(k.alike, id) }
	if m.Era, m.History = k.era, nil; k.era != 0 && (!knows(m.To) || !knows(m.RelayTo)) {
		m.History = new(r.state.Config.History())
	}
	m.Reviving = r.leader != nil && r.outset.unlisted
}

// accepts reports whether a replica may act on a message.
func (k *kinship) accepts(r *Replica, m *wire.ShardMessage) bool {
	if at := slices.Index(k.alike, m.From); at >= 0 && m.Era != k.era {
		k.alike = slices.Delete(k.alike, at, at+1)
	} else if at < 0 && m.Era == k.era && k.era != 0 && r.state.Config.Member(m.From) != nil {
		k.alike = append(k.alike, m.From)
	}
	switch {
	case m.Era == k.era:
		return true
	case m.Kind == wire.Removed && m.History != nil:
		return !resists(r, *m.History)
	case m.History != nil:
		return k.place(r, *m.History)
	case m.Era == 0 || m.Era == k.placed || knowsEra(r, m.Era):
		return true
	}
	if m.Term != 0 { // a message without a term only shows its era, and is not answered
		r.send(&wire.ShardMessage{Kind: wire.AskLeader, To: m.From})
	}
	return false
}

func (k *kinship) place(r *Replica, other cluster.History) bool {
	own := r.state.Config.History()
	if !own.Parted(other) && !outlasts(r, &other) && !Disproves(r, &other) && (knowsEra(r, other.Era()) || !k.holdsOut(r)) {
		if k.placed = other.Era(); other.HasForgotten(own) {
			k.joined = k.placed
		}
		return true
	}
	NoteRival(r, other)
	return false
}

// NoteRival takes a history that a replica, which may be nil, does not act on. Its leader tries to disprove it, unless it may be a mere stage of its own.
func NoteRival(r *Replica, other cluster.History) {
	if r == nil {
		return
	}
	k, own := &r.kinship, r.state.Config.History()
	claims := other.GoesOnFrom(own) || other.HasForgotten(own)
	if !claims && !own.Parted(other) && !Disproves(r, &other) {
		return
	}
	k.rival, k.challenged = &other, k.challenged || claims
	if r.leader != nil {
		r.leader.reconsider()
	} else if outlasts(r, &other) {
		r.election.questionLeader()
	}
}

// outlasts reports whether a history has forgotten if it came from a replica's own, and that may still have a majority.
// One that has long found no leader was most likely just away, and a rescue may need its machine.
func outlasts(r *Replica, other *cluster.History) bool {
	if joined := r.kinship.joined; other == nil || (joined != 0 && other.Has(joined)) {
		return false
	}
	return other.HasForgotten(r.state.Config.History()) && r.state.Life&blankBit == 0 && latelyLed(r)
}

// Disproves reports whether what a replica has applied shows a history to be a former self. Either may be nil.
func Disproves(r *Replica, other *cluster.History) bool {
	if r == nil || other == nil {
		return false
	}
	own := r.state.Config.History()
	return other.Yields(own) || (!own.Yields(*other) && other.Contradicts(own, r.Applied()))
}

// knowsEra reports whether a replica's own history has an era, if only in its log.
func knowsEra(r *Replica, era cluster.Era) bool {
	has := func(c cluster.Config) bool { return c.History().Has(era) }
	return has(r.state.Config) || slices.ContainsFunc(r.laterConfigs(), has)
}

// holdsOut reports whether to put off what looks like a later stage of the shard. If a member's disk has been started twice it may be a copy,
// which a majority of the originals needs a moment to disprove.
func (k *kinship) holdsOut(r *Replica) bool {
	if r.voice.doubt != 0 || r.state.Config.Select(func(m *cluster.Member) bool { return r.host.Roster.Get(m.Node).MayHaveTwin() }) == 0 {
		return false
	}
	k.heldOutSince = cmp.Or(k.heldOutSince, r.now())
	return r.now()-k.heldOutSince < ledWithin
}

// resists reports whether another history may not remove or replace a replica.
func resists(r *Replica, other cluster.History) bool {
	if own := r.state.Config.History(); own.Parted(other) {
		return other.Yields(own) || (!own.Yields(other) && r.state.Life&blankBit == 0)
	}
	return !r.kinship.place(r, other)
}

// judgeRival gives a verdict on the history that a leader has refused, once that is proved to be a former self.
func judgeRival(l *leader) {
	k, h := &l.r.kinship, l.r.host
	if k.rival == nil || l.account.serves() == wire.ServesNothing {
		return
	}
	if revival, strays := k.rival.StraysFrom(l.config().History()); strays {
		k.rival, h.verdicts = nil, append(h.verdicts, revival)
	}
}

// Verdicts returns the revivals that a node's leaders have disproved since the last call.
func Verdicts(h *Host) (given []cluster.Revival) {
	given, h.verdicts = h.verdicts, nil
	return given
}

// Challenge has a shard's leader show that it is no earlier stage of another history.
func Challenge(h *Host, shard cluster.ShardID) {
	if r := h.Replica(shard); r != nil && r.leader != nil {
		r.kinship.challenged = true
		r.leader.reconsider()
	}
}
