package txn

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Jobs of one process that want the same key could only refuse each other. So a job waits in the yard for those ahead of it
// on its keys, and all that wait meanwhile leave together, as one train. A job that meets nobody leaves at once.

const (
	// trainRequests bounds a train, as batchBytes does.
	trainRequests = 16 * batchRequests
	// leastRoom is that of a cluster with few shards.
	leastRoom = 256
	// A train of fullMembers is full at fullRequests. More would save few calls, and its rounds would be taken for a stall of its shards.
	fullMembers, fullRequests = 64, 2 * batchRequests
)

// class is what the jobs of a train have in common.
type class struct {
	proto   resp.Proto
	locking bool
	// alone means that it takes no second job.
	alone bool
}

// load is what a job or a train asks of the yard.
type load struct {
	class
	// keys are hashes of those that it locks.
	keys                   []uint64
	requests, size, visits int
	// computed means that some of its requests are, and so all will be.
	computed bool
}

func (l *load) fits(more *load) bool {
	most := trainRequests
	if l.computed || more.computed {
		most = computedRequests
	}
	return l.class == more.class && !l.alone && l.requests+more.requests <= most && l.size+more.size <= batchBytes
}

// train is jobs that leave together. The yard's lock guards it.
type train struct {
	load
	number  uint64
	members []*job
	// It waits for so many trains ahead, all of lower numbers. Behind are those that wait for it.
	ahead  int
	behind []*train
	left   bool
	// waiting is its part of the yard's count.
	waiting int
	// plan, unless it is nil, was made as its members came. So the shards need not wait for that once the train ahead has ended.
	plan *plan
}

// yard has a Coordinator's trains.
type yard struct {
	mu     sync.Mutex
	trains uint64
	// last has the latest train for each key, and forming the latest of each class, if it has yet to leave.
	last    map[uint64]*train
	forming map[class]*train
	// ready have had no train ahead, and anyReady says whether there are some.
	ready    []*train
	anyReady atomic.Bool
	// visits counts the calls that trains under way make in a round. Past room they come to each shard more than once, so that jobs gain by waiting for company.
	visits, room int
	// waiting counts the visits of the jobs that have yet to leave, as if each went alone.
	waiting int
}

func (y *yard) hasRoomFor(l *load) bool { return l.alone || y.visits < y.room }

// mayPass reports whether a job that meets nobody may leave ahead of the trains that wait. If much waits, it joins them.
// The jobs behind it would otherwise need trains of their own, each of which waits for the last.
func (y *yard) mayPass(l *load) bool { return l.alone || (y.hasRoomFor(l) && y.waiting < y.room) }

func (t *train) isFull() bool { return len(t.members) >= fullMembers && t.requests >= fullRequests }

// holdsAny reports whether a train has or awaits one of a job's keys.
func (y *yard) holdsAny(j *job) bool {
	y.mu.Lock()
	defer y.mu.Unlock()
	for _, key := range j.keys {
		if y.last[xxhash.Sum64(key)] != nil {
			return true
		}
	}
	return false
}

// join puts a job in a train, and reports whether that leaves now.
func (y *yard) join(j *job, l *load, owners cluster.Map) (t *train, leaves bool) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.room = max(2*owners.Len(), leastRoom)
	var ahead []*train
	for _, key := range l.keys {
		if other := y.last[key]; other != nil && !slices.Contains(ahead, other) {
			ahead = append(ahead, other)
		}
	}
	t, leaves = y.forming[l.class], ahead == nil && y.mayPass(l)
	fresh := leaves || t == nil || t.isFull() || !t.fits(l) || slices.ContainsFunc(ahead, func(other *train) bool { return other.number > t.number })
	if fresh {
		y.trains++
		t = &train{load: load{class: l.class}, number: y.trains}
	}
	t.members, t.keys, t.computed = append(t.members, j), append(t.keys, l.keys...), t.computed || l.computed
	t.requests, t.size, t.visits = t.requests+l.requests, t.size+l.size, min(t.visits+l.visits, y.room/2)
	for _, key := range l.keys {
		y.last[key] = t
	}
	for _, other := range ahead {
		if other != t && !slices.Contains(other.behind, t) {
			other.behind, t.ahead = append(other.behind, t), t.ahead+1
		}
	}
	y.waiting += l.visits
	t.waiting += l.visits
	if leaves {
		y.letGo(t)
	} else if fresh {
		y.forming[l.class], t.plan = t, newPlan(owners, j.stream.c.backend.Format(), nil)
		y.review(t)
	}
	if t.plan == nil || t.computed || t.alone || j.items[0].mapVersion != t.plan.owners.Version() {
		t.plan = nil
	} else {
		t.plan.share(j.items)
	}
	return t, leaves
}

func (y *yard) review(t *train) {
	if t.ahead == 0 && !t.left {
		y.ready = append(y.ready, t)
		y.anyReady.Store(true)
	}
}

func (y *yard) letGo(t *train) {
	y.waiting -= t.waiting
	if t.left, y.visits = true, y.visits+t.visits; y.forming[t.class] == t {
		delete(y.forming, t.class)
	}
}

// next returns a train that leaves now, or nil.
func (y *yard) next() *train {
	if !y.anyReady.Load() {
		return nil
	}
	y.mu.Lock()
	defer y.mu.Unlock()
	for ; len(y.ready) > 0; y.ready = fifo.Drop(y.ready, 1) {
		if t := y.ready[0]; t.ahead == 0 && !t.left {
			if !y.hasRoomFor(&t.load) {
				return nil
			}
			y.letGo(t)
			return t
		}
	}
	y.anyReady.Store(false)
	return nil
}

// couple returns a train that has waited only for a carrier's trains, and now goes with them, or nil.
// Computed requests can join only a carrier that has some.
func (y *yard) couple(trains []*train, computed bool, mayBoard func(*job) bool) *train {
	y.mu.Lock()
	defer y.mu.Unlock()
	t, waiting := trains[0], waitingFor(trains)
	for _, other := range waiting {
		if other.ahead == count(waiting, other) && (computed || !other.computed) && t.fits(&other.load) &&
			!slices.ContainsFunc(other.members, func(j *job) bool { return !mayBoard(j) }) {
			t.requests, t.size = t.requests+other.requests, t.size+other.size
			y.letGo(other)
			return other
		}
	}
	return nil
}

// waitingFor returns the trains that wait for some, each once for each of those.
func waitingFor(trains []*train) (waiting []*train) {
	for _, t := range trains {
		for _, other := range t.behind {
			if !other.left {
				waiting = append(waiting, other)
			}
		}
	}
	return waiting
}

func count(trains []*train, t *train) (n int) {
	for _, other := range trains {
		if other == t {
			n++
		}
	}
	return n
}

// idle takes in that some trains make next to no calls, so they need no room. It reports whether any other waits for them.
func (y *yard) idle(trains []*train) (holdsUp bool) {
	y.mu.Lock()
	defer y.mu.Unlock()
	for _, t := range trains {
		y.visits, t.visits = y.visits-t.visits, 0
	}
	return waitingFor(trains) != nil
}

// clear lets others have the keys of some trains.
func (y *yard) clear(trains []*train) {
	y.mu.Lock()
	defer y.mu.Unlock()
	for _, t := range trains {
		for _, key := range t.keys {
			if y.last[key] == t {
				delete(y.last, key)
			}
		}
		for _, other := range t.behind {
			other.ahead--
			y.review(other)
		}
		y.visits, t.behind = y.visits-t.visits, nil
	}
}
