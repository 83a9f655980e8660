package server

import (
	"sync"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/driver/threads"
)

// workers implements eval.Pool with goroutines, which keep the stacks that they have grown.
type workers struct {
	eval.Evaluator
	spare   sync.Pool
	queue   chan func()
	running sync.WaitGroup
	post    func(func())
}

func startWorkers(newEvaluator func() eval.Evaluator, post func(func())) *workers {
	w := &workers{Evaluator: newEvaluator(), queue: make(chan func(), eval.MaxWorkers), post: post}
	w.spare.New = func() any { return newEvaluator() }
	for range eval.MaxWorkers {
		w.running.Go(func() {
			for work := range w.queue {
				work()
			}
		})
	}
	return w
}

// Go implements eval.Pool.
func (w *workers) Go(lane eval.Lane, work func(eval.Evaluator), done func()) {
	if lane > eval.Light {
		threads.Need()
	}
	w.queue <- func() {
		e := w.spare.Get().(eval.Evaluator)
		work(e)
		w.spare.Put(e)
		w.post(done)
	}
}

// close waits for the work under way, which may be reading the store.
func (w *workers) close() {
	close(w.queue)
	w.running.Wait()
}
