package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

const (
	// window is how many commands of a connection may be unanswered.
	window = 1024
	// With busyCalls in flight for all connections, the window is busyWindow. Deep
	// pipelines then wait, where the dispatcher would refuse everybody.
	busyCalls, busyWindow = router.MaxCalls / 4, 4
	// connectionBytes bounds a connection's unanswered requests and unread replies.
	// It is large because many clients write a whole pipeline before they read.
	connectionBytes = 64 << 20
	// lightBytes is what a connection may hold while the gateway is short of memory.
	lightBytes = 64 << 10
	// leastBytes is the same once only small commands are served. Many connections
	// that each held lightBytes would take the room that is left for those.
	leastBytes = 4 << 10
	// opBytes is what a command costs beside its body and reply.
	opBytes = 256
	// spareOps is how many ops and lanes a connection keeps for reuse.
	spareOps = 128
)

// op is one command.
type op struct {
	body  []byte // a whole request of this command alone
	proto resp.Proto
	// hash is the first key's tag, and others are those of a command that has several.
	hash   uint64
	others []uint64
	// ordered means that it takes effect after all earlier commands of its connection, not only those on its tags.
	ordered bool
	write   bool
	// lone means that no command was unanswered when it came.
	lone bool
	// queued is when it came, since the server started, unless it is lone or needs no order.
	queued time.Duration
	// spent is how much of its hold went on finding its script, or on fences.
	spent time.Duration
	// command is the Number of its command.Spec.
	command uint16
	// large means that the reply is too big to fetch before its turn.
	large bool
	// echo, on a GET, is the value that the SET just before it in the same call stores.
	echo  []byte
	reply []byte // nil until answered
	// replied, if not nil, gets the reply too.
	replied *[]byte
	lane    *lane
	// refusal, on one that is being added, is its answer.
	refusal error
	// failed means that it is a write that was refused or got UNKNOWN, and ban is what that has banned, or nil.
	failed bool
	ban    *ban
	// unserved means that the gateway has answered it with an error.
	unserved bool
}

func (o *op) bytes() int { return opBytes + len(o.body) + 8*len(o.others) + len(o.reply) }

func (o *op) waited(now time.Duration) time.Duration {
	if o.queued == 0 {
		return 0
	}
	return now - o.queued
}

// queues reports whether it must pass through the connection's queue.
func (o *op) queues() bool { return o.ordered || o.others != nil }

func (o *op) sharesTag(other *op) bool { return o.hash == other.hash && o.others == nil }

// pipeline holds one connection's commands from when they are read until their
// replies are written. They wait in the queue, or if they need no order, in the lane of their tag.
type pipeline struct {
	server  *server
	session *session
	// command is for the ops being added, and at is a place in the input that is not after theirs. They belong to the reader.
	command uint16
	at      uint64

	mu       sync.Mutex
	progress sync.Cond // wakes the reader, once there is room
	output   sync.Cond // wakes the writer

	in       input
	sight    sight
	bans     bans
	ops      deque.Deque[*op] // unanswered, or answered out of turn
	queue    lane
	lanes    map[uint64]*lane
	ready    []*lane // have ops to send and none in flight
	out      []byte
	writing  int   // bytes that the writer has taken
	unread   hoard // those two
	inFlight int   // calls and batches

	held, reported int // bytes
	// hungUp means that the client has closed its end, so no more writes are sent for it.
	// left means that the reader has come to that end too, or cannot be answered, so nothing is.
	hungUp, left bool
	// over means that calls in flight are given up too, even reads.
	over bool
	// outside are the calls in flight outside the lanes, such as a FLUSHALL's to several shards.
	outside []*router.Call
	// writesAnyKey means that such calls, from onAnyKey, may start at any time.
	writesAnyKey bool
	// batch is what the queue has in flight at the coordinator, or nil.
	batch  []txn.Request
	stream *txn.Stream
	// pipelining means that it counts in server.pipelining.
	pipelining bool
	fence      *fence
	haste      haste
	// company counts the commands for shards since none was unanswered, and came is when the first of them did.
	company int
	came    time.Duration
	// impatient means that the client has asked that its reads do not wait.
	impatient bool
	vigil     *vigil
	// ownRead means that the reader has a command in hand that company counts.
	ownRead bool
	// ended means that no more replies will come, and broken that none can be written.
	ended, broken bool

	// A lean connection keeps little for reuse. Deepest is the most ops that it has had since slim.
	lean    bool
	deepest int

	spareOps   []*op
	spareLanes []*lane
	calls      []router.Call
}

func (p *pipeline) init(c *session) {
	p.server, p.session, p.lanes = c.server, c, map[uint64]*lane{}
	p.queue.done = func(result router.Result) { p.finish(&p.queue, result) }
	p.ops.SetBaseCap(spareOps)
	p.progress.L, p.output.L = &p.mu, &p.mu
}

