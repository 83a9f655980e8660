package conn

import (
	"bytes"
	"errors"
	"slices"
	"sync"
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
	// orphanRest is the pause after a try has failed, and between looks at other connections' fences.
	orphanRest = 100 * time.Millisecond
	// headStart is how long pushes wait once their shard is back. A resend that has waited at another gateway then lands first, and takes its orphan's place.
	headStart = mostRest
)

// orphans are those that one client has left on one tag, in order.
type orphans struct {
	writes []txn.Request
	fence  *fence
	// held is their memory.
	held int
	// came is no later than their arrival.
	came time.Duration
}

// orphanLines has a line for each tag with orphans, so that one whose shard is down holds up no other. It is safe for concurrent use.
type orphanLines struct {
	mu    sync.Mutex
	byTag map[uint64]*orphanLine
}

// orphanLine sends a tag's orphans in batches, in the order of their fences. It has one step under way at a time.
type orphanLine struct {
	shared *Shared
	tag    uint64
	// waiting is guarded by the lock of the orphanLines.
	waiting []*orphans
	stream  *txn.Stream
	holders *router.Holders
	// pushes means that its orphans would queue a job again. Then served means that its shard has served its last step, and stalled that it owes a head start.
	pushes, served, stalled bool
	// singly means that the next write is too large to share a call.
	singly bool
}

// leaveOrphans is for a client that has timed out. If all its unanswered writes only add jobs, they go on without it.
func (p *pipeline) leaveOrphans(came time.Duration) {
	var writes []*op
	for o := range p.ops.Iter() {
		if o.write && !o.recorded && !o.answered() {
			writes = append(writes, o)
		}
	}
	mustEnd := func(o *op) bool { return !o.addsJobs || o.token.number == 0 || o.forbidden }
	if p.over || p.now >= came+command.LateJobLife || len(writes) == 0 || slices.ContainsFunc(writes, mustEnd) {
		return
	}
	if p.shared.Backend.Format() < cluster.Format9 { // so writes leave no traces
		return
	}
	byTag := map[uint64]*orphans{}
	var firsts []*op
	for _, o := range writes {
		if o.doubt == nil { // so that a client which still reads gets UNKNOWN
			o.doubt = &doubt{failure: errOrphaned, until: Never}
		}
		left := byTag[o.hash]
		if left == nil {
			left = &orphans{fence: &fence{owner: p, ofOrphans: true}, came: came}
			byTag[o.hash], firsts = left, append(firsts, o)
		}
		request := txn.Request{Proto: o.proto, Body: bytes.Clone(o.body), Tag: o.hash, Write: true, Patience: router.Overdue, Holders: o.holders}
		left.writes = append(left.writes, request)
		p.shared.hold(&left.held, left.held+o.bytes())
	}
	for _, first := range firsts {
		p.shared.adopt(byTag[first.hash], first)
	}
}

// adopt puts some orphans in their line, which it may begin.
func (s *Shared) adopt(left *orphans, first *op) {
	lines := &s.orphans
	lines.mu.Lock()
	defer lines.mu.Unlock()
	s.fences.raise(left.fence, []uint64{first.hash})
	l := lines.byTag[first.hash]
	if l == nil {
		l = &orphanLine{shared: s, tag: first.hash, stream: s.coordinator.NewStream(), pushes: command.Numbered(first.command).Group == "list"}
		lines.byTag[l.tag] = l
		s.After(orphanRest, l.step)
	}
	l.waiting = append(l.waiting, left)
}

// step begins the line's next try, unless the line has ended.
func (l *orphanLine) step() {
	s := l.shared
	now, stopping := s.Mono(), s.failsAt.Load() != 0
	waiting := l.remove(func(o *orphans) bool { return stopping || len(o.writes) == 0 || now >= o.came+command.LateJobLife })
	if len(waiting) == 0 {
		return
	}
	othersFence := s.fences.firstOfClients(l.tag)
	waiting = slices.DeleteFunc(waiting, func(o *orphans) bool { return o.fence.number > othersFence })
	switch {
	case len(waiting) == 0:
		s.After(orphanRest, l.step)
	case l.pushes && !l.served:
		l.awaitShard()
	default:
		l.send(waiting)
	}
}

// remove ends some orphans, and returns the others. If there are none, the line has ended.
func (l *orphanLine) remove(ends func(*orphans) bool) []*orphans {
	s := l.shared
	s.orphans.mu.Lock()
	defer s.orphans.mu.Unlock()
	l.waiting = slices.DeleteFunc(l.waiting, func(o *orphans) bool {
		if !ends(o) {
			return false
		}
		s.fences.lift(o.fence)
		s.hold(&o.held, 0)
		return true
	})
	if len(l.waiting) == 0 {
		delete(s.orphans.byTag, l.tag)
	}
	return slices.Clone(l.waiting)
}

// awaitShard sends a write that does nothing. The pushes follow at once if that has met no stall.
func (l *orphanLine) awaitShard() {
	s := l.shared
	began := s.Mono()
	done := func(result router.Result) {
		if result.Err != nil {
			l.tryAgain(result.Err)
			return
		}
		var rest time.Duration
		if l.stalled || s.Mono()-began >= stallTime {
			rest = headStart
		}
		l.served, l.stalled = true, false
		s.After(rest, l.step)
	}
	ping := command.Body(command.Words("ping"))
	s.Backend.Submit(router.Call{Tag: l.tag, Write: true, Patience: router.Overdue, Fencing: router.Unfenced, Body: ping, Done: done})
}

// send makes one call for the first of some orphans.
func (l *orphanLine) send(waiting []*orphans) {
	s := l.shared
	batch, owners := l.pick(waiting)
	deadline := s.Mono() + s.WriteHold
	for _, o := range owners {
		deadline = min(deadline, o.came+command.LateJobLife)
	}
	for i := range batch {
		batch[i].Deadline = deadline
		batch[i].Body = command.LateBody(batch[i].Body, deadline-owners[i].came)
	}
	batch[0].Holders = batch[0].Holders.With(l.holders)
	l.stream.Run(batch, func(results []txn.Result) {
		l.singly, l.holders = len(results) == 0, nil
		if len(results) > 0 && results[0].Err != nil && mayPass(results[0].Err) {
			l.holders = router.HoldersIn(results[0].Err)
			l.tryAgain(results[0].Err)
			return
		}
		for _, o := range owners[:len(results)] {
			o.writes = o.writes[1:]
		}
		s.After(0, l.step)
	})
}

// pick returns the writes that can share a call, and whose each is.
func (l *orphanLine) pick(waiting []*orphans) (batch []txn.Request, owners []*orphans) {
	size := 0
	for _, o := range waiting {
		for _, write := range o.writes {
			size += len(write.Body)
			if len(batch) > 0 && (l.singly || len(batch) == tagOps || size > tagBytes || write.Proto != batch[0].Proto) {
				return batch, owners
			}
			batch, owners = append(batch, write), append(owners, o)
		}
	}
	return batch, owners
}

// tryAgain is for a call that has failed. A shard that is full or parked still serves some commands, and orphans must not keep those from it.
func (l *orphanLine) tryAgain(err error) {
	s := l.shared
	cause, routed := errors.AsType[*router.Error](err)
	l.served = l.served && routed && cause.Blame == router.OnLoad
	l.stalled = !l.served
	s.After(orphanRest, func() {
		givesUp := routed && (cause.Full || (cause.Parked && s.fences.holdsReader(l.tag)))
		if len(l.remove(func(*orphans) bool { return givesUp })) > 0 {
			l.step()
		}
	})
}
