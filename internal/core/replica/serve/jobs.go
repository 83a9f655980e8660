package serve

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// The event loop never waits for a disk or a script. It tries each request on
// the rows in memory, and one that needs more becomes a job: it is evaluated
// again by a worker, on a snapshot. For a read that is the end of it. A write
// counts only if it is still valid when it returns; see concurrency.go.

const (
	// maxFetched bounds the rows that one job adds to the cache.
	maxFetched = 64
	// sideBySideBytes is the least memory for evaluation with which a large and a long job run at once.
	sideBySideBytes = 64 << 20
)

// task is the part of a job that differs between reads, writes and sweeps.
type task interface {
	// prepare sets the call up when a worker is free, and returns the layers of
	// rows, newest first, that lie over the applied ones. If it reports false, the
	// task is over.
	prepare(call *eval.Call) (over []*rows.Layer, ok bool)
	// evaluate runs on the worker, and may touch nothing but the task and the call.
	evaluate(e eval.Evaluator, call *eval.Call)
	// finish takes the result, on the event loop.
	finish(call *eval.Call)
	// fail is called instead of finish if stored rows could not be read, and instead of prepare if the request is overdue.
	fail()
	// cancel is called instead of what is left, if the job's owner ends.
	cancel()
	// waiter returns its request, which is in the room until the job ends. The sweep has none.
	waiter() *request
}

func (q *request) waiter() *request { return q }

// bySize has two queues: small requests go before large ones, and each kind keeps its order.
type bySize[Queue any] [2]Queue

func (b *bySize[Queue]) of(q *request) *Queue {
	return &b[codec.Flag(q != nil && q.size() > budget.SmallBytes)]
}

type job struct {
	task
	shard *Shard
	owner *jobs
	lane  eval.Lane
	// queued is when it began to wait for a worker, and started when it got one.
	queued, started time.Duration
}

// lanes is a node's jobs, by the lane that they run in.
type lanes [eval.Lanes]struct {
	running []*job // oldest first
	waiting bySize[deque.Deque[*job]]
	// lastJob orders the lanes by when they last started one.
	lastJob uint64
}

// jobs are those of a replica, or of one term in office, that are queued or running.
type jobs struct {
	// places has the order in which they were queued, from 1.
	places map[*job]uint64
	queued uint64
}

// offload queues a task for a worker.
func (s *Shard) offload(owner *jobs, t task, lane eval.Lane) {
	j := &job{task: t, shard: s, owner: owner, lane: lane, queued: s.front.now}
	if owner.places == nil {
		owner.places = map[*job]uint64{}
	}
	owner.queued++
	owner.places[j] = owner.queued
	q := t.waiter()
	if s.front.lanes[lane].waiting.of(q).PushBack(j); q != nil {
		q.place = offloaded
		s.front.room.count(q, 1)
	}
}

// end forgets a job, and reports false if it was cancelled before.
func (j *job) end() bool {
	_, current := j.owner.places[j]
	if q := j.waiter(); current && q != nil {
		j.shard.front.room.count(q, -1)
	}
	delete(j.owner.places, j)
	return current
}

// cancel ends every job, in the order in which they were queued.
func (s *jobs) cancel() {
	ordered := slices.SortedFunc(maps.Keys(s.places), func(a, b *job) int { return cmp.Compare(s.places[a], s.places[b]) })
	for _, j := range ordered {
		j.end()
		j.cancel()
	}
}

// StartJobs gives work to every worker that is free.
func (f *Front) StartJobs() {
	order := [...]eval.Lane{eval.Light, eval.Large, eval.Long}
	if f.lanes[eval.Large].lastJob > f.lanes[eval.Long].lastJob { // if they must take turns, neither starves
		order[1], order[2] = eval.Long, eval.Large
	}
	for _, i := range order {
		for lane := &f.lanes[i]; lane.waiting[0].Len()+lane.waiting[1].Len() > 0 && f.hasWorker(i); {
			if j := lane.waiting[codec.Flag(lane.waiting[0].Len() == 0)].PopFront(); j.owner.places[j] != 0 {
				lane.lastJob = max(f.lanes[eval.Large].lastJob, f.lanes[eval.Long].lastJob) + 1
				f.startJob(j)
			}
		}
	}
}

// isRunning reports whether a large or long job runs some attempt of a request. One that was cancelled still does until its worker returns.
func (f *Front) isRunning(q *request) bool {
	for lane := eval.Large; lane < eval.Lanes; lane++ {
		for _, j := range f.lanes[lane].running {
			if own := j.waiter(); own != nil && own.from == q.from && own.Seq == q.Seq {
				return true
			}
		}
	}
	return false
}

// hasWorker reports whether a lane may start a job. A small node has no memory for a large and a long one at once.
func (f *Front) hasWorker(lane eval.Lane) bool {
	if lane > eval.Light && f.Memory.Evaluation < sideBySideBytes {
		return len(f.lanes[eval.Large].running)+len(f.lanes[eval.Long].running) == 0
	}
	if lane == eval.Light {
		return len(f.lanes[lane].running) < f.lightJobs()
	}
	return len(f.lanes[lane].running) < lane.Workers()
}

