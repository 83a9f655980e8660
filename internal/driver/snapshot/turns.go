package snapshot

import (
	"context"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/scheduler"
)

// This file drives the node's scheduler: goroutines wait here for their turns.

// schedule calls the scheduler, and then lets go whatever it grants.
func (s *Service) schedule(call func(now time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	s.scheduler.CountRequests(now, s.options.Received(), s.options.Sent())
	call(now)
	wake := s.scheduler.Grant(now, func(j *scheduler.Job) {
		close(s.turns[j])
		delete(s.turns, j)
	})
	if wake == scheduler.Never {
		s.timer.Stop()
	} else {
		s.timer.Reset(wake - now)
	}
}

// takeTurn waits until a job may have some bytes, or the waiter gives up.
func (s *Service) takeTurn(j *scheduler.Job, bytes int, w waiter) error {
	turn := make(chan struct{})
	s.schedule(func(now time.Duration) {
		s.turns[j] = turn
		s.scheduler.Ask(now, j, bytes)
	})
	err := w.await(turn)
	if err != nil {
		s.schedule(func(time.Duration) {
			s.scheduler.Withdraw(j)
			delete(s.turns, j)
		})
	}
	return err
}

// Steer is for node.Env.
func (s *Service) Steer(pace float64) {
	s.schedule(func(now time.Duration) { s.scheduler.SetPace(now, pace) })
}

// TimeRequests is for node.Env.
func (s *Service) TimeRequests(waits []time.Duration) {
	s.schedule(func(now time.Duration) { s.scheduler.TimeRequests(now, waits) })
}

// Spare returns the rate that snapshots without a deadline may send at.
func (s *Service) Spare() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.scheduler.Spare()
}

// PaceCompaction waits until a merge of some urgency may write some bytes, or the context ends.
func (s *Service) PaceCompaction(ctx context.Context, bytes int, urgency float64) {
	_ = s.takeTurn(scheduler.Compaction(urgency), bytes, waiter{ctx: ctx})
}

// PaceScrub blocks until the scrub may read some more bytes, or the context ends.
func (s *Service) PaceScrub(ctx context.Context, bytes int) {
	_ = s.takeTurn(scheduler.Scrub(), bytes, waiter{ctx: ctx})
}

// PaceBackup blocks until the link can be spared for some bytes of a backup or a restore.
func (s *Service) PaceBackup(ctx context.Context, bytes int) error {
	return s.takeTurn(&scheduler.Job{Work: scheduler.Send, Class: wire.Backup}, bytes, waiter{ctx: ctx})
}

// Waited returns how long snapshots have waited for each resource.
func (s *Service) Waited() [scheduler.Resources]time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.scheduler.Waited()
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
