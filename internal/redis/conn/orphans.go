package conn

import (
	"bytes"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// Sidekiq gives a command a few seconds, and then drops the job that it was putting back. A Valkey that stands still runs such a command
// when it wakes, so the job is kept. The gateway does the same for the writes that only add to Sidekiq's queues, which overwrite nothing
// if they are late. They become orphans when their client times out. An orphan is tried with its own token until a minute after it came,
// and behind a fence, so that it still comes before every later command on its tags through this gateway.

// orphanRest is the pause between an orphan's tries, and between its looks at the fences ahead of it.
const orphanRest = 100 * time.Millisecond

// addsJobs reports whether a command only adds to one of Sidekiq's queues.
func addsJobs(spec *command.Spec, args command.Args) bool {
	switch spec.Name {
	case "lpush", "rpush":
		return bytes.HasPrefix(args[1], []byte("queue:"))
	case "sadd":
		return string(args[1]) == "queues"
	case "zadd":
		return string(args[1]) == "retry" || string(args[1]) == "schedule"
	}
	return false
}

// orphans are one connection's, in their order.
type orphans struct {
	shared *Shared
	stream *txn.Stream
	fence  *fence
	left   []orphan
	// held is their memory, and until is when they are given up.
	held  int
	until time.Duration
}

type orphan struct {
	request txn.Request
	tags    []uint64
	// ahead asks for the fences that it must wait for.
	ahead fenceQuery
}

// leaveOrphans is for a client that has timed out. If all its unanswered writes only add jobs, they go on without it until some time.
func (p *pipeline) leaveOrphans(until time.Duration) {
	var writes []*op
	for o := range p.ops.Iter() {
		if o.write && !o.recorded && !o.answered() {
			writes = append(writes, o)
		}
	}
	mustEnd := func(o *op) bool { return !o.addsJobs || o.token.number == 0 || o.forbidden }
	if p.over || p.now >= until || len(writes) == 0 || slices.ContainsFunc(writes, mustEnd) {
		return
	}
	s := p.shared
	all := &orphans{shared: s, stream: s.coordinator.NewStream(), fence: &fence{owner: p}, until: until}
	size := 0
	for _, o := range writes {
		if o.doubt == nil { // so that a client which still reads gets UNKNOWN
			o.doubt = &doubt{failure: errOrphaned, until: Never}
		}
		next := orphan{tags: append([]uint64{o.hash}, o.others...), ahead: fenceQuery{p, true, o.lastFence}}
		next.request = txn.Request{Proto: o.proto, Body: bytes.Clone(o.body), Write: true, Patience: router.Overdue, Holders: o.holders}
		if !o.spans() {
			next.request.Tag = o.hash
		}
		all.left = append(all.left, next)
		s.fences.raise(all.fence, next.tags)
		size += o.bytes()
	}
	s.hold(&all.held, size)
	s.After(orphanRest, all.try)
}

// try sends the first of them, or ends them all.
func (all *orphans) try() {
	s := all.shared
	if len(all.left) == 0 || s.Mono() >= all.until || s.failsAt.Load() != 0 {
		s.fences.lift(all.fence)
		s.hold(&all.held, 0)
		return
	}
	first := &all.left[0]
	if slices.ContainsFunc(first.tags, func(tag uint64) bool { return s.fences.holdsUp(tag, first.ahead) }) {
		s.After(orphanRest, all.try)
		return
	}
	first.request.Deadline = min(all.until, s.Mono()+s.WriteHold)
	all.stream.Run([]txn.Request{first.request}, func(results []txn.Result) {
		err, rest := results[0].Err, time.Duration(0)
		switch {
		case err == nil:
			all.left = all.left[1:]
		case mayPass(err):
			first.request.Holders, rest = router.HoldersIn(err), orphanRest
		default:
			all.left = nil
		}
		s.After(rest, all.try)
	})
}
