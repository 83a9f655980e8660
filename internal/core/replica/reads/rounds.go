// Package reads keeps what a replica needs to show that a read is current: rounds of
// ReadIndex for a leader's reads, and a summary of the log for quorum reads.
// docs/replication.md has the rules, and why they hold.
package reads

import "github.com/spotkv/spotkv/internal/base/fifo"

// Rounds is a leader's queue of reads. Each waits for a quorum to confirm the term in a
// round that began after it arrived. Rounds are numbered from 1, and never reused in a term.
type Rounds[R any] struct {
	latest  uint64
	waiting []waiting[R]
}

type waiting[R any] struct {
	read  R
	round uint64
}

// Add queues a read for the next round.
func (q *Rounds[R]) Add(read R) { q.waiting = append(q.waiting, waiting[R]{read, q.latest + 1}) }

// Len counts the reads that wait.
func (q *Rounds[R]) Len() int { return len(q.waiting) }

// Latest returns the last round that was begun.
func (q *Rounds[R]) Latest() uint64 { return q.latest }

// Due reports whether a read waits for a round that has not begun.
func (q *Rounds[R]) Due() bool {
	return len(q.waiting) > 0 && q.waiting[len(q.waiting)-1].round > q.latest
}

// Begin starts a round. One must be Due.
func (q *Rounds[R]) Begin() { q.latest++ }

// Oldest returns the read that has waited longest. There must be one.
func (q *Rounds[R]) Oldest() *R { return &q.waiting[0].read }

// Pop removes the oldest read.
func (q *Rounds[R]) Pop() R {
	read := q.waiting[0].read
	q.waiting = fifo.Drop(q.waiting, 1)
	return read
}

// Release hands over the reads whose rounds are confirmed, oldest first.
func (q *Rounds[R]) Release(confirmed func(round uint64) bool, serve func(R)) {
	for known := uint64(0); len(q.waiting) > 0; {
		round := q.waiting[0].round
		if round != known && (round > q.latest || !confirmed(round)) {
			return
		}
		known = round
		serve(q.Pop())
	}
}
