package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// This file decides when a leader lists a cluster.Revival, and kinship.go acts on the lists.

// outset is what a replica's run has gone on from.
type outset struct {
	// unlisted means that the shard may have gone on from disks alone, all of which may be reverted, and has not listed that.
	unlisted bool
	// term is the replica's at that time.
	term uint64
}

// oweRevival has the replica list one if it leads, until it follows a leader that owes none.
func (r *Replica) oweRevival() {
	if !r.outset.unlisted {
		r.outset = outset{unlisted: true, term: r.Term()}
		r.host.wal.Marks.SetListed(false)
	}
}

// noteListed has the mark say whether any replica owes a revival. If none does, a start on the mark owes none either,
// since its disk is not reverted. So a process that crashes again and again makes no list longer.
func (h *Host) noteListed() {
	h.wal.Marks.SetListed(!slices.ContainsFunc(h.ordered, func(r *Replica) bool { return r.outset.unlisted }))
}

// PassBy has every shard that the node leads change its configuration, if only its version. It has then left the one that any image of its
// voters' disks has, so an image that passes for the disk itself cannot make a later stage of the shard.
func (h *Host) PassBy() {
	for _, r := range h.ordered {
		r.kinship.passing = true
		if r.leader != nil {
			r.leader.reconsider()
		}
	}
}

// SetFormat takes the newest format that every machine of the cluster reads. The end of an upgrade passes by the images of release 0.9, which have no seal.
func (h *Host) SetFormat(format cluster.Format) {
	upgraded := h.opened && h.Format != 0 && h.Format < cluster.Format8 && format >= cluster.Format8
	h.Format = format
	h.tellDiskFormat()
	if upgraded {
		h.PassBy()
	}
}

// noteAdmission is for a leader that is about to count a doubtful voter. If those decide, it owes a revival even if it has never stopped.
func noteAdmission(l *leader) {
	founding := l.r.voice.tokens.latestApplied == 0
	if !founding && !l.config().Quorum(l.members(func(f *follower) bool { return !f.Admission.Pending() })) {
		l.r.oweRevival()
	}
}

// listRevival completes a configuration that is about to be proposed.
func listRevival(r *Replica, next *cluster.Config) {
	if r.outset.unlisted {
		next.Revive(cluster.Revival{Shard: r.shard, At: r.host.date, Index: r.leader.last + 1})
	}
}

// owesChange reports whether a leader changes the configuration only to list a revival, or to pass one by.
// The true shard may still have one of its voters too, and nothing else would tell it that this one's log is another.
func owesChange(r *Replica) bool {
	c := &r.state.Config
	return (r.outset.unlisted || r.kinship.passing) && r.voice.doubt == 0 && !c.Joint() && !c.Parked()
}

// noteRevival is for a configuration of some term that is being applied. If that was proposed since the outset, its leader has listed any revival.
func noteRevival(r *Replica, term uint64) {
	fresh := term > r.outset.term || (r.leader != nil && term == r.leader.term)
	if r.phase == running && r.voice.doubt == 0 && fresh {
		r.outset.unlisted = false
	}
}

// noteUnbroken is for a message of a replica's leader. One that owes no revival passes that on, so a rolling restart lists none.
func noteUnbroken(r *Replica, m *wire.ShardMessage) {
	if r.outset.unlisted && !m.Reviving && m.Term >= r.Term() {
		r.outset.unlisted = false
	}
}
