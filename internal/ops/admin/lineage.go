package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// No list of a cluster's shards survives a disaster. A recovery takes every split of which any survivor has a trace: a
// replica of either half, or a planner's memory. So it rebuilds no shard over a child that may live on.

// Scope is the shards that are recovered together: some roots, and all that have come of them.
type Scope struct {
	Spec  cluster.Spec
	Roots []cluster.ShardID
}

// Question returns what to ask each survivor.
func (s Scope) Question() *wire.Inspect { return &wire.Inspect{Shards: s.Roots, All: true} }

// shards returns the map that the survivors know of together, and its shards that are in the scope. Parents come before their children.
func (s Scope) shards(survivors []Survivor) (owners cluster.Map, shards []cluster.ShardID) {
	owners = s.Spec.FoundingMap()
	for i := range survivors {
		for _, facts := range survivors[i].Replicas {
			owners = owners.With(facts.Shard, max(facts.Config.Depth, s.Spec.BornAt(facts.Shard)))
		}
		for shard, depth := range survivors[i].Depths {
			owners = owners.With(shard, depth)
		}
	}
	for _, root := range s.Roots {
		for r := range owners.Over(s.Spec.Hashes(root, 0)) {
			shards = append(shards, r.Shard)
		}
	}
	slices.Sort(shards)
	return owners, shards
}

// forebears returns the replicas of other shards that still have a child's rows, since they are from before its birth.
func (s Scope) forebears(child cluster.ShardID, byShard map[cluster.ShardID][]held) (found []held) {
	for ; s.Spec.BornAt(child) > 0; child = s.Spec.Parent(child) {
		for _, h := range byShard[s.Spec.Parent(child)] {
			if len(h.Config.Members) > 0 && h.Config.Depth < s.Spec.BornAt(child) {
				found = append(found, h)
			}
		}
	}
	return found
}

// unrepaired returns those whose shards live on. They will vote in the child, which may have been born in the middle of the inspection.
func unrepaired(forebears []held, repairs []Repair) []held {
	return slices.DeleteFunc(slices.Clone(forebears), func(h held) bool {
		return slices.ContainsFunc(repairs, func(r Repair) bool { return r.Shard() == h.Shard })
	})
}

// willSplit reports whether a forebear does so unasked: when its shard is rebuilt from it, or it has a leader to follow.
func willSplit(h held, fellows []held, repairs []Repair) bool {
	if at := slices.IndexFunc(repairs, func(r Repair) bool { return r.Shard() == h.Shard }); at >= 0 {
		return repairs[at].Node == h.node
	}
	return h.Replica != cluster.Salvaged &&
		!slices.ContainsFunc(fellows, func(f held) bool { return f.Config.Version > h.Config.Version && f.Config.Member(h.Replica) == nil })
}

// bearer returns the forebear with the latest log of those with any readable rows, or nil.
func bearer(forebears []held) *held {
	readable := slices.DeleteFunc(slices.Clone(forebears), func(h held) bool { return h.Unreadable && !h.Relic && !h.Remnant })
	if len(readable) == 0 {
		return nil
	}
	best := slices.MaxFunc(readable, compareLogs)
	return &best
}

// relic returns the hollow replica with the latest rows from before its split, or nil.
func relic(replicas []held) (best *held) {
	for i, h := range replicas {
		if h.Relic && (best == nil || h.AsOf > best.AsOf) {
			best = &replicas[i]
		}
	}
	return best
}

// takeOver has a shard without a copy made out of what its node holds of its hashes, since a node has one replica of each hash.
func (r *Repair) takeOver(owners cluster.Map, byShard map[cluster.ShardID][]held, forebears []held, repairs []Repair) {
	replicas := byShard[r.Shard()]
	if at := slices.IndexFunc(replicas, func(h held) bool { return h.node == r.Node && h.Hollow }); at >= 0 {
		r.Rebuild.Replica = replicas[at].ReplicaFacts
	}
	if at := slices.IndexFunc(forebears, func(h held) bool { return h.node == r.Node && (h.Hollow || h.Remnant || !h.Unreadable) }); at >= 0 {
		h := forebears[at]
		if r.Unborn = true; !willSplit(h, byShard[h.Shard], repairs) {
			r.Rebuild.CutUp = &wire.Forebear{Shard: h.Shard, Depth: owners.Range(h.Shard).Depth}
		}
	}
}