// charge counts memory. The shared total moves in large steps, to stay uncontended.
func (p *pipeline) charge(bytes int) {
	p.held += bytes
	step := lightBytes / 2
	if p.lean {
		step = leanOutput
	}
	if change := p.held - p.reported; change > step || change < -step || (p.held == 0 && change != 0) {
		p.server.held.Add(int64(change))
		p.reported = p.held
	}
}

func (p *pipeline) tooMuch(bytes int) bool {
	return bytes > connectionBytes || (bytes > lightBytes && p.server.pressed()) || (bytes > leastBytes && !p.server.finishes(lightBytes))
}

// crowded reports whether the reader should wait.
func (p *pipeline) crowded() bool {
	return p.windowFull() || (p.ops.Len() >= busyWindow && p.server.calls.Load() > busyCalls) || p.tooMuch(p.held)
}

// backedUp reports whether large replies should wait for the client to read.
func (p *pipeline) backedUp() bool { return p.tooMuch(len(p.out) + p.writing) }

// await sends what is ready and waits while the condition holds. It is for the reader.
func (p *pipeline) await(condition func() bool) {
	if !condition() {
		return
	}
	if p.send(); !condition() {
		return
	}
	for p.beginWait(); condition(); {
		p.readAhead()
		p.watchForJam()
		p.progress.Wait()
	}
	p.endWait()
}

// send passes on the replies whose turn has come, and submits the ready lanes.
func (p *pipeline) send() {
	if p.advance(); len(p.ready) == 0 {
		return
	}
	if p.recheck(); !p.mustWait() {
		p.startCalls(false)
	}
}

func (p *pipeline) startCalls(onlyFirst bool) {
	if p.calls = p.takeCalls(p.calls[:0], onlyFirst); len(p.calls) > 0 {
		p.inFlight += len(p.calls)
		p.server.calls.Add(int64(len(p.calls)))
		p.server.backend.Submit(p.calls...)
		clear(p.calls)
	}
}

// flush sends all that was added, and starts the writing of replies.
func (p *pipeline) flush() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.send()
}

// settle waits until every command so far is answered.
func (p *pipeline) settle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.company > 0 && p.ops.Len() > 0 && !p.ownRead {
		p.company++
		p.cutVigil()
	}
	p.await(p.unsettled)
}

func (p *pipeline) unsettled() bool { return p.ops.Len() > 0 || p.sight.probing }

// awaitWritten waits until every reply is written, so that a client who has not
// authenticated cannot pile them up.
func (p *pipeline) awaitWritten() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.await(func() bool {
		if p.sight.keep = 0; len(p.out) > 0 {
			p.output.Signal()
		}
		return p.held > 0
	})
}

// add queues a command for a shard, or if it has a reply, only that.
// It waits while the connection holds too much.
func (p *pipeline) add(o op) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.company > 0 || (o.reply == nil && o.refusal == nil) {
		p.noteCompany()
	}
	defer func() { p.ownRead = false }()
	if o.reply == nil && o.refusal == nil {
		o.spent += p.awaitFences(o.hash, o.others)
	}
	p.await(p.crowded)
	if len(o.reply) > lightBytes && !p.server.finishes(len(o.reply)) { // the gateway's own large replies come from no change
		o = op{refusal: errOverloaded}
	}
	queued, fits := reuse(&p.spareOps), p.server.finishes(len(o.body))
	o.command, o.lone = p.command, p.ops.Len() == 0
	p.haste.writing = o.write || (p.haste.writing && !o.lone)
	if o.ordered && !o.lone {
		o.queued = time.Since(p.server.started)
	}
	*queued = o
	p.charge(o.bytes())
	p.ops.PushBack(queued)
	p.deepest = max(p.deepest, p.ops.Len())
	if o.write && o.refusal == nil {
		o.refusal = p.banOn(o.hash, o.others)
	}
	switch {
	case o.reply != nil:
	case o.refusal != nil:
		p.refuse(queued, o.refusal)
	case p.refuses(queued):
		p.answer(queued, p.server.failure(errLeft))
	case !fits:
		p.refuse(queued, errOverloaded)
	default:
		p.enqueue(queued)
	}
}

func (p *pipeline) answer(o *op, reply []byte) {
	if o.reply = reply; o.replied != nil {
		*o.replied = reply
	}
	p.charge(len(reply))
}

