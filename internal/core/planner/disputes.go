package planner

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Two histories may have parted under a release that listed no revivals, or more revivals ago than they keep.
// Nothing then proves which is the former self. Both are halted and kept, until an operator stops the machines of one.

// dispute is between a configuration that a leader has reported, and the one that the planner has of the same hashes.
type dispute struct {
	reported, known cluster.ShardID
	config          cluster.Config
}

// disputes are a planner's.
type disputes struct {
	open []dispute
	// until is when the last halt for one lapses, or zero, and renewAt when they are next renewed.
	until, renewAt time.Duration
}

// disputedBy returns the shard, or its ancestor that has not split, if what is known of that disputes a history.
func disputedBy(p *Planner, id cluster.ShardID, h cluster.History) (cluster.ShardID, bool) {
	for kin, known := range lineOf(p, id) {
		if h.Disputes(known) {
			return kin, true
		}
	}
	return 0, false
}

// contest reports whether a leader's report is disputed.
func contest(p *Planner, from *machine, r *wire.ShardReport) bool {
	known, disputed := disputedBy(p, r.Shard, r.Config.History())
	if s := p.shard(r.Shard); !disputed && s != nil && p.now < min(s.formerUntil, p.Court.disputes.until) && s.known() && apart(p, s, r) {
		known, disputed = r.Shard, true
	} else if !disputed && servesBeside(p, from, r) {
		noteDouble(p, from, r)
		return true
	}
	// Another cell hears of it only if this one has the shard, and claims it.
	disputed = disputed && p.shard(known) != nil
	if disputed {
		openDispute(p, r, known)
	} else if p.spec.CanSplit(r.Shard, r.Config.Depth) {
		contestUnborn(p, r, p.shard(p.spec.Child(r.Shard, r.Config.Depth)))
	}
	return disputed
}

// contestUnborn is for a child that was reported before the parent, which has yet to split it off.
func contestUnborn(p *Planner, parent *wire.ShardReport, child *shard) {
	if child == nil || child.term == 0 { // until its leader reports, it only has its parent's last version
		return
	}
	if r, strays := child.config.History().StraysFrom(parent.Config.History()); strays {
		p.Court.accuse(r, parent.Shard)
	} else if child.config.History().Disputes(parent.Config.History()) {
		openDispute(p, parent, child.id)
	}
}

func openDispute(p *Planner, r *wire.ShardReport, known cluster.ShardID) {
	d := &p.Court.disputes
	d.open = append(slices.DeleteFunc(d.open, func(other dispute) bool { return other.reported == r.Shard }), dispute{r.Shard, known, r.Config})
	haltKin(p, known)
}

// haltKin halts a shard, and whatever has been split from it.
func haltKin(p *Planner, id cluster.ShardID) {
	hashes := p.spec.Hashes(id, p.spec.BornAt(id))
	p.Court.disputes.until, p.anyRival = p.now+tidingsFor, true
	for _, s := range p.shards {
		if p.spec.Root(s.id) == p.spec.Root(id) && hashes.Has(p.spec.Hashes(s.id, p.spec.BornAt(s.id)).First) {
			s.formerUntil = p.now + tidingsFor
		}
	}
}

// DisputeEnded renews the halts while both sides have a majority. It reports whether the last has lapsed, so that what the planner knows may have been given up.
func DisputeEnded(p *Planner) bool {
	d := &p.Court.disputes
	if d.until != 0 && p.now >= d.renewAt {
		d.renewAt = p.now + tidingsEvery
		for _, open := range d.open {
			if s := p.shard(open.known); p.fleet.lives(&open.config) && s != nil && p.fleet.lives(&s.config) {
				haltKin(p, open.known)
			}
		}
	}
	return d.until != 0 && p.now >= d.until
}
