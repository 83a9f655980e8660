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
			tags := append([]uint64{p.tags.hash}, p.tags.all...)
			if i := slices.IndexFunc(tags, it.Fenced); i >= 0 {
				it.fencedOn, met = tags[i], true
			}
		}
	}
	return met
}

// isBarred reports whether a script's caller keeps it from the tags that an attempt has come to.
func (a *attempt) isBarred() (barred bool) {
	var tags []uint64
	for _, it := range a.items {
		if it.Roams == nil || !it.write || (!it.strayed && !a.run.roams.Load()) || !it.has(mayStray) {
			continue
		}
		if tags == nil {
			for _, p := range a.plan.parts {
				tags = append(append(tags, p.tags.hash), p.tags.all...)
			}
		}
		it.barred = it.Roams(tags)
		barred = barred || it.barred != nil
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
// That does not cover a key that a script has not declared, so the Run under way is given up as soon as it has one.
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

// roam notes that a job uses keys that were not declared.
func (j *job) roam() {
	for _, member := range append([]*job{j}, j.run.members...) {
		if member.run.roams.Store(true); member.run.leaving.Load() {
			member.run.givenUp.Store(true)
			j.run.givenUp.Store(true)
		}
	}
}
