package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Two histories of a shard may share members' ids, while their terms and indexes mean other entries. So every message names its
// sender's era, and a replica acts on none of an era that it cannot place in its own history. docs/replication.md has the argument.

// kinship is what a replica knows of other replicas' histories, as of its applied configuration.
type kinship struct {
	// era is the configuration's, and placed another that has been shown to be of the same history.
	era, placed cluster.Era
	// alike were last heard in the same era, and need not be told how it came about.
	alike []cluster.ReplicaID
	// rivalled means that it has heard from another history.
	rivalled bool
	// overtakenBy is the era of a history that has gone on from the replica's configuration, but from an earlier place in its log.
	overtakenBy cluster.Era
	// haltedUntil is when the last word lapses that another history has passed this one by.
	haltedUntil time.Duration
	// passing means that it is to leave this configuration if it leads: see PassBy.
	passing bool
	// putOffSince is when it first put off an era, or zero.
	putOffSince time.Duration
}

// onConfig follows the applying of one.
func (k *kinship) onConfig(c *cluster.Config) {
	era := c.History().Era()
	alike := slices.DeleteFunc(k.alike, func(id cluster.ReplicaID) bool { return era != k.era || c.Member(id) == nil })
	*k = kinship{era: era, alike: alike, haltedUntil: k.haltedUntil}
}

// sign names the era on a message, and the whole history for a receiver that may not know it.
func (k *kinship) sign(r *Replica, m *wire.ShardMessage) {
	knows := func(id cluster.ReplicaID) bool { return id == 0 || slices.Contains(k.alike, id) }
	m.Era, m.History = k.era, nil
	if k.rivalled || (k.era != 0 && (!knows(m.To) || !knows(m.RelayTo))) {
		m.History = new(r.state.Config.History())
	}
	m.Reviving = r.leader != nil && r.outset.unlisted
	if r.host.Format >= cluster.Format9 {
		m.Refutes = k.overtakenBy
	}
}

// accepts reports whether a replica may act on a message.
func (k *kinship) accepts(r *Replica, m *wire.ShardMessage) bool {
	if at := slices.Index(k.alike, m.From); at >= 0 && m.Era != k.era {
		k.alike = slices.Delete(k.alike, at, at+1)
	} else if at < 0 && m.Era == k.era && k.era != 0 && r.state.Config.Member(m.From) != nil {
		k.alike = append(k.alike, m.From)
	}
	if m.Refutes != 0 && r.state.Config.History().Has(m.Refutes) {
		k.halt(r)
	}
	switch {
	case m.Era == k.era:
		return true
	case m.History != nil && (r.Meet(*m.History) || k.putsOff(r, m.Era)):
		return false
	case m.History != nil:
		k.placed = m.Era
		return true
	case m.Era == k.placed || knowsEra(r, m.Era):
		return true
	}
	if m.Term != 0 { // a message without a term only shows its era, and is not answered
		r.send(&wire.ShardMessage{Kind: wire.AskLeader, To: m.From})
	}
	return false
}

// putsOff reports whether to ignore what looks like a later stage of the shard. If a member has a twin, it may be another history,
// which the shard's own leader needs a moment to pass by.
func (k *kinship) putsOff(r *Replica, era cluster.Era) bool {
	twinned := r.state.Config.Select(func(m *cluster.Member) bool { return r.host.Roster.Get(m.Node).MayHaveTwin() })
	if r.voice.doubt != 0 || twinned == 0 || knowsEra(r, era) {
		return false
	}
	k.putOffSince = cmp.Or(k.putOffSince, r.now())
	return r.now()-k.putOffSince < ledWithin
}

// Meet reports whether what a replica has applied shows a history to be another than its own, and remembers that.
func (r *Replica) Meet(other cluster.History) (parted bool) {
	own, k := r.state.Config.History(), &r.kinship
	contradicted := other.Contradicts(own, r.Applied())
	parted = contradicted || own.Parted(other)
	k.rivalled = k.rivalled || parted
	if contradicted {
		k.overtakenBy = other.Era()
	}
	if own.StraysFrom(other) {
		k.halt(r)
	}
	return parted
}

// halt has a replica take no request for a while. The planner halts the shard too. But twins share
// their ids, so the planner's word may go to the other process of a node.
func (k *kinship) halt(r *Replica) {
	k.haltedUntil = r.now() + ledWithin
	r.host.haltedUntil = k.haltedUntil
}

// Halts reports whether a shard's requests must go unanswered, since its replica has lately heard of a history that has passed its own by.
func (h *Host) Halts(shard cluster.ShardID) bool {
	if !h.HaltsAny() {
		return false
	}
	r := h.Replica(shard)
	return r != nil && h.now < r.kinship.haltedUntil
}

// HaltsAny reports whether Halts may hold for some shard.
func (h *Host) HaltsAny() bool { return h.now < h.haltedUntil }

// strayHistory is what a replica without a leader tells the planner. One that has applied past another history's revival has
// passed that by, though it cannot change its configuration to show it.
func (r *Replica) strayHistory() *cluster.History {
	h := r.state.Config.History()
	if r.kinship.overtakenBy != 0 {
		h.Version++
	}
	return &h
}

// knowsEra reports whether a replica's own history has an era, if only in its log.
func knowsEra(r *Replica, era cluster.Era) bool {
	has := func(c cluster.Config) bool { return c.History().Has(era) }
	return has(r.state.Config) || slices.ContainsFunc(r.laterConfigs(), has)
}
