package txn

import (
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// A batch's keys wait while it draws, so no batch finds out whether the sequencer is there. An empty draw does that,
// and long pipelines are trains until one has been answered. So little depends on that one shard.

// sequencer is what a Coordinator knows of the shard wire.Sequencer. It is safe for concurrent use.
type sequencer struct {
	mu sync.Mutex
	// It has answered a draw lately enough until trustedUntil. No empty one is sent before probeAt.
	trustedUntil, probeAt time.Duration
	// suspendedUntil is set when a shard has refused a mark.
	suspendedUntil time.Duration
	// spent are the numbers of the draws that it may forget.
	spent []uint64
}

// hear takes in how a draw has ended.
func (s *sequencer) hear(r router.Result, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trustedUntil = 0
	if r.Err == nil {
		s.trustedUntil = now + awayFor
	}
}

// suspend keeps batches from taking marks for a while.
func (s *sequencer) suspend(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.suspendedUntil = now + awayFor
}

// spend has the next draw say that no shard will ask for an earlier one.
func (s *sequencer) spend(id wire.TxnID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spent = append(s.spent, id.Number)
}

// sequencerAnswers reports whether a draw has lately been answered in time, and otherwise has one tried.
func (c *Coordinator) sequencerAnswers() bool {
	s, now := &c.sequencer, c.mono()
	s.mu.Lock()
	trusted := now < s.trustedUntil && now >= s.suspendedUntil
	probes := !trusted && now >= max(s.probeAt, s.suspendedUntil)
	if probes {
		s.probeAt = now + remembered
	}
	s.mu.Unlock()
	if probes {
		call := c.drawCall(wire.Step{ID: c.newAttempt().ID.DrawID()})
		call.Done = func(r router.Result) { s.hear(r, c.mono()) }
		c.backend.Submit(call)
	}
	return trusted
}

// drawCall returns a draw, which ends before the shards' patience with the marks that wait for it.
func (c *Coordinator) drawCall(step wire.Step) router.Call {
	s := &c.sequencer
	s.mu.Lock()
	step.Kind = wire.Draw
	step.Keys, s.spent = s.spent, nil
	s.mu.Unlock()
	call := c.settlingCall(wire.Sequencer, &step)
	call.Deadline = c.mono() + c.tempo.alarm()
	return call
}
