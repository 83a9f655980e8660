package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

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
	// fail is called instead of finish if stored rows could not be read. The result is then wrong.
	fail()
	// cancel is called instead of what is left, if the job's owner ends.
	cancel()
	// size is the bytes of its request.
	size() int
}

type job struct {
	task
	r       *Replica
	owner   *jobs
	lane    eval.Lane
	started time.Duration
}

// lanes is a node's jobs, by the lane that they run in.
type lanes [eval.Lanes]struct {
	running []*job // oldest first
	waiting bySize[*job]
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
func (r *Replica) offload(owner *jobs, t task, lane eval.Lane) {
	j := &job{task: t, r: r, owner: owner, lane: lane}
	if owner.places == nil {
		owner.places = map[*job]uint64{}
	}
	owner.queued++
	owner.places[j] = owner.queued
	r.host.lanes[lane].waiting.push(j, t.size())
}

// end forgets a job, and reports false if it was cancelled before.
func (j *job) end() bool {
	_, current := j.owner.places[j]
	delete(j.owner.places, j)
	return current
}

// cancel ends every job, in the order in which they were queued.
func (s *jobs) cancel() {
	ordered := slices.SortedFunc(maps.Keys(s.places), func(a, b *job) int { return cmp.Compare(s.places[a], s.places[b]) })
	s.places = nil
	for _, j := range ordered {
		j.cancel()
	}
}

// startJobs gives work to every worker that is free.
func (h *Host) startJobs() {
	order := [...]eval.Lane{eval.Light, eval.Large, eval.Long}
	if h.lanes[eval.Large].lastJob > h.lanes[eval.Long].lastJob { // if they must take turns, neither starves
		order[1], order[2] = eval.Long, eval.Large
	}
	for _, i := range order {
		for lane := &h.lanes[i]; lane.waiting.len() > 0 && h.hasWorker(i); {
			if j := lane.waiting.pop(); j.owner.places[j] != 0 {
				lane.lastJob = max(h.lanes[eval.Large].lastJob, h.lanes[eval.Long].lastJob) + 1
				h.startJob(j)
			}
		}
	}
}

// hasWorker reports whether a lane may start a job. A small node has no memory for a large and a long one at once.
func (h *Host) hasWorker(lane eval.Lane) bool {
	if lane > eval.Light && h.Memory.Evaluation < sideBySideBytes {
		return len(h.lanes[eval.Large].running)+len(h.lanes[eval.Long].running) == 0
	}
	return len(h.lanes[lane].running) < lane.Workers()
}

func (h *Host) startJob(j *job) {
	r, call := j.r, &eval.Call{Lane: j.lane}
	over, ok := j.prepare(call)
	if !ok {
		j.end()
		return
	}
	call.Locks = call.Locks.Clone()
	stored, storedIndex := &storedRows{Snapshot: h.Disk.Snapshot(r.span), call: call, cache: &r.cache}, r.stored
	if call.Lane == eval.Light {
		stored.Limit(eval.LightBytes, stored.giveUp)
	}
	view := r.appliedOver(stored)
	for _, layer := range slices.Backward(over) {
		view = &rows.Overlay{Top: layer, Base: view}
	}
	var err error
	lane := &h.lanes[j.lane]
	j.started, lane.running = h.now, append(lane.running, j)
	h.Evaluator.Go(j.lane, func(e eval.Evaluator) {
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
		if err != nil {
			j.fail()
			r.seekRepair()
			return
		}
		if r.stored == storedIndex { // or a checkpoint may have changed the rows since
			r.cache.fill(stored.fetched)
		}
		if call.Skipped > 0 { // Len may have to sort
			h.checkpoints.waste += skippedBytes * int64(min(call.Skipped, r.recent.Top.Len()))
		}
		j.finish(call)
	})
}

// ReadWait returns how long the oldest light job has run. Those take long only if the disk does.
func (h *Host) ReadWait() time.Duration {
	if running := h.lanes[eval.Light].running; len(running) > 0 {
		return h.now - running[0].started
	}
	return 0
}

// appliedOver returns a fixed view of the applied rows, given one of those on disk.
func (r *Replica) appliedOver(stored rows.Reader) rows.Reader {
	return &rows.Overlay{Top: r.recent.Top.Clone(), Base: &rows.Overlay{Top: r.frozen.Top, Base: stored}}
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
