package txn

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// followStray starts a job afresh, after one of its scripts has come to a tag that it has not declared. Any in that shard may be the one.
func (j *job) followStray() {
	for _, it := range j.items {
		there := j.blamed == nil || slices.ContainsFunc(it.shards, func(shard cluster.ShardID) bool { return slices.Contains(j.blamed, shard) })
		if there && it.has(mayStray) {
			it.computed, it.strayed = true, true
		}
	}
	if j.blamed = nil; j.isCarrier() {
		j.stream.finish(j.run)
	} else {
		j.stream.start(j.run)
	}
}

func mayStray(s *command.Spec) bool { return s.MayStray() }

// fencePause is how often a job looks whether a fence has been lifted.
const fencePause = 2 * time.Millisecond

// meetsFence reports whether a script must wait for one of the tags that an attempt has come to.
func (a *attempt) meetsFence() (met bool) {
	for _, it := range a.items {
		if it.Fenced == nil || !it.has(mayStray) {
			continue
		}
		for _, p := range a.plan.parts {
			tags := p.tags.list()
			if i := slices.IndexFunc(tags, it.Fenced); i >= 0 {
				it.fencedOn, met = tags[i], true
			}
		}
	}
	return met
}

// noteStrays takes in the tags that the result's scripts have used and not declared. What was fetched is no guide to those,
// since a key may be in the image for another request's sake.
func (c *computation) noteStrays() {
	for i, it := range c.items {
		it.undeclared = nil
		if len(c.result.Changes) == 0 || !it.has(mayStray) {
			continue
		}
		declared := slices.Sorted(slices.Values(it.tags.list()))
		for _, tag := range c.tagsUsedBy(i) {
			if _, isDeclared := slices.BinarySearch(declared, tag); !isDeclared {
				it.undeclared = append(it.undeclared, tag)
				it.strayTo(c.plan.owners.ShardOf(tag)) // so its result waits for that shard's word
			}
		}
	}
	c.roam()
	for _, member := range c.job.run.members {
		if member.roam() {
			c.job.run.givenUp.Store(true)
		}
	}
}

// tagsUsedBy returns the tags of the keys that an item has used in the result. If its node has not said, any of the attempt's may be among them.
func (c *computation) tagsUsedBy(item int) (tags []uint64) {
	if c.result.Tags != nil {
		return c.result.Tags[item]
	}
	for _, p := range c.plan.parts {
		tags = append(tags, p.tags.list()...)
	}
	return tags
}

// writesUndeclared reports whether the request is a write that has used tags which it does not name.
func (it *item) writesUndeclared() bool { return it.write && it.undeclared != nil }

// isBarred reports whether a script's caller keeps it from the undeclared tags that it has used.
func (a *attempt) isBarred() (barred bool) {
	for _, it := range a.items {
		if it.Roams != nil && it.writesUndeclared() {
			it.barred = it.Roams(it.undeclared)
			barred = barred || it.barred != nil
		}
	}
	return barred
}

// awaitsFence reports whether a job still has to. It then comes to the yard later.
func (j *job) awaitsFence() bool {
	waits := slices.ContainsFunc(j.items, func(it *item) bool { return it.fencedOn != 0 && it.Fenced(it.fencedOn) })
	if waits {
		j.stream.c.options.After(fencePause, func() { j.stream.enter(func() { j.unless(j.obstacle(), j.arrive) }) })
	}
	return waits
}

// strayTo notes a shard that a request's script has come to. So it is the one to wait or to fail, if that shard does not serve.
func (it *item) strayTo(shard cluster.ShardID) (isNew bool) {
	at, known := slices.BinarySearch(it.shards, shard)
	if !known {
		it.shards, it.computed, it.strayed = slices.Insert(it.shards, at, shard), true, true
	}
	return !known
}

// turnBack ends an attempt that has come to a shard which is away, or to a fence. Its requests wait for that like any that name it, holding nothing.
func (a *attempt) turnBack() {
	a.giveUp(func() {
		if a.isCarrier() {
			a.stream.finish(a.run)
		} else {
			a.unless(a.obstacle(), a.arrive)
		}
	})
}

// Leave is for a caller that will soon give up, and until then holds back others' commands on the keys that its requests name.
// That does not cover a key that a script has not declared, so the Run under way is given up if its result has used one.
func (s *Stream) Leave() {
	s.mu.Lock()
	r := s.run
	s.mu.Unlock()
	if r != nil {
		if r.leaving.Store(true); r.roams.Load() {
			s.GiveUp()
		}
	}
}

// roam notes whether a job writes with keys that it has not declared. If so and its caller is leaving, it gives the run up and reports true.
func (j *job) roam() bool {
	if !slices.ContainsFunc(j.items, (*item).writesUndeclared) {
		return false
	}
	j.run.roams.Store(true)
	if !j.run.leaving.Load() {
		return false
	}
	j.run.givenUp.Store(true)
	return true
}
