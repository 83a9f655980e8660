// Package txn runs commands on keys of any shards atomically, and a connection's commands in order.
// It is the gateway's side of the protocol in docs/replication.md, on top of a router's calls.
//
// It does no I/O, starts no goroutine and sets no timer: it moves on only when a call ends.
//
//	stream.go   which of a connection's requests run together, and what follows a failure
//	convoy.go   batches of several connections that want the same keys
//	plan.go     how their commands are shared among shards, and their replies put together
//	job.go      one batch, over as many attempts as it takes
//	gate.go     the lines in which jobs wait for a cell, a contended key or memory
//	places.go   which of those a job needs, and when
//	attempt.go  one attempt's rounds
//	compute.go  the rounds of an attempt whose commands need keys of several shards
//	image.go    the rows that those have gathered
//	stage.go    how their result takes effect
package txn

import (
	"cmp"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// errNotUnderstood is for a shard that answers a step with an outcome that is not known here.
var errNotUnderstood = notApplied("the gateway and a node do not understand each other")

// Backend carries calls to the shards. It never calls a Done or a Slow from within these methods.
type Backend interface {
	Map() cluster.Map
	Format() cluster.Format
	Submit(calls ...router.Call)
	GiveUp(*router.Ticket)
}

// Options configures a Coordinator.
type Options struct {
	// Session must be random and new for each Coordinator.
	Session uint64
	Now     func() cluster.Now
	// Hold and WriteHold are the router's. No attempt at a request begins, and none is decided, after so long.
	Hold, WriteHold time.Duration
	// ImageBytes bounds the rows that computed requests have fetched, all together. Each is held about three times. Zero means 128 MiB.
	ImageBytes int
}

// Request is one command, or one MULTI and its EXEC.
type Request struct {
	Proto resp.Proto
	// DB is the database at its start.
	DB command.DB
	// Commands have passed command.Find and are OnShard. Without Exec there is exactly one.
	Commands []command.Args
	// Exec has it reply as EXEC does.
	Exec bool
	// Watches are tokens from command.Watch, joined.
	Watches []byte
	// Strayed means that its script is known to use tags that it has not declared: see command.Strayed.
	Strayed bool
	// Waited is how long it had been queued when Run was called.
	Waited time.Duration
	// Within, unless zero, is what it has left of its hold.
	Within time.Duration
}

// Result is how a request ended.
type Result struct {
	// Reply may share a buffer with others: copy it to keep it for long.
	Reply []byte
	// Err is a *router.Error. A request that only reads never gets router.ErrUnknown.
	Err error
}

// Counts says how work across shards has gone.
type Counts struct {
	// Committed transactions took locks, and Read ones did without.
	Committed, Read uint64
	// Conflicts are the attempts that gave way to an older request, or whose reads had changed.
	// Aborted are those that the shards stopped waiting for.
	Conflicts, Aborted uint64
	// Convoys are the transactions that carried crowded batches together, and Convoyed are those batches.
	Convoys, Convoyed uint64
	// Refused are the requests and batches that waited too long for their turn.
	Refused uint64
}

// remembered is how long a shard is taken to be refusing calls after it has failed one, and a stream's keys to be crowded.
const remembered = time.Second

// Coordinator is what a process's streams share. It is safe for concurrent use.
type Coordinator struct {
	backend Backend
	options Options
	gate    gate

	mu       sync.Mutex
	counts   Counts
	attempts uint64
	convoy   convoy
	// horizon is the latest that a home has named.
	horizon uint64
	// cut is the highest that any shard has named.
	cut wire.Cut
	// skew is how far the cluster's time is ahead of the wall clock, if that is much.
	skew time.Duration
	// refusingUntil is on the monotonic clock.
	refusingUntil map[cluster.ShardID]time.Duration
}

// New returns a Coordinator.
func New(b Backend, o Options) *Coordinator {
	o.Hold = cmp.Or(o.Hold, router.DefaultHold)
	o.WriteHold = cmp.Or(o.WriteHold, o.Hold)
	c := &Coordinator{backend: b, options: o, refusingUntil: map[cluster.ShardID]time.Duration{}}
	c.gate.memory, c.gate.lines = cmp.Or(o.ImageBytes, 128<<20), map[lineID]*line{}
	c.convoy.stream = c.NewStream()
	return c
}

// Counts returns the counts so far.
func (c *Coordinator) Counts() Counts {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts
}

func (c *Coordinator) mono() time.Duration { return c.options.Now().Mono }

func (c *Coordinator) hold(write bool) time.Duration {
	if write {
		return c.options.WriteHold
	}
	return c.options.Hold
}

func (c *Coordinator) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// newAttempt returns what an attempt's steps share. The rank is that of a transaction that begins with it.
func (c *Coordinator) newAttempt(home cluster.ShardID) wire.Step {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.attempts++
	now := max(c.options.Now().Wall.Add(c.skew), 1)
	return wire.Step{
		ID: wire.TxnID{Session: c.options.Session, Number: c.attempts}, Home: home, Cut: c.cut,
		Birth: max(uint64(now), c.horizon+1), Rank: wire.RankAt(now, c.options.Session+c.attempts),
	}
}

// learn takes in a shard's reply. A gateway that ranked by a clock that is ahead would always give way.
func (c *Coordinator) learn(reply *wire.StepReply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.horizon, c.cut = max(c.horizon, reply.Horizon), max(c.cut, reply.Cut)
	if c.skew = reply.Time.Sub(c.options.Now().Wall); c.skew.Abs() < c.options.WriteHold {
		c.skew = 0 // the reply may just be late
	}
}

func (c *Coordinator) noteRefusal(shard cluster.ShardID) {
	c.update(func() { c.refusingUntil[shard] = c.mono() + remembered })
}

// refusing returns the shards that have lately failed a call, or nil.
func (c *Coordinator) refusing() map[cluster.ShardID]time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.refusingUntil) == 0 {
		return nil
	}
	now := c.mono()
	maps.DeleteFunc(c.refusingUntil, func(_ cluster.ShardID, until time.Duration) bool { return until <= now })
	return maps.Clone(c.refusingUntil)
}

func notApplied(reason string) error {
	return &router.Error{Outcome: router.ErrNotApplied, Reason: reason}
}

// asNotApplied is for the failure of a call that cannot have changed a key.
func asNotApplied(err error) error {
	if e, ok := errors.AsType[*router.Error](err); ok && errors.Is(e, router.ErrUnknown) {
		return &router.Error{Outcome: router.ErrNotApplied, Reason: e.Reason, Blame: e.Blame, Shard: e.Shard}
	}
	return err
}
