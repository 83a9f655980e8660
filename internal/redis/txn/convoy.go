package txn

import (
	"slices"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// Batches that want the same hot keys could only take turns. So those of one process that have met
// a conflict go together, as one transaction at a time. A convoy either takes effect whole, or is
// dissolved, and then each of its batches is broken up. See journal/transactions.md for what it gains.

const (
	// convoyRequests bounds a convoy, as batchBytes does.
	convoyRequests = 16 * batchRequests
	// convoyConflicts is how often it gives way before it is dissolved.
	convoyConflicts = 2
	// convoyReplyBytes bounds one shard's replies.
	convoyReplyBytes = 16 * command.PrefixReplyBytes
)

// convoy is a Coordinator's, whose lock guards it.
type convoy struct {
	stream  *Stream
	running bool
	// waiting are the jobs for the next one. They have no attempt under way.
	waiting []*job
}

// join has a job's requests carried out by the next convoy.
func (c *Coordinator) join(j *job) {
	j.leaveGate()
	var idle bool
	c.update(func() {
		idle = !c.convoy.running
		c.convoy.running, c.convoy.waiting = true, append(c.convoy.waiting, j)
	})
	if idle {
		c.startConvoy()
	}
}

func (c *Coordinator) startConvoy() {
	r := &run{members: c.takeMembers()}
	if r.members == nil {
		return
	}
	for _, j := range r.members {
		r.items = append(r.items, j.items...)
	}
	r.done = func([]Result) {
		crowded := sharingTags(r.members)
		for i, j := range r.members {
			j.stream.enter(func() { j.leaveConvoy(crowded[i]) })
		}
		c.startConvoy() // only now, so that it has their next requests
	}
	s := c.convoy.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	s.run, r.job = r, &job{stream: s, run: r, items: r.items, began: c.mono()}
	r.job.start()
}

// takeMembers returns the jobs that have waited longest and fit together, or nil if none waits.
func (c *Coordinator) takeMembers() (members []*job) {
	c.mu.Lock()
	defer c.mu.Unlock()
	requests, size := 0, 0
	c.convoy.waiting = slices.DeleteFunc(c.convoy.waiting, func(j *job) bool {
		if members != nil && (j.items[0].Proto != members[0].items[0].Proto || requests+len(j.items) > convoyRequests || size+j.size > batchBytes) {
			return false
		}
		members, requests, size = append(members, j), requests+len(j.items), size+j.size
		return true
	})
	if c.convoy.running = members != nil; c.convoy.running {
		c.counts.Convoys++
		c.counts.Convoyed += uint64(len(members))
	}
	return members
}

// sharingTags reports for each job whether another names one of its tags. It looks at one tag of each request.
func sharingTags(jobs []*job) []bool {
	sharing, firstUser := make([]bool, len(jobs)), map[uint64]int{}
	for i, j := range jobs {
		for _, it := range j.items {
			if other, used := firstUser[it.tags.hash]; !used {
				firstUser[it.tags.hash] = i
			} else if other != i {
				sharing[i], sharing[other] = true, true
			}
		}
	}
	return sharing
}

// leaveConvoy goes on with a job whose convoy has ended. If its keys are still crowded, its stream stays with
// the convoys. Going alone to find that out would make it and a whole convoy give way to each other.
func (j *job) leaveConvoy(crowded bool) {
	switch {
	case j.items[0].ended:
		if crowded {
			j.stream.crowdedUntil = j.stream.c.mono() + remembered
		}
		j.succeed()
	case j.run.left():
		j.fail(errLeft)
	default:
		j.stream.crowdedUntil = 0
		j.thinOut()
	}
}

func (j *job) isConvoy() bool { return j.run.members != nil }
