package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// TwinsError stops a recovery in a cell where two processes run as one node. Only one
// of them can stay, and the cell's frames may reach either, so no shard is rebuilt meanwhile.
type TwinsError struct {
	// Keep and Stop are their addresses. Keep has the copies that the recovery needs more.
	Keep, Stop string
	// differences has a line for each shard to be rebuilt of which they hold different copies.
	differences []string
}

func (e *TwinsError) Error() string {
	lines := []string{fmt.Sprintf("two processes run as one node, from copies of one data directory: keep the one at %s, stop the one at %s, and run this again", e.Keep, e.Stop)}
	return strings.Join(append(lines, e.differences...), "\n  ")
}

// TwinLeads returns the addresses at which a survivor may have a twin: where it has met one and, if a shard
// needs a repair, wherever else any survivor has seen it. Twins take seconds to meet, or for ever if nobody else is left.
func TwinLeads(shards Scope, survivors []Survivor) (leads []cluster.Contact) {
	var moved []cluster.Contact
	for _, s := range survivors {
		if moved = append(moved, s.Moved...); s.Twin != "" {
			leads = append(leads, cluster.Contact{ID: s.Node, Addr: s.Twin})
		}
	}
	if len(moved) == 0 || len(Plan(shards, survivors)) == 0 {
		return leads
	}
	for _, c := range moved {
		if !slices.Contains(leads, c) && slices.ContainsFunc(survivors, func(s Survivor) bool { return s.Node == c.ID && s.Addr != c.Addr }) {
			leads = append(leads, c)
		}
	}
	return leads
}

// CheckTwins returns a *TwinsError if a survivor has a twin, and some shard needs a repair
// with either of the two as the survivor. twins are the answers from TwinLeads.
func CheckTwins(shards Scope, survivors, twins []Survivor) error {
	for _, twin := range twins {
		at := slices.IndexFunc(survivors, func(s Survivor) bool { return s.Node == twin.Node })
		// One process may answer at two addresses. Of those that name no boot, only one that was met is known to be another.
		if s := survivors[at]; twin.Boot == s.Boot && (s.Boot != 0 || twin.Addr != s.Twin) {
			continue
		}
		others := slices.Delete(slices.Clone(survivors), at, at+1)
		var lost []cluster.ShardID
		for _, repair := range slices.Concat(Plan(shards, survivors), Plan(shards, append(slices.Clone(others), twin))) {
			lost = append(lost, repair.Shard())
		}
		if slices.Sort(lost); len(lost) > 0 {
			return chooseTwin(slices.Compact(lost), survivors[at], twin, others)
		}
	}
	return nil
}

func chooseTwin(shards []cluster.ShardID, keep, stop Survivor, others []Survivor) *TwinsError {
	if slices.Compare(worth(shards, keep, stop, others), worth(shards, stop, keep, others)) < 0 {
		keep, stop = stop, keep
	}
	e := &TwinsError{Keep: Printable(keep.Addr), Stop: Printable(stop.Addr)}
	for _, shard := range shards {
		kept, stopped := keep.copyOf(shard), stop.copyOf(shard)
		if compareEnds(kept, stopped) == 0 {
			continue
		}
		line := fmt.Sprintf("%s: %s has %s, and %s has %s", ShardLabel(shard), e.Keep, describeCopy(kept), e.Stop, describeCopy(stopped))
		if stop.aheadOf(shard, keep) && stop.aheadOf(shard, others...) {
			line += ", WHICH NO OTHER SURVIVOR HAS"
		}
		e.differences = append(e.differences, line)
	}
	return e
}

// worth counts the shards in which a process is ahead of every survivor, those in
// which it is ahead of its twin, and those in which it is admitted, in order of weight.
func worth(shards []cluster.ShardID, s, twin Survivor, others []Survivor) []int {
	var alone, ahead, admitted int
	for _, shard := range shards {
		if s.aheadOf(shard, twin) {
			if ahead++; s.aheadOf(shard, others...) {
				alone++
			}
		}
		if c := s.copyOf(shard); c.Replica != 0 && !c.Doubtful {
			admitted++
		}
	}
	return []int{alone, ahead, admitted}
}

// copyOf returns the replica from which a shard could be rebuilt, or the zero value.
func (s *Survivor) copyOf(shard cluster.ShardID) wire.ReplicaFacts {
	for _, r := range s.Replicas {
		if r.Shard == shard && len(r.Config.Members) > 0 && !r.Unreadable {
			return r
		}
	}
	return wire.ReplicaFacts{}
}

func (s *Survivor) aheadOf(shard cluster.ShardID, others ...Survivor) bool {
	own := s.copyOf(shard)
	return !slices.ContainsFunc(others, func(other Survivor) bool { return compareEnds(own, other.copyOf(shard)) <= 0 })
}

func describeCopy(r wire.ReplicaFacts) string {
	if r.Replica == 0 {
		return "no readable copy"
	}
	return fmt.Sprintf("the log up to entry %d of term %d", r.LastIndex, r.LastTerm)
}
