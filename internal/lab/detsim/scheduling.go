package detsim

import (
	"time"

	"github.com/spotkv/spotkv/internal/core/scheduler"
)

// turns drives one node's scheduler, as package snapshot does.
type turns struct {
	w         *world
	scheduler *scheduler.Scheduler
	// waiting has what each job does once it is granted its chunk.
	waiting map[*scheduler.Job]func()
	// wake is when Grant is next due, or zero.
	wake time.Duration
}

func newTurns(w *world, linkRate int64) *turns {
	return &turns{w: w, scheduler: scheduler.New(linkRate), waiting: map[*scheduler.Job]func(){}}
}

func (t *turns) steer(signals scheduler.Signals) {
	t.scheduler.Steer(t.w.now, signals)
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
			t.moveChunks()
		})
	})
}
