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
// and behind a fence, so that it still comes before every later command on its tag through this gateway.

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

// orphan is such a write. Each goes by itself, so that one whose shard is down holds up no other tag.
type orphan struct {
	shared  *Shared
	stream  *txn.Stream
	request txn.Request
	fence   *fence
	// held is its memory, and until is when it is given up.
	held  int
	until time.Duration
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
	for _, o := range writes {
		if o.doubt == nil { // so that a client which still reads gets UNKNOWN
			o.doubt = &doubt{failure: errOrphaned, until: Never}
		}
		next := &orphan{shared: s, stream: s.coordinator.NewStream(), fence: &fence{owner: p}, until: until}
		next.request = txn.Request{Proto: o.proto, Body: bytes.Clone(o.body), Tag: o.hash, Write: true, Patience: router.Overdue, Holders: o.holders}
		s.fences.raise(next.fence, []uint64{o.hash})
		s.hold(&next.held, o.bytes())
		s.After(orphanRest, next.try)
	}
}

// try sends it, once the earlier fences on its tag have been lifted.
func (o *orphan) try() {
	s := o.shared
	switch {
	case s.Mono() >= o.until || s.failsAt.Load() != 0:
		o.end()
		return
	case s.fences.holdsUp(o.request.Tag, fenceQuery{write: true, upTo: o.fence.number - 1}):
		s.After(orphanRest, o.try)
		return
	}
	o.request.Deadline = min(o.until, s.Mono()+s.WriteHold)
	o.stream.Run([]txn.Request{o.request}, func(results []txn.Result) {
		err := results[0].Err
		if err == nil || !mayPass(err) {
			o.end()
			return
		}
		o.request.Holders = router.HoldersIn(err)
		s.After(orphanRest, o.try)
	})
}

func (o *orphan) end() {
	o.shared.fences.lift(o.fence)
	o.shared.hold(&o.held, 0)
}
