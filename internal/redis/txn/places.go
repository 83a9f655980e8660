package txn

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// contendedKeys is how many of a part's keys a job queues for. A conflict does not say which it was over.
const contendedKeys = 16

// headroom is how many times its size an image waits for once it has outgrown its room, so that it starts over only a few times.
const headroom = 4

// arrive begins a job's first attempt, once the gate lets it. A convoy need not ask, since there is one at a time.
func (j *job) arrive() {
	if c := j.stream.c; !j.isConvoy() {
		owners, cells := c.backend.Map(), make([]int, 0, 4)
		for _, p := range j.plan.parts {
			if cell := int(owners.CellOf(p.shard)); !slices.Contains(cells, cell) {
				cells = append(cells, cell)
			}
		}
		j.places = []*place{{lineID: c.gate.narrowest(cells), weight: len(j.plan.parts)}}
		if j.write && len(j.items) == 1 {
			if p, key := c.gate.contended(j.plan); p != nil {
				j.contendFor(key)
				j.attemptInTurn(p)
				return
			}
		}
	}
	j.attemptInTurn(nil)
}

// contendFor has a lone request take turns with this process's others that want some keys. It does so only once.
func (j *job) contendFor(keys ...[]byte) {
	if j.contends || j.isConvoy() {
		return
	}
	j.contends = true
	keys = slices.CompactFunc(slices.SortedFunc(slices.Values(keys[:min(len(keys), contendedKeys)]), bytes.Compare), bytes.Equal)
	for i, key := range keys {
		j.places = slices.Insert(j.places, i, &place{lineID: lineID{scarcity: ofKey, key: string(key)}, weight: 1})
	}
}

// attemptInTurn begins an attempt once the job has its places.
func (j *job) attemptInTurn(first *part) {
	c := j.stream.c
	if j.first = first; c.gate.take(j, c.mono(), c.hold(j.write)/2) {
		j.attempt(first)
	}
}

// admitWaiting goes on with the jobs whose wait is over. No stream's lock may be held.
// It needs no timer: a job waits only behind one with a call in flight.
func (c *Coordinator) admitWaiting() {
	for c.gate.waiters.Load() > 0 {
		j, err := c.gate.next(c.mono())
		if j == nil {
			return
		}
		j.stream.handle(func() {
			if err != nil {
				c.update(func() { c.counts.Refused++ })
				j.fail(err)
			} else {
				j.retry(j.first)
			}
		})
	}
}

// leaveGate gives up the places of a job that makes no further attempt.
func (j *job) leaveGate() {
	if j != nil && len(j.places) > 0 {
		j.stream.c.gate.leave(j.places)
		j.places = nil
	}
}

// stepAside gives up the places of an attempt that is slow. It waits for something such as an election, which
// must not hold up the others. It keeps its memory, and its place in a cell that is itself the likely cause.
func (a *attempt) stepAside() {
	if a.over {
		return
	}
	c := a.stream.c
	a.places = slices.DeleteFunc(a.places, func(p *place) bool {
		if p == a.memory || c.gate.shrinking(p.lineID, c.mono()) {
			return false
		}
		c.gate.leave([]*place{p})
		return true
	})
}

// pace has a call tell the gate how it has fared.
func (a *attempt) pace(q *ask) {
	c, slow, take := a.stream.c, q.Slow, q.take
	q.Slow = func() {
		if a.stream.enter(a.stepAside); slow != nil {
			slow()
		}
	}
	if q.Patience != router.Exempt {
		submitted := c.mono()
		q.take = func(r router.Result) {
			c.gate.adjust(int(c.backend.Map().CellOf(q.Shard)), r.Held, submitted, c.mono())
			take(r)
		}
	}
}

// roomFor reports whether an attempt may have an image of some size. If not, it has ended, and the job waits for room.
// At first it waits for no more than it needs, or a load that fits the room could keep the line from ever emptying.
func (a *attempt) roomFor(size int) bool {
	if size = min(size, command.MaxComputedBytes); size <= budget.SmallBytes || (a.memory != nil && size <= a.memory.weight) {
		return true
	}
	if a.memory == nil {
		a.memory = &place{lineID: lineID{scarcity: ofMemory}}
		a.places = append(a.places, a.memory)
		slices.SortStableFunc(a.places, func(p, q *place) int { return int(p.scarcity) - int(q.scarcity) })
	}
	if a.stream.c.gate.grow(a.memory, size) {
		return true
	}
	if a.memory.weight > 0 {
		size = min(headroom*size, command.MaxComputedBytes)
	}
	a.memory.weight = size
	a.end()
	a.retry(nil)
	return false
}