// lightJobs returns how many the pool is given at once. With only one for each worker, a node would
// end no more than that many in a step, however quick its disk. Their results may fill a quarter of the memory for evaluation.
func (f *Front) lightJobs() int {
	return min(max(f.Memory.Evaluation/4/(2*eval.LightBytes), eval.Light.Workers()), eval.MaxLightJobs)
}

func (f *Front) startJob(j *job) {
	if q := j.waiter(); q != nil && f.overdue(q) {
		j.end()
		j.fail()
		return
	}
	s, call := j.shard, &eval.Call{Lane: j.lane}
	over, ok := j.prepare(call)
	if !ok {
		j.end()
		return
	}
	call.Locks = call.Locks.Clone()
	stored, storedIndex := &storedRows{Snapshot: f.Disk.Snapshot(s.span), call: call, cache: &s.cache}, s.group.Stored()
	if call.Lane == eval.Light {
		stored.Limit(eval.LightBytes, stored.giveUp)
	}
	view := stack(over, s.AppliedOver(stored))
	var err error
	lane := &f.lanes[j.lane]
	j.started, lane.running = f.now, append(lane.running, j)
	f.Evaluator.Go(j.lane, func(e eval.Evaluator) {
		own := rows.Overlay{Base: view}
		if call.Writable {
			own.Top = rows.NewLayer()
		}
		call.Tx.Begin(own)
		j.evaluate(e, call)
		err = stored.Close()
	}, func() {
		lane.running = slices.DeleteFunc(lane.running, func(other *job) bool { return other == j })
		if !j.end() {
			return
		}
		if q := j.waiter(); q != nil && j.lane != eval.Light {
			q.worked += f.now - j.started
		}
		if err != nil {
			j.fail()
			s.group.SeekRepair()
			return
		}
		if s.group.Stored() == storedIndex { // or a checkpoint may have changed the rows since
			s.cache.fill(stored.fetched)
		}
		if call.Skipped > 0 { // Len may have to sort
			f.host.Skipped(min(call.Skipped, s.recent.Top.Len()))
		}
		j.finish(call)
	})
}

// stack puts layers, the newest first, on top of other rows.
func stack(layers []*rows.Layer, view rows.Reader) rows.Reader {
	for _, layer := range slices.Backward(layers) {
		view = &rows.Overlay{Top: layer, Base: view}
	}
	return view
}

// ReadWait returns how long the oldest light job has run. Those take long only if the disk does.
func (f *Front) ReadWait() time.Duration {
	if running := f.lanes[eval.Light].running; len(running) > 0 {
		return f.now - running[0].started
	}
	return 0
}

// queueing returns how long a small request now waits for a light worker. Unlike a script or a lock, that delays
// requests to all of the node's shards, and fewer requests would shorten it. So gateways count it as congestion.
func (f *Front) queueing() time.Duration {
	lane, workers := &f.lanes[eval.Light], eval.Light.Workers()
	oldest := f.now
	if lane.waiting[0].Len() > 0 {
		oldest = lane.waiting[0].Front().queued
	}
	if len(lane.running) > workers { // those wait in the pool
		oldest = min(oldest, lane.running[workers].started)
	}
	return min(f.now-oldest, WaitFor/2)
}

// AppliedOver returns a fixed view of the applied rows, given one of those on disk.
func (s *Shard) AppliedOver(stored rows.Reader) rows.Reader {
	return &rows.Overlay{Top: s.recent.Top.Clone(), Base: &rows.Overlay{Top: s.frozen.Top, Base: stored}}
}

// storedRows is a job's view of the disk.
type storedRows struct {
	disk.Snapshot
	call *eval.Call
	// cache is only asked what fits it.
	cache *rowCache
	// fetched has the first rows that were got and that fit, with nil values for missing ones.
	fetched []rows.Change
	// loaded counts the bytes that were read, which a light job may have only so many of.
	loaded int
}

func (s *storedRows) giveUp() { s.call.Defer(eval.Large) }

// spent reports whether the job may read no more.
func (s *storedRows) spent() bool {
	if s.loaded > eval.LightBytes && s.call.Lane == eval.Light {
		s.giveUp()
	}
	return s.call.Unfinished
}

func (s *storedRows) Get(key []byte) ([]byte, bool) {
	if s.spent() {
		return nil, false
	}
	value, ok := s.Snapshot.Get(key)
	if ok && value == nil {
		value = []byte{}
	}
	// A row that was too large to load only seems to be missing.
	if s.loaded += len(value); len(s.fetched) < maxFetched && s.cache.fits(value) && !s.call.Unfinished {
		s.fetched = append(s.fetched, rows.Change{Key: slices.Clone(key), Value: value})
	}
	return value, ok
}

func (s *storedRows) Scan(span rows.Span, visit func(key, value []byte) bool) {
	s.ScanAll(span, rows.Live(visit))
}

// ScanAll is for rows.ScanAll.
func (s *storedRows) ScanAll(span rows.Span, visit func(key, value []byte) bool) {
	rows.ScanAll(s.Snapshot, span, func(key, value []byte) bool {
		if s.spent() {
			return false
		}
		s.loaded += len(key) + len(value)
		return visit(key, value)
	})
}