// advance moves the replies whose turn has come to the output.
func (p *pipeline) advance() {
	before := len(p.out)
	for p.ops.Len() > 0 {
		o := p.ops.Front()
		if o.reply == nil {
			if o.lane.sent == 0 && !o.lane.scheduled && !p.backedUp() {
				p.schedule(o.lane) // it was waiting for its turn
			}
			break
		}
		start := len(p.out)
		if o.ban != nil {
			p.bans.due = append(p.bans.due, o.ban)
		}
		if len(p.out) == 0 && len(o.reply) > command.PrefixReplyBytes {
			p.out = o.reply[:len(o.reply):len(o.reply)] // too large for takeOutput to reuse, so never written to
		} else {
			p.out = append(p.out, o.reply...)
		}
		if reply := p.out[start:]; len(reply) > 0 && resp.Kind(reply[0]) == resp.Failure {
			p.server.counts.countError(o.command, reply)
		}
		if len(p.out) > start {
			p.sight.keep = keptBytes
		}
		p.charge(-o.bytes())
		p.ops.PopFront()
		*o = op{}
		keep(&p.spareOps, o)
	}
	if p.ops.Len() == 0 && !p.ownRead {
		p.company = 0
	}
	if p.broken {
		p.out = nil
	}
	p.unread.set(len(p.out) + p.writing)
	p.charge(len(p.out) - before)
	if len(p.out) > p.keptBack() {
		p.output.Signal()
	}
	if p.ops.Len() <= window*3/4 || p.sight.blind.Load() { // so that the reader works in batches
		p.progress.Signal()
	}
}

// push writes a message that answers no command.
func (p *pipeline) push(message []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.out = append(p.out, message...)
	p.charge(len(message))
	p.output.Signal()
}

// takeOutput waits for replies, and returns them in exchange for the buffer that
// was last taken and has been written. It returns nil at the end.
func (p *pipeline) takeOutput(written []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A writer that has only just started would send part of the pipeline that the reader is adding.
	if p.writing > 0 {
		p.charge(-p.writing)
		p.writing = 0
		p.send()
	}
	if p.slim(); cap(written) > command.PrefixReplyBytes || (p.lean && cap(written) > leanOutput) {
		written = nil
	}
	for p.reportBans(); len(p.out) == p.keptBack(); p.reportBans() {
		if p.ended {
			return nil
		}
		p.output.Wait()
	}
	out := p.out[:len(p.out)-p.keptBack()]
	p.out, p.writing = append(written[:0], p.out[len(out):]...), len(out)
	return out
}

// refuses reports whether a command that was not yet sent comes too late.
func (p *pipeline) refuses(o *op) bool { return p.left || (p.hungUp && o.write) }

// giveUpWrites keeps the connection's writes from landing after any command that is submitted from now on.
// The client has closed its end, and may have gone on with another connection. If it
// has only finished sending, it still gets its replies.
func (p *pipeline) giveUpWrites() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hangUp()
}

// abandon also refuses the reads that were not sent. Broken means that no reply can be written.
func (p *pipeline) abandon(broken bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.left, p.broken, p.over = true, p.broken || broken, p.over || broken
	p.hangUp()
}

func (p *pipeline) hangUp() {
	if p.batch != nil && p.queue.write && !p.hungUp {
		p.giveUpBatch()
	}
	p.hungUp = true
	p.cutVigil()
	for _, call := range p.outside {
		if call.Write || p.over {
			p.server.backend.GiveUp(call.Ticket)
		}
	}
	for l := range p.allLanes {
		if l.sent > 0 && (l.write || p.over) {
			p.server.backend.GiveUp(&l.ticket)
		}
		p.dropRefused(l)
	}
	p.send()
}

// call sends a call outside the lanes and waits for it. To keep order, settle the pipeline first.
// The reader may use it, and goroutines that the reader waits for.
func (p *pipeline) call(call router.Call) (result router.Result) {
	done := make(chan router.Result, 1)
	call.Done = func(r router.Result) { done <- r }
	p.mu.Lock()
	defer p.mu.Unlock()
	if call.Write && !p.writesAnyKey { // which has waited already, and may have a fence that others wait for
		p.awaitFences(call.Tag, nil)
	}
	call.Ticket, p.outside = new(router.Ticket), append(p.outside, &call)
	defer func() { p.outside = slices.DeleteFunc(p.outside, func(c *router.Call) bool { return c == &call }) }()
	p.inFlight++
	if p.recheck(); p.over || (call.Write && p.hungUp) {
		result.Err = errLeft
	} else {
		p.server.backend.Submit(call)
		p.unlocked(func() { result = <-done })
	}
	p.noteEnd()
	p.send()
	return result
}

// end lets the writer finish, once every command is answered.
func (p *pipeline) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.await(p.unsettled)
	p.ended = true
	p.setPipelining(false)
	p.in.chunks.Clear()
	p.holdAhead(-p.in.bytes)
	p.output.Signal()
}

func reuse[T any](spares *[]*T) *T {
	n := len(*spares)
	if n == 0 {
		return new(T)
	}
	item := (*spares)[n-1]
	*spares = (*spares)[:n-1]
	return item
}

func keep[T any](spares *[]*T, item *T) {
	if len(*spares) < spareOps {
		*spares = append(*spares, item)
	}
}
