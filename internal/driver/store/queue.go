package store

import (
	"sync"
	"time"
)

// queue hands work to one goroutine without ever waiting for it.
type queue[T any] struct {
	mu      sync.Mutex
	waiting []T
	wake    chan struct{}
}

func (q *queue[T]) push(item T) {
	q.mu.Lock()
	q.waiting = append(q.waiting, item)
	q.mu.Unlock()
	signal(q.wake)
}

// pushWithin lets an item wait for company. Any later push takes it along.
func (q *queue[T]) pushWithin(item T, delay time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting = append(q.waiting, item); len(q.waiting) == 1 {
		time.AfterFunc(delay, func() { signal(q.wake) })
	}
}

func (q *queue[T]) takeAll() []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.waiting
	q.waiting = nil
	return items
}

// tidy does the chores, which may wait for the disk and so are kept off the node's thread.
func (s *Store) tidy() {
	for s.wait(s.chores.wake) {
		s.doChores()
		s.measureFree()
	}
}

func (s *Store) doChores() {
	for _, chore := range s.chores.takeAll() {
		chore()
	}
}
