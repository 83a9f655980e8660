package cluster

import (
	"cmp"
	"slices"
)

// Old disks that hear nobody who knows better elect a leader for their shard's former self. Its versions may then pass the true shard's.
// So a configuration lists where its history went on from disks, and of two histories, the one that went on from a configuration which
// the other had left is the former self. docs/replication.md has the argument.

const (
	// MaxRevivals is how many a configuration keeps.
	MaxRevivals = 8
	// maxVerdicts is how many a row of the atlas keeps.
	maxVerdicts = 1024
)

// Revival is a shard's first change of configuration since it went on from disks alone, and not from a running leader. Children inherit it.
type Revival struct {
	_     struct{} `cbor:",toarray"`
	Shard ShardID  `json:"shard"`
	// From is the version that was changed.
	From uint64 `json:"from"`
	// At is the date. It rises within one history.
	At Millis `json:"at"`
	// First means that there was none before, not even under a release that listed none.
	First bool `json:"first"`
	// Index is that of the entry which listed it.
	Index uint64 `json:"index"`
	// Written is the time of the last write that the disks held. Unanimous means that every voter's disk was heard.
	Written   Millis `json:"written"`
	Unanimous bool   `json:"unanimous"`
}

// compare puts that of a former self first: it is from the earlier version or the earlier write, or else the second start from the same.
func (r Revival) compare(other Revival) int {
	return cmp.Or(cmp.Compare(r.From, other.From), cmp.Compare(r.Written, other.Written), cmp.Compare(other.At, r.At), cmp.Compare(r.Shard, other.Shard))
}

// yields is compare where that is a proof. A first start by a mere majority may have left out a write that was never confirmed.
func (r Revival) yields(to Revival) bool {
	return r.compare(to) < 0 && (r.From != to.From || r.At >= to.At || r.Unanimous)
}

// History is how a shard has come to a configuration.
type History struct {
	_        struct{} `cbor:",toarray"`
	Version  uint64
	Revivals []Revival
	Recovery ReplicaID
	Depth    Depth
}

// History returns the configuration's.
func (c *Config) History() History {
	return History{Version: c.Version, Revivals: c.Revivals, Recovery: c.Recovery(), Depth: c.Depth}
}

// Era stands for a history's last revival, and is zero before the first.
type Era uint32

// era takes four bytes on the wire.
func (r Revival) era() Era { return Era(uint64(r.At)%(1<<28-1)) + 1 }

// Era returns the present one.
func (h History) Era() Era {
	if len(h.Revivals) == 0 {
		return 0
	}
	return h.Revivals[len(h.Revivals)-1].era()
}

// Has reports whether a history is known to have been through an era.
func (h History) Has(era Era) bool {
	return era == 0 || slices.ContainsFunc(h.Revivals, func(r Revival) bool { return r.era() == era })
}

// GoesOnFrom reports whether a history was revived from another's very version.
func (h History) GoesOnFrom(other History) bool {
	return slices.ContainsFunc(h.Revivals, func(r Revival) bool { return r.From == other.Version })
}

// Contradicts reports whether a history lists a revival in an entry that another, at an earlier version, has applied.
func (h History) Contradicts(other History, applied uint64) bool {
	return !h.RecoveredApart(other) && slices.ContainsFunc(h.Revivals, func(r Revival) bool { return r.From >= other.Version && r.Index <= applied })
}

// HasForgotten reports whether a history's list no longer reaches back to an earlier version, which may or may not be a stage of it.
func (h History) HasForgotten(earlier History) bool {
	return len(h.Revivals) >= MaxRevivals && h.Version > earlier.Version && earlier.Version != 0 && !h.tracesBackWith(earlier) && !h.RecoveredApart(earlier)
}

// Revive adds a revival to a configuration that is about to be proposed. It sets From, and keeps First only if there is no other.
func (c *Config) Revive(r Revival) {
	kept := c.Revivals[max(len(c.Revivals)+1-MaxRevivals, 0):]
	if r.From = c.Version - 1; len(kept) > 0 {
		r.At, r.First = max(r.At, kept[len(kept)-1].At+1), false
	}
	c.Revivals = append(slices.Clip(kept), r)
}

// StraysFrom reports whether this is proved to be a former self of another history of some of the same hashes, and by which revival.
// It never holds between two stages of one history, nor across a recovery, where only an operator can choose.
func (h History) StraysFrom(other History) (Revival, bool) {
	own, strays := h.unknownTo(other)
	if !strays || h.RecoveredApart(other) || !h.tracesBackWith(other) {
		return own, false
	}
	others, both := other.unknownTo(h)
	return own, !both || own.yields(others)
}

// Yields is StraysFrom without the revival.
func (h History) Yields(to History) bool {
	_, strays := h.StraysFrom(to)
	return strays
}

// Disputes reports whether two histories have parted, and nothing proves which is the former self.
func (h History) Disputes(other History) bool {
	return h.Parted(other) && !h.Yields(other) && !other.Yields(h)
}

// Undecided reports whether neither of two histories may be given up for the other.
func (h History) Undecided(other History) bool {
	return h.Disputes(other) || h.HasForgotten(other) || other.HasForgotten(h)
}

// Parted reports whether two histories are shown to be two.
func (h History) Parted(other History) bool {
	parts := func(a, b History) bool {
		_, unknown := a.unknownTo(b)
		return unknown || (a.Depth > b.Depth && a.Version <= b.Version && a.Version != 0)
	}
	return (parts(h, other) || parts(other, h)) && !h.RecoveredApart(other)
}

// RecoveredApart reports whether a recovery lies between two histories.
func (h History) RecoveredApart(other History) bool {
	return h.Recovery != other.Recovery || RecoveryBetween(min(h.Version, other.Version), max(h.Version, other.Version))
}

// tracesBackWith reports whether both list every revival since some time at which they were one.
func (h History) tracesBackWith(other History) bool {
	whole := func(list []Revival) bool { return len(list) == 0 || list[0].First }
	return (whole(h.Revivals) && whole(other.Revivals)) || slices.ContainsFunc(h.Revivals, func(r Revival) bool { return slices.Contains(other.Revivals, r) })
}

// unknownTo returns the first revival that another history has passed by.
func (h History) unknownTo(other History) (Revival, bool) {
	for _, r := range h.Revivals {
		forgotten := len(other.Revivals) >= MaxRevivals && r.From < other.Revivals[0].From && r.At < other.Revivals[0].At
		if r.From < other.Version && !forgotten && !slices.Contains(other.Revivals, r) && !RecoveryBetween(r.From, h.Version) {
			return r, true
		}
	}
	return Revival{}, false
}

// Verdict says that a revival made a former self. A planner gives it while the true shard serves.
type Verdict struct {
	_       struct{} `cbor:",toarray"`
	Revival Revival
	// Given is the stamp of the row that first had it.
	Given Millis
}

// mergeVerdicts returns the latest of both, in order.
func mergeVerdicts(a, b []Verdict) []Verdict {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(v, w Verdict) int { return cmp.Or(cmp.Compare(v.Given, w.Given), v.Revival.compare(w.Revival)) })
	all = slices.Compact(all)
	return all[max(len(all)-maxVerdicts, 0):]
}

// Disproved has the revivals that there are verdicts on.
type Disproved map[Revival]bool

// Has reports whether a history comes from one of them, and not by way of a recovery.
func (d Disproved) Has(h History) bool {
	return slices.ContainsFunc(h.Revivals, func(r Revival) bool { return d[r] && !RecoveryBetween(r.From, h.Version) })
}
