package txn

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// Where several processes want the same keys, an attempt first draws a ticket: the highest of its shards' next ones.
// Its steps then wait their turn, and are not refused. txns.Queue is the shards' side.

// markedKeys bounds the keys of one mark.
const markedKeys = 256

// enqueue goes on once an attempt has a ticket, and its turn is near in all its shards. So it holds no lock while it waits for long.
func (a *attempt) enqueue(then func()) {
	c, ticket, far := a.stream.c, a.step.Ticket, false
	held := ticket != 0
	var asks []ask
	for _, p := range a.plan.parts {
		if a.visits[p.index].unlogged || a.lapses(p) {
			continue
		}
		a.visits[p.index].marked = true
		q := a.mark(p, markOf(p))
		q.take = func(r router.Result) {
			reply := wire.DecodeStepReply(r.Body)
			a.visits[p.index].first = reply.Ahead == 0
			if far = far || reply.Ahead > wire.NearTurn; a.step.Ticket == 0 {
				ticket, a.ahead = max(ticket, reply.Ticket), max(a.ahead, reply.Ahead)
				a.visits[p.index].ahead = reply.Ahead
			}
			if reply.Ahead > 0 {
				c.crowded.keep(p.shard, c.mono()+remembered)
			}
			if r.Err != nil {
				a.giveUp(func() { a.refused(p.shard, r.Err) })
			}
		}
		asks = append(asks, q)
	}
	a.marking = true
	a.round(asks, func() {
		a.step.Ticket, a.drewAt = ticket, cmp.Or(a.drewAt, c.mono())
		a.marking = false
		a.noteJam()
		if far = far && !a.leaveLongQueue(); far && held {
			a.keepPlace()
		} else if !far {
			a.board(a.covers)
			a.shed(0)
		}
		switch err := a.obstacle(); {
		case a.over:
		case err != nil:
			a.giveUp(func() { a.fail(err) })
		case far:
			a.enqueue(then)
		default:
			then()
		}
	})
}

func markOf(p *part) []uint64 {
	keys := appendWatched(make([]uint64, 0, len(p.names)), p.share.Watches)
	for _, name := range p.names {
		keys = append(keys, xxhash.Sum64(name))
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), markedKeys)]
}

// mark returns an Enqueue.
func (a *attempt) mark(p *part, keys []uint64) ask {
	step := wire.Step{Kind: wire.Enqueue, ID: a.step.ID, Ticket: a.step.Ticket, Keys: keys}
	call := router.Call{To: a.stream.c.backend.Map().Start(p.shard), AtLeader: true, Patience: router.Exempt, Fencing: router.Unfenced, Body: step.Append(nil)}
	q := ask{Call: call, part: p, take: func(router.Result) {}}
	if keys != nil && step.Ticket == 0 { // nobody else waits for it yet
		q.Patience, q.Waited = 0, a.waited()
	}
	return q
}

// covers reports whether an attempt has marked all of a job's keys in crowded shards. Later tickets may have taken any other.
func (a *attempt) covers(j *job) bool {
	crowded := a.stream.c.crowded.at(a.stream.c.mono())
	for shard, key := range j.keys {
		if p := a.plan.byShard[shard]; crowded(shard) && (p == nil || !slices.ContainsFunc(p.names, func(name []byte) bool { return bytes.Equal(name, key) })) {
			return false
		}
	}
	return a.sharesMap(j)
}

func (a *attempt) sharesMap(j *job) bool { return j.items[0].mapVersion == a.plan.owners.Version() }

// board has a carrier take on the jobs that have come to wait for it meanwhile.
func (a *attempt) board(mayBoard func(*job) bool) {
	if !a.isCarrier() || len(a.trains) == 0 {
		return
	}
	mayCouple := func(j *job) bool { return mayBoard(j) && !j.isOutOfTurn() }
	if t := a.stream.c.yard.couple(a.trains, a.plan.all != nil, mayCouple); t != nil {
		owners, had := a.plan.owners, len(a.items)
		if a.takeOn(t); a.plan.all != nil {
			a.plan.compute(owners, a.items[had:])
		} else {
			a.plan.share(a.items[had:])
		}
		a.visits = append(a.visits, make([]visit, len(a.plan.parts)-len(a.visits))...)
		a.chooseLogged()
	}
}

// longestGathering is long enough for a nearby client to send its next requests.
const longestGathering = 10 * time.Millisecond

// gather has a wide train that has waited for others keep the next one in the yard for a round and half a turn, so that its own clients can come along.
// That loses no place in the queue, since another gateway's turn has just begun. The clients of a narrow one can board later.
func (a *attempt) gather() {
	if a.ahead == 0 || len(a.visits) <= 2*fewReads {
		return
	}
	c, trains := a.stream.c, a.trains
	a.trains = nil
	c.options.After(min((c.mono()-a.drewAt)/time.Duration(2*(a.ahead+1))+time.Duration(c.tempo.typical.Load()), longestGathering), func() {
		c.yard.clear(trains)
		c.admitWaiting()
	})
}
