package main

import (
	"bytes"
	"io"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/fifo"
)

const (
	// logQueueBytes holds several thousand lines, which is more than a wave makes.
	logQueueBytes = 1 << 20
	// lastWordsLimit is how long a process that ends waits for its log to be read.
	lastWordsLimit = time.Second
)

// logQueue stands between a service and the reader of its log, so that nothing waits for that
// reader. Lines that find the queue full, or cannot be written, are dropped and counted.
type logQueue struct {
	out io.Writer
	// caughtUp is told how many lines were dropped, once the reader has taken all the others.
	caughtUp func(dropped uint64)

	mu sync.Mutex
	// lines starts with the one being written, and size is their bytes.
	lines         [][]byte
	size          int
	dropped, told uint64
	// drained is closed when the queue next becomes empty.
	drained chan struct{}
}

// Write takes one line, and never blocks or fails.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size+len(line) > logQueueBytes {
		q.dropped++
		return len(line), nil
	}
	if q.lines, q.size = append(q.lines, bytes.Clone(line)), q.size+len(line); len(q.lines) == 1 {
		q.drained = make(chan struct{})
		go q.drain(q.lines[0])
	}
	return len(line), nil
}

func (q *logQueue) drain(line []byte) {
	for line != nil {
		_, err := q.out.Write(line)
		var untold uint64
		if line, untold = q.next(err == nil); untold > 0 {
			q.caughtUp(untold)
		}
	}
}

// next removes the first line and returns the one after. If there is none, and the
// reader is there, it returns how many dropped lines are still to be told of.
func (q *logQueue) next(written bool) (line []byte, untold uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !written {
		q.dropped++
	}
	q.size -= len(q.lines[0])
	if q.lines = fifo.Drop(q.lines, 1); len(q.lines) > 0 {
		return q.lines[0], 0
	}
	close(q.drained)
	if written {
		untold, q.told = q.dropped-q.told, q.dropped
	}
	return nil, untold
}

func (q *logQueue) droppedLines() float64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return float64(q.dropped)
}

// flush waits until every line is written, or for a limit.
func (q *logQueue) flush(limit time.Duration) {
	q.mu.Lock()
	drained, empty := q.drained, len(q.lines) == 0
	q.mu.Unlock()
	if !empty {
		select {
		case <-drained:
		case <-time.After(limit):
		}
	}
}
