package conn

import (
	"sync/atomic"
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
	// came is when it was read from the socket, and queued when its session took it.
	came, queued time.Duration
	// fenced means that it has waited long for fences, and so keeps to its own deadline.
	fenced bool
	// behindFence is its txn.Request.Fenced, for the tags that it does not name.
	behindFence func(tag uint64) bool
	// mayWait means that it may outlast its hold, if it is alone. A patient op may in any company.
	mayWait, patient bool
	// guarded means that it is a patient script with one of Options.GuardedKeys.
	guarded bool
	// identity is not zero for a patient write that would apply again if its client sent it again.
	identity uint64
	// inTurn is its txn.Request.InTurn.
	inTurn bool
	// insured means that it has a hidden token. That may be a datedToken, and hidesToken means that the reply ends with an OK for it.
	insured, datedToken, hidesToken bool
	// recorded means that it is a read which was given a token, and travels as a write.
	recorded bool
	// forbidden means that its user has lost a right to it since it came.
	forbidden bool
	doubt     *doubt
	// closes means that the connection ends in place of its reply.
	closes bool
	// job, if not nil, is in place of a body.
	job *job
	// command is the Number of its command.Spec.
	command uint16
	// large means that the reply is too big to fetch before its turn.
	large bool
	// strayed means that its script has come to a tag that it has not declared, in a call that began at firstSent.
	strayed   bool
	firstSent time.Duration
	// roamed are the tags for which it was held back: see roaming.go.
	roamed []uint64
	// echo, on a GET, is the value that the SET just before it in the same call stores.
	echo  []byte
	reply []byte // nil until answered
	// replied, if not nil, gets the reply too.
	replied *[]byte
	// mutes, if not nil, sees the reply, and reports whether the client is not to get it.
	mutes func(reply []byte) bool
	// stalls, if not nil, is called when a failure of it is withheld.
	stalls func()
	lane   *lane
	// refusal, on one that is being added, is its answer.
	refusal error
	// failed means that it is a write that was refused or got UNKNOWN, and ban is what that has banned, or nil.
	failed bool
	ban    *ban
}

func (o *op) bytes() int { return opBytes + len(o.body) + 8*len(o.others) + len(o.reply) }

// spans reports whether it uses several tags.
func (o *op) spans() bool { return o.others != nil || o.strayed }

// queues reports whether it must pass through the connection's queue.
func (o *op) queues() bool { return o.ordered || o.spans() }

func (o *op) sharesTag(other *op) bool { return o.hash == other.hash && !o.spans() }

// pipeline holds one connection's commands from when they are read until their
// replies are written. They wait in the queue, or if they need no order, in the lane of their tag.
type pipeline struct {
	shared *Shared
	host   Host
	id     int64
	labels atomic.Pointer[labels]
	now    time.Duration
	in     *input
	// at is a place in the input that is not after the ops being added.
	at uint64
	// answeredAt is when an op was last answered.
	answeredAt time.Duration

	probe    probe
	sight    sight
	bans     bans
	ops      deque.Deque[*op] // unanswered, or answered out of turn
	queue    lane
	lanes    map[uint64]*lane
	ready    []*lane // have ops to send and none in flight
	out      []byte
	spareOut []byte
	writing  int   // bytes that the writer has taken
	unread   hoard // those two
	inFlight int   // calls, batches, jobs and probes

	held, reported int // bytes
	// hungUp means that the client has closed its end, so no more writes are sent for it.
	// left means that the commands have come to that end too, or cannot be answered, so nothing is.
	hungUp, left bool
	// over means that calls in flight are given up too, even reads.
	over bool
	// failsAt is when a stopping gateway or an op that closes makes it so, or zero.
	failsAt time.Duration
	// outside are the calls that a job has in flight.
	outside []*router.Call
	// batched means that the queue has commands at the coordinator, and giveUpAt when those are given up, or zero.
	batched  bool
	giveUpAt time.Duration
	stream   *txn.Stream
	fence    *fence
	haste    haste
	volley   volley
	// company counts the commands for the shards since input last found none unanswered. followed means that more input waits.
	company  int
	followed bool
	vigil    *vigil
	retries  retrier
	// ended means that no more replies will come, and broken that none can be written.
	ended, broken bool
	// muted means that an op which closes has had its turn, so that nothing is added to the output.
	muted bool

	// A lean connection keeps little for reuse. Deepest is the most ops that it has had since slim.
	lean    bool
	deepest int

	spareOps   []*op
	spareLanes []*lane
	calls      []router.Call
}