func isUnborn(r Repair) bool { return r.Unborn }

// Round parts the repairs to make now from those that must wait. Once a shard is rebuilt, its
// old copies on other nodes are replaced, so what is Unborn must have been cut out of them by then.
func (s Scope) Round(repairs []Repair) (now, later []Repair) {
	needed := map[cluster.ShardID][]cluster.NodeID{}
	for _, r := range repairs {
		for shard := r.Shard(); r.Unborn && s.Spec.BornAt(shard) > 0; {
			shard = s.Spec.Parent(shard)
			needed[shard] = append(needed[shard], r.Node)
		}
	}
	for _, r := range repairs {
		if !r.Unborn && slices.ContainsFunc(needed[r.Shard()], func(node cluster.NodeID) bool { return node != r.Node }) {
			later = append(later, r)
		} else {
			now = append(now, r)
		}
	}
	return now, later
}

// rebuildAll makes a cell's repairs. Those of the Unborn are planned again once the others are made, which gives them copies.
func (c *Client) rebuildAll(ctx context.Context, cell *cellRecovery) error {
	var began time.Time
	for {
		var later []Repair
		cell.repairs, later = cell.shards.Round(cell.repairs)
		planned := map[cluster.ShardID]Repair{}
		for _, r := range cell.repairs {
			planned[r.Shard()] = r
		}
		if err := c.rebuild(ctx, cell); err != nil || !slices.ContainsFunc(cell.repairs, isUnborn) {
			return err
		}
		if began.IsZero() {
			began = time.Now()
		} else if time.Sleep(quickResend); time.Since(began) > commandTimeouts*c.timeout {
			return fmt.Errorf("%s has yet to be split from its parent, so run this again", ShardLabel(cell.repairs[slices.IndexFunc(cell.repairs, isUnborn)].Shard()))
		}
		if err := c.inspect(ctx, cell); err != nil {
			return err
		}
		cell.repairs = slices.DeleteFunc(cell.repairs, func(r Repair) bool { return !planned[r.Shard()].Unborn })
		if at := slices.IndexFunc(cell.repairs, func(r Repair) bool { return r.Loss > planned[r.Shard()].Loss }); at >= 0 {
			return fmt.Errorf("%s has not got the copy that was planned, so run this again", ShardLabel(cell.repairs[at].Shard()))
		}
		cell.repairs = append(later, cell.repairs...)
	}
}

// mingled reports whether a shard may have copies in any cell.
func (v *view) mingled() bool {
	for _, seed := range v.seeds {
		if seed.Atlas.Mingled(v.spec) {
			return true
		}
	}
	return false
}

// scopesOf returns the parts of a cluster that are recovered by themselves, and their shards. Those are its cells, until one is added or has needed the others.
// From then on any shard may have members in any cell, so there is one part, which counts as cell 0.
func scopesOf(spec cluster.Spec, cells []census, mingled bool) (parts []census, scopes []Scope) {
	founded := spec.FoundingMap()
	if len(cells) <= int(spec.Cells) && !mingled {
		for _, c := range cells {
			scopes = append(scopes, Scope{spec, founded.ShardsIn(c.cell)})
		}
		return cells, scopes
	}
	whole, scope := census{}, Scope{Spec: spec}
	for _, c := range cells {
		whole.answering, whole.quiet = append(whole.answering, c.answering...), append(whole.quiet, c.quiet...)
		scope.Roots = append(scope.Roots, founded.ShardsIn(c.cell)...)
	}
	return []census{whole}, []Scope{scope}
}
