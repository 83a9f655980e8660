package detsim

import (
	"time"

	"github.com/spotkv/spotkv/internal/core/scheduler"
)

const (
	snapshotBesideMerge = "state: a snapshot moves beside compaction"
	// A merge takes mergeTime to write a chunk. It may wait longestMergeWait for the next.
	mergeTime        = 10 * time.Millisecond
	longestMergeWait = time.Second
)

// turns drives one node's scheduler, as package snapshot does.
type turns struct {
	w         *world
	scheduler *scheduler.Scheduler
	// waiting has what each job does once it is granted its chunk.
	waiting map[*scheduler.Job]func()
	// wake is when Grant is next due, or zero.
	wake time.Duration
	// mergeUntil is when its compaction runs out of work. Merging means that it has not stopped yet.
	mergeUntil time.Duration
	merging    bool
}

func newTurns(w *world, linkRate int64) *turns {
	return &turns{w: w, scheduler: scheduler.New(linkRate), waiting: map[*scheduler.Job]func(){}}
}

func (t *turns) steer(pace float64) {
	t.scheduler.SetPace(t.w.now, pace)
	t.grant()
}

func (t *turns) timeRequests(waits []time.Duration) {
	t.scheduler.TimeRequests(t.w.now, waits)
	t.grant()
}

func (t *turns) ask(j *scheduler.Job, bytes int, then func()) {
	t.waiting[j] = then
	t.scheduler.Ask(t.w.now, j, bytes)
	t.grant()
}

func (t *turns) withdraw(j *scheduler.Job) {
	t.scheduler.Withdraw(j)
	delete(t.waiting, j)
}

func (t *turns) grant() {
	wake := t.scheduler.Grant(t.w.now, func(j *scheduler.Job) {
		t.w.after(0, t.waiting[j])
		delete(t.waiting, j)
	})
	if wake != scheduler.Never && (t.wake <= t.w.now || wake < t.wake) {
		t.wake = wake
		t.w.after(wake-t.w.now, t.grant)
	}
}

// compact gives the node merges for some time, at any urgency.
func (t *turns) compact(lasting time.Duration) {
	t.mergeUntil = max(t.mergeUntil, t.w.now+lasting)
	if !t.merging {
		t.merge(float64(t.w.rand.IntN(scheduler.FullUrgency + 1)))
	}
}

func (t *turns) merge(urgency float64) {
	w, asked := t.w, t.w.now
	t.merging = w.now < t.mergeUntil
	if !t.merging {
		return
	}
	t.ask(scheduler.Compaction(urgency), scheduler.MaxChunkBytes, func() {
		if w.now-asked > longestMergeWait {
			fail("compaction starves", "a chunk of urgency %v waited %v", urgency, w.now-asked)
		}
		w.after(mergeTime, func() { t.merge(urgency) })
	})
}

// moveChunks takes a transfer's bytes through both ends' schedulers.
func (t *transfer) moveChunks() {
	if t.done == nil || t.unsent <= 0 {
		return
	}
	w, bytes := t.p.w, min(t.scheduler.Chunk(t.receiving), t.unsent)
	t.ask(t.receiving, bytes, func() {
		if t.done == nil {
			return
		}
		t.sender.ask(t.sending, bytes, func() {
			trip := 2 * w.setup.networkDelay
			t.scheduler.Arrived(w.now, t.receiving, trip, trip)
			t.unsent -= bytes
			if t.merging || t.sender.merging {
				w.reached[snapshotBesideMerge]++
			}
			t.moveChunks()
		})
	})
}