func (p *pipeline) init(s *Shared, host Host, id int64, in *input) {
	p.shared, p.host, p.id, p.in, p.lanes = s, host, id, in, map[uint64]*lane{}
	p.bans.owners, p.retries.pipeline = &s.firstMap, p
	p.initLane(&p.queue)
	p.ops.SetBaseCap(spareOps)
}

// tick does what has fallen due.
func (p *pipeline) tick() {
	if p.now >= orNever(p.failsAt) {
		p.failAll()
	}
	if p.now >= orNever(p.giveUpAt) {
		p.giveUpAt = 0
		p.stream.GiveUp()
	}
	if p.now >= orNever(p.sight.calmAt) {
		p.checkCalm()
	}
	if p.probe.stage != idle && p.now >= p.probe.due {
		p.probe.step(p)
	}
	if p.vigil != nil {
		p.keepVigil()
	}
}

// wake returns when tick or hasOutput will next have something new.
func (p *pipeline) wake() time.Duration {
	at := min(orNever(p.failsAt), orNever(p.giveUpAt), orNever(p.sight.calmAt), p.vigilWake(), p.retries.wake())
	if p.probe.stage != idle {
		at = min(at, p.probe.due)
	}
	if p.bans.dueSince != 0 && !p.hungUp {
		at = min(at, p.now+probeSlack)
	}
	return at
}

// charge counts memory. The shared total moves in large steps, to stay uncontended.
func (p *pipeline) charge(bytes int) {
	p.held += bytes
	step := lightBytes / 2
	if p.lean {
		step = leanOutput
	}
	if change := p.held - p.reported; change > step || change < -step || (p.held == 0 && change != 0) {
		p.shared.held.Add(int64(change))
		p.reported = p.held
	}
}

func (p *pipeline) tooMuch(bytes int) bool {
	return bytes > connectionBytes || (bytes > lightBytes && p.shared.pressed()) || (bytes > leastBytes && !p.shared.finishes(lightBytes))
}

// crowded reports whether further commands should wait.
func (p *pipeline) crowded() bool {
	return p.windowFull() || (p.ops.Len() >= busyWindow && p.shared.calls.Load() > busyCalls) || p.tooMuch(p.held)
}

// backedUp reports whether large replies should wait for the client to read.
func (p *pipeline) backedUp() bool { return p.tooMuch(len(p.out) + p.writing) }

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
		p.shared.calls.Add(int64(len(p.calls)))
		p.shared.Backend.Submit(p.calls...)
		clear(p.calls)
	}
}

// settled reports whether every command so far is answered.
func (p *pipeline) settled() bool { return p.ops.Len() == 0 && p.probe.stage == idle }

// add queues a command for a shard, or if it has a reply, only that.
func (p *pipeline) add(o op) {
	if len(o.reply) > lightBytes && !p.shared.finishes(len(o.reply)) { // the gateway's own large replies come from no change
		o = op{refusal: errOverloaded}
	}
	queued, fits := reuse(&p.spareOps), p.shared.finishes(len(o.body))
	o.lone = p.ops.Len() == 0
	p.haste.writing = o.write || (p.haste.writing && !o.lone)
	*queued = o
	p.charge(o.bytes())
	p.ops.PushBack(queued)
	p.deepest = max(p.deepest, p.ops.Len())
	if o.write && o.refusal == nil {
		o.refusal = p.bans.refusal(p.at, &o)
	}
	switch {
	case o.reply != nil:
	case o.refusal != nil:
		p.refuse(queued, o.refusal)
	case p.refuses(queued):
		p.refuse(queued, errLeft)
	case !fits && o.job == nil:
		p.refuse(queued, errOverloaded)
	default:
		p.enqueue(queued)
	}
}

