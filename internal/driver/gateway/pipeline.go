package gateway

import (
	"slices"
	"sync"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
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

// op is one command, or one key's part of a command that spans shards.
type op struct {
	body  []byte // a whole request of this command alone
	proto resp.Proto
	hash  uint64
	write bool
	// command is the Number of its command.Spec.
	command uint16
	// large means that the reply is too big to fetch before its turn.
	large bool
	// echo, on a GET, is the value that the SET just before it in the same call stores.
	echo  []byte
	part  part
	reply []byte // nil until answered
}

// pipeline holds one connection's commands from when they are read until their
// replies are written. Commands on different tags run concurrently; see lane.
type pipeline struct {
	server  *server
	session *session
	// command is for the ops being added. It belongs to the reader.
	command uint16

	mu       sync.Mutex
	progress sync.Cond // wakes the reader, once there is room
	output   sync.Cond // wakes the writer

	ops     deque.Deque[*op] // unanswered, or answered out of turn
	lanes   map[uint64]*lane
	ready   []*lane // have ops to send and none in flight
	merge   merge
	out     []byte
	writing int // bytes that the writer has taken

	held, reported int // bytes
	// hungUp means that the client has closed its end, so no more writes are sent for it.
	// left means that the reader has come to that end too, or cannot be answered, so nothing is.
	hungUp, left bool
	// tickets are those of the writes in flight outside the lanes, such as a FLUSHALL's to several shards.
	tickets []*router.Ticket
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

// crowded reports whether the reader should wait. A half-merged reply does not
// count, since only more commands can complete it.
func (p *pipeline) crowded() bool {
	n := p.ops.Len()
	return n >= window || (n >= busyWindow && p.server.calls.Load() > busyCalls) || p.tooMuch(p.held-len(p.merge.items))
}

// backedUp reports whether large replies should wait for the client to read.
func (p *pipeline) backedUp() bool { return p.tooMuch(len(p.out) + p.writing) }

// await sends what is ready and waits while the condition holds. It is for the reader.
func (p *pipeline) await(condition func() bool) {
	if !condition() {
		return
	}
	for p.send(); condition(); {
		p.progress.Wait()
	}
}

// send passes on the replies whose turn has come, and submits the ready lanes.
func (p *pipeline) send() {
	p.advance()
	if p.calls = p.takeCalls(p.calls[:0]); len(p.calls) > 0 {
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
	p.await(func() bool { return p.ops.Len() > 0 })
}

// awaitWritten waits until every reply is written, so that a client who has not
// authenticated cannot pile them up.
func (p *pipeline) awaitWritten() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.await(func() bool { return p.held > 0 })
}

// add queues a command for a shard, or if it has a reply, only that.
// It waits while the connection holds too much.
func (p *pipeline) add(o op) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.await(p.crowded)
	switch {
	case o.reply != nil:
	case p.refuses(&o):
		o.reply = p.server.failure(errLeft)
	case !p.server.finishes(len(o.body)):
		o.reply = p.server.failure(errOverloaded)
	}
	queued := reuse(&p.spareOps)
	o.command = p.command
	*queued = o
	p.charge(opBytes + len(o.body) + len(o.reply))
	p.ops.PushBack(queued)
	p.deepest = max(p.deepest, p.ops.Len())
	if o.reply == nil {
		p.enqueue(queued)
	}
}

func (p *pipeline) answer(o *op, reply []byte) {
	o.reply = reply
	p.charge(len(reply))
}

// advance moves the replies whose turn has come to the output.
func (p *pipeline) advance() {
	before := len(p.out) + len(p.merge.items)
	for p.ops.Len() > 0 {
		o := p.ops.Front()
		if o.reply == nil {
			if o.large && !p.backedUp() {
				p.schedule(p.lanes[o.hash])
			}
			break
		}
		start := len(p.out)
		switch {
		case o.part.kind != whole:
			p.out = p.merge.add(p.out, o)
		case len(p.out) == 0 && len(o.reply) > command.PrefixReplyBytes:
			p.out = o.reply[:len(o.reply):len(o.reply)] // too large for takeOutput to reuse, so never written to
		default:
			p.out = append(p.out, o.reply...)
		}
		if reply := p.out[start:]; len(reply) > 0 && resp.Kind(reply[0]) == resp.Failure {
			p.server.counts.countError(o.command, reply)
		}
		p.charge(-opBytes - len(o.body) - len(o.reply))
		p.ops.PopFront()
		*o = op{}
		keep(&p.spareOps, o)
	}
	if p.broken {
		p.out = nil
	}
	p.charge(len(p.out) + len(p.merge.items) - before)
	if len(p.out) > 0 {
		p.output.Signal()
	}
	if p.ops.Len() <= window*3/4 { // so that the reader works in batches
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
	p.charge(-p.writing)
	p.writing = 0
	p.send()
	if p.slim(); cap(written) > command.PrefixReplyBytes || (p.lean && cap(written) > leanOutput) {
		written = nil
	}
	for len(p.out) == 0 {
		if p.ended {
			return nil
		}
		p.output.Wait()
	}
	out := p.out
	p.out, p.writing = written[:0], len(out)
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
	p.left, p.broken = true, p.broken || broken
	p.hangUp()
}

func (p *pipeline) hangUp() {
	p.hungUp = true
	for _, ticket := range p.tickets {
		p.server.backend.GiveUp(ticket)
	}
	for _, l := range p.lanes {
		if l.sent > 0 && l.write {
			p.server.backend.GiveUp(&l.ticket)
		}
		p.dropRefused(l)
	}
	p.send()
}

// call sends a call outside the lanes and waits for it. To keep order, settle the pipeline first.
func (p *pipeline) call(call router.Call) router.Result {
	if !call.Write {
		return <-p.server.start(call)
	}
	p.mu.Lock()
	if p.hungUp {
		p.mu.Unlock()
		return router.Result{Err: errLeft}
	}
	call.Ticket = new(router.Ticket)
	p.tickets = append(p.tickets, call.Ticket)
	done := p.server.start(call)
	p.mu.Unlock()

	result := <-done
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tickets = slices.DeleteFunc(p.tickets, func(t *router.Ticket) bool { return t == call.Ticket })
	return result
}

// end lets the writer finish, once every command is answered.
func (p *pipeline) end() {
	p.settle()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = true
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
