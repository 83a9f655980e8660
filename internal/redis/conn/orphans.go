package conn

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// Sidekiq gives a command a few seconds, and then drops the job that it was putting back. A Valkey that stands still runs such a command
// when it wakes, so the job is kept. The gateway does the same for the writes that only add to Sidekiq's queues. They become orphans
// when their client times out. An orphan is tried with its own token until a minute after it came. It never follows a later write of its job:
//
//   - Through this gateway, later commands on its tag wait behind its fence.
//   - Through any other, such a write leaves a trace, and the shard then drops the orphan: see command/latejobs.go.

const (
	// orphanRest is the pause between an orphan's tries, and between its looks at the fences ahead of it.
	orphanRest = 100 * time.Millisecond
	// headStart is how long a push waits once its shard is back. A resend that has waited at another gateway then lands first, and takes its place.
	headStart = mostRest
)

// orphan is such a write. Each goes by itself, so that one whose shard is down holds up no other tag.
type orphan struct {
	shared  *Shared
	stream  *txn.Stream
	request txn.Request
	// body is the write's own, with its token.
	body  []byte
	fence *fence
	// held is its memory.
	held int
	// came is no later than its arrival.
	came time.Duration
	// yields means that it is a push, and the first in line, so that it gives resends a head start. stalled means that it owes one.
	yields, stalled bool
}

// leaveOrphans is for a client that has timed out. If all its unanswered writes only add jobs, they go on without it.
func (p *pipeline) leaveOrphans(came time.Duration) {
	var writes []*op
	for o := range p.ops.Iter() {
		if o.write && !o.recorded && !o.answered() {
			writes = append(writes, o)
		}
	}
	s := p.shared
	mustEnd := func(o *op) bool { return !o.addsJobs || o.token.number == 0 || o.forbidden }
	if p.over || p.now >= came+command.LateJobLife || len(writes) == 0 || slices.ContainsFunc(writes, mustEnd) {
		return
	}
	if s.Backend.Format() < cluster.Format9 { // so writes leave no traces
		return
	}
	for _, o := range writes {
		if o.doubt == nil { // so that a client which still reads gets UNKNOWN
			o.doubt = &doubt{failure: errOrphaned, until: Never}
		}
		next := &orphan{shared: s, stream: s.coordinator.NewStream(), body: bytes.Clone(o.body), fence: &fence{owner: p, ofOrphan: true}, came: came}
		next.yields = command.Numbered(o.command).Group == "list"
		next.request = txn.Request{Proto: o.proto, Tag: o.hash, Write: true, Patience: router.Overdue, Holders: o.holders}
		s.fences.raise(next.fence, []uint64{o.hash})
		s.hold(&next.held, o.bytes())
		s.After(orphanRest, next.try)
	}
}

// try begins a try, once the earlier fences on its tag have been lifted.
func (o *orphan) try() {
	s := o.shared
	switch {
	case s.Mono() >= o.came+command.LateJobLife || s.failsAt.Load() != 0 || o.fence.dropped.Load():
		o.end()
	case s.fences.holdsUp(o.request.Tag, fenceQuery{write: true, upTo: o.fence.number - 1}):
		o.yields = false
		s.After(orphanRest, o.try)
	case o.yields:
		o.awaitShard()
	default:
		o.send()
	}
}

// awaitShard sends a write that does nothing. A push follows if that has met no stall.
func (o *orphan) awaitShard() {
	s := o.shared
	began := s.Mono()
	done := func(result router.Result) {
		switch {
		case result.Err != nil:
			o.stalled = true
			o.tryAgain(result.Err)
		case o.stalled || s.Mono()-began >= stallTime:
			o.stalled = false
			s.After(headStart, o.send)
		default:
			s.After(0, o.send)
		}
	}
	ping := command.Body(command.Words("ping"))
	s.Backend.Submit(router.Call{Tag: o.request.Tag, Write: true, Patience: router.Overdue, Fencing: router.Unfenced, Body: ping, Done: done})
}

func (o *orphan) send() {
	s := o.shared
	o.request.Deadline = min(o.came+command.LateJobLife, s.Mono()+s.WriteHold)
	o.request.Body = command.LateBody(o.body, o.request.Deadline-o.came)
	o.stream.Run([]txn.Request{o.request}, func(results []txn.Result) {
		err := results[0].Err
		if err == nil || !mayPass(err) {
			o.end()
			return
		}
		o.request.Holders = router.HoldersIn(err)
		o.tryAgain(err)
	})
}

// tryAgain is for a try that has failed. A shard that is full or parked still serves some commands, and an orphan must not keep those from it.
func (o *orphan) tryAgain(err error) {
	cause, routed := errors.AsType[*router.Error](err)
	o.shared.After(orphanRest, func() {
		switch {
		case routed && cause.Full:
			o.fence.dropped.Store(true)
		case routed && cause.Parked:
			o.shared.fences.dropOrphansForReader(o.request.Tag)
		}
		o.try()
	})
}

func (o *orphan) end() {
	o.shared.fences.lift(o.fence)
	o.shared.hold(&o.held, 0)
}
