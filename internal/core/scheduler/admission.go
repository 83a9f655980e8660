package scheduler

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// A snapshot had better come from another node if maxQueued that would go before it
	// are waiting here, or if those that would go before it need maxBacklog of the link.
	maxQueued  = 3
	maxBacklog = 4 * time.Second
	// A routine one may wait behind more, since it has no other source to go to, as a rule.
	maxRoutineQueued = 8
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
		backlog += float64(other.Size)
		if slices.Contains(s.waiting, other) {
			queued++
		}
	}
	limit := maxQueued
	if j.Class == wire.RoutineMove {
		limit = maxRoutineQueued
	}
	if queued >= limit || budget.TimeFor(backlog, s.out.Rate) >= maxBacklog || len(s.sending) >= MaxSending {
		return false
	}
	s.sending = append(s.sending, j)
	return true
}

// Dismiss ends a snapshot that was admitted.
func (s *Scheduler) Dismiss(j *Job) {
	s.sending = slices.DeleteFunc(s.sending, func(other *Job) bool { return other == j })
}
