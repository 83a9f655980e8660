package scheduler

import (
	"slices"
	"time"
)

const (
	// A snapshot had better come from another node if maxQueued that would go before it
	// are waiting here, or if those that would go before it need maxBacklog of the link.
	maxQueued  = 3
	maxBacklog = 4 * time.Second
	// MaxSending bounds a sender's memory and its open snapshots.
	MaxSending = 24
)

// Admit reports whether a node should send a snapshot. If so, the caller must Dismiss it in the end.
func (s *Scheduler) Admit(j *Job) bool {
	queued, backlog := 0, 0.0
	for _, other := range s.sending {
		if other.rank(j) > 0 {
			continue
		}
		if backlog += float64(other.Size); slices.Contains(s.waiting, other) {
			queued++
		}
	}
	if queued >= maxQueued || timeFor(backlog, s.out.rate) >= maxBacklog || len(s.sending) >= MaxSending {
		return false
	}
	s.sending = append(s.sending, j)
	return true
}

// Dismiss ends a snapshot that was admitted.
func (s *Scheduler) Dismiss(j *Job) {
	s.sending = slices.DeleteFunc(s.sending, func(other *Job) bool { return other == j })
}