func (p *pipeline) answer(o *op, reply []byte) {
	if p.waits(o) {
		p.endVigil()
	}
	if o.identity != 0 && !hasCode(reply, notApplied) {
		p.volley.exposed = true
	}
	if o.hidesToken {
		reply = command.WithoutTokensReply(reply)
	}
	if o.mutes != nil && o.mutes(reply) {
		reply = []byte{}
	}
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
		switch {
		case p.muted:
		case o.closes:
			p.muted, p.failsAt = true, p.now
		case len(p.out) == 0 && len(o.reply) > command.PrefixReplyBytes:
			p.out = o.reply[:len(o.reply):len(o.reply)] // too large for wrote to keep, so never written to
		default:
			p.out = append(p.out, o.reply...)
		}
		if reply := p.out[start:]; len(reply) > 0 && resp.Kind(reply[0]) == resp.Failure {
			p.shared.counts.countError(o.command, reply)
			p.logScriptDenial(reply)
		}
		if o.body != nil {
			p.observe(o)
		}
		if len(p.out) > start {
			p.sight.keep = keptBytes
		}
		p.charge(-o.bytes())
		p.ops.PopFront()
		p.answeredAt = p.now
		*o = op{}
		keep(&p.spareOps, o)
	}
	if p.broken {
		p.out = nil
	}
	p.unread.set(len(p.out)+p.writing, p.now)
	p.charge(len(p.out) - before)
}

// observe takes in how long a command has waited for its reply, also behind others.
func (p *pipeline) observe(o *op) {
	took := p.now - o.came
	if p.shared.Observe(o.write, took); took >= p.shared.SlowlogOver {
		p.shared.slow.note(p, o.body, took)
	}
}

// push writes a message that answers no command.
func (p *pipeline) push(message []byte) {
	if !p.muted {
		p.out = append(p.out, message...)
		p.charge(len(message))
	}
}

func (p *pipeline) hasOutput() bool {
	return p.writing == 0 && len(p.out) > p.keptBack() && !p.awaitsRest()
}

func (p *pipeline) takeOutput() []byte {
	if !p.hasOutput() {
		return nil
	}
	p.reportBans()
	p.volley.noteOutput(p)
	out := p.out[:len(p.out)-p.keptBack()]
	p.out, p.spareOut, p.writing = append(p.spareOut, p.out[len(out):]...), nil, len(out)
	return out
}

func (p *pipeline) wrote(written []byte) {
	p.charge(-p.writing)
	if p.writing, p.probe.due = 0, p.now; cap(written) <= command.PrefixReplyBytes && (!p.lean || cap(written) <= leanOutput) {
		p.spareOut = written[:0]
	}
	p.send()
	p.slim()
}

// end is for when every command is answered, and no more will come.
func (p *pipeline) end() { p.ended = true }

// refuses reports whether a command that was not yet sent comes too late.
func (p *pipeline) refuses(o *op) bool { return p.left || (p.hungUp && o.write) }

func (p *pipeline) hangUp() {
	if !p.hungUp {
		p.volley.leave(p)
	}
	if p.batched && p.queue.write && !p.hungUp {
		p.fenceOps(func(l *lane) []*op { return l.ops[:l.sent] })
		p.giveUpAt = p.now + batchGrace
		p.stream.Leave()
	}
	p.hungUp, p.probe.due = true, p.now
	p.giveUpCalls(p.over)
	for l := range p.allLanes {
		if l.sent > 0 && (l.write || p.over) {
			if p.shared.Backend.GiveUp(&l.ticket); l.stream != nil {
				l.stream.GiveUp()
			}
		}
		p.dropRefused(l)
	}
	p.send()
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
