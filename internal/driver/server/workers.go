package server

import (
	"sync"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/driver/threads"
)

// workers implements eval.Pool with goroutines, which keep the stacks that they have grown.
type workers struct {
	eval.Evaluator
	spare sync.Pool
	// Each lane has its queue and its workers.
	queues  [eval.Lanes]chan func()
	running sync.WaitGroup
	post    func(func())
}

func startWorkers(newEvaluator func() eval.Evaluator, post func(func())) *workers {
	w := &workers{Evaluator: newEvaluator(), post: post}
	w.spare.New = func() any { return newEvaluator() }
	for lane := range eval.Lanes {
		w.queues[lane] = make(chan func(), eval.MaxLightJobs)
		for range lane.Workers() {
			w.running.Go(func() {
				for work := range w.queues[lane] {
					if lane > eval.Light {
						threads.Beside(work)
					} else {
						work()
					}
				}
			})
		}
	}
	return w
}

// Go implements eval.Pool.
func (w *workers) Go(lane eval.Lane, work func(eval.Evaluator), done func()) {
	w.queues[lane] <- func() {
		e := w.spare.Get().(eval.Evaluator)
		work(e)
		w.spare.Put(e)
		w.post(done)
	}
}

// close waits for the work under way, which may be reading the store.
func (w *workers) close() {
	for _, queue := range w.queues {
		close(queue)
	}
	w.running.Wait()
}
