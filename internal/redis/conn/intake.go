package conn

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// A pipeline across tags costs its gateway much before any call of it reaches a window, and waits for its keys where no
// window sees it. Thousands of them would keep the gateway busy with refusals that come seconds late. So once they
// come faster than they are served, new ones are refused before any work is done on them. See journal/overload.md.

const (
	// A gateway always takes fewPipelines at once, so no bulk load is refused here.
	fewPipelines = 256
	// An overload begins when more are under way than it serves in burstBacklog, and the router refuses some or their number has grown in two intervals in a row.
	// Callers that wait for their replies make no such growth. It then takes only what it serves in overloadBacklog.
	burstBacklog, overloadBacklog = 800 * time.Millisecond, 400 * time.Millisecond
	intakeInterval                = 100 * time.Millisecond
	// The rate is of about the last intakeMemory, and an overload ends when none has been refused for as long.
	intakeMemory = time.Second
)

// intake decides whether a gateway takes another pipeline. One is under way from when it comes to an idle
// connection until that is idle again. It is safe for concurrent use.
type intake struct {
	underWay, ended atomic.Int64
	// most is how many may be under way, or zero outside an overload. refusedAt is when one was last refused.
	most, refusedAt atomic.Int64
	// nextReview is when the fields below are next brought up to date.
	nextReview atomic.Int64

	mu sync.Mutex
	// The counts were these when it was reviewed.
	reviewed                    time.Duration
	underWayBefore, endedBefore int64
	waitsBefore                 uint64
	// rate is the pipelines that end in a second, and growths the intervals in a row that have been part of an overload's start.
	rate    float64
	growths int
}

// takes reports whether a pipeline may begin. If so, end must follow. Waits is Options.Waits.
func (in *intake) takes(now time.Duration, waits func() uint64) bool {
	next := in.nextReview.Load()
	if int64(now) >= next && in.nextReview.CompareAndSwap(next, int64(now+intakeInterval)) {
		in.review(now, waits())
	}
	if most := in.most.Load(); most != 0 && in.underWay.Load() >= most {
		in.refusedAt.Store(int64(now))
		return false
	}
	in.underWay.Add(1)
	return true
}

func (in *intake) end() {
	in.underWay.Add(-1)
	in.ended.Add(1)
}

// endRefused is end for one that the router has refused. That is no service, and it shows an overload.
func (in *intake) endRefused(now time.Duration) {
	in.underWay.Add(-1)
	in.refusedAt.Store(int64(now))
}

func (in *intake) review(now time.Duration, waits uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	underWay, ended, passed := in.underWay.Load(), in.ended.Load(), (now - in.reviewed).Seconds()
	present := float64(ended-in.endedBefore) / passed
	in.rate += (present - in.rate) * min(passed/intakeMemory.Seconds(), 1)
	// A hiccup must pass for no overload, nor must an outage, in which no call waits for a window.
	served := max(present, in.rate)
	in.growths++
	if in.underWayBefore <= fewPipelines || underWay <= in.underWayBefore || waits == in.waitsBefore {
		in.growths = 0
	}
	in.reviewed, in.underWayBefore, in.endedBefore, in.waitsBefore = now, underWay, ended, waits

	refusing := now-time.Duration(in.refusedAt.Load()) < intakeMemory
	goesOn := in.most.Load() != 0 && refusing
	begins := (in.growths >= 2 || refusing) && float64(underWay) > served*burstBacklog.Seconds()
	most := int64(0)
	if goesOn || begins {
		most = max(int64(served*overloadBacklog.Seconds()), fewPipelines)
	}
	in.most.Store(most)
}

// turnsAway reports whether a batch that has just been made is refused for overload. If so, it finishes by itself.
func (p *pipeline) turnsAway(b *batch) bool {
	s := p.shared
	if s.Waits == nil || b.oneTag || b.patient || len(b.ops) == 1 || !b.ops[0].lone || p.takenIn {
		return false
	}
	p.takenIn = s.intake.takes(p.now, s.Waits)
	if p.takenIn {
		return false
	}
	results := make([]txn.Result, len(b.ops))
	for i := range results {
		results[i].Err = router.ErrOverloaded
	}
	p.host.Post(func() { p.finish(b, results) })
	return true
}

// noteOverload is for a batch that has been refused for overload.
func (p *pipeline) noteOverload() {
	if p.takenIn {
		p.takenIn = false
		p.shared.intake.endRefused(p.now)
	}
}

// leaveIntake is for whenever commands have been answered.
func (p *pipeline) leaveIntake() {
	if p.takenIn && p.ops.Len() == 0 {
		p.takenIn = false
		p.shared.intake.end()
	}
}
