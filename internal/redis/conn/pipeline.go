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
	// With busyCalls in flight for all connections, the window is busyWindow. Deep pipelines then wait, where the dispatcher
	// would refuse everybody. An ordered connection, whose long batches take turns (intake.go), has busyOrderedWindow.
	busyCalls, busyWindow, busyOrderedWindow = router.MaxCalls / 4, 4, 64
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
	// spareOps is how many ops and batches a connection keeps for reuse.
	spareOps = 128
)

// op is one command. It is queued until it has a batch or a reply. A batch may leave it queued again.
type op struct {
	batch *batch
	reply []byte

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
	// came is when it was read from the socket, and queued when its session took it. For its deadline, see deadline.go.
	came, queued, deadline time.Duration
	tagLink
	fencing
	// mayWait means that it may outlast its hold, if it is alone. A patient op may in any company.
	mayWait, patient bool
	// takes means that it may take a job, and addsJobs that it does nothing but add some: see orphans.go.
	takes, addsJobs bool
	// guarded means that it is a patient script with one of Options.GuardedKeys.
	guarded bool
	// identity is not zero for a patient write that would apply again if its client sent it again.
	identity uint64
	// inTurn is its txn.Request.InTurn, and turn the Turn of its first try.
	inTurn bool
	turn   *txn.Turn
	// insured means that it has a hidden token. hidesToken means that the reply ends with an OK for it.
	insured, hidesToken bool
	// datedToken is the number of a dated token that was issued for it, or zero.
	datedToken uint64
	// token is that token, if the op carries it.
	token sentToken
	// tokenLife is that of a token which is not its own, such as its client's, if it is a patient write with one. Otherwise it is zero.
	tokenLife time.Duration
	// recorded means that it is a read which was given a token, and travels as a write.
	recorded bool
	// forbidden means that its user has lost a right to it since it came.
	forbidden bool
	doubt     *doubt
	// holders are the nodes that may have run an earlier try without answering, or nil.
	holders *router.Holders
	// closes means that the connection ends in place of its reply.
	closes bool
	// job, if not nil, is in place of a body.
	job *job
	// command is the Number of its command.Spec.
	command uint16
	// large means that the reply is too big to fetch before its turn.
	large bool
	// roamed are the tags for which it was held back: see roaming.go.
	roamed []uint64
	// replied, if not nil, gets the reply too.
	replied *[]byte
	// mutes, if not nil, sees the reply, and reports whether the client is not to get it.
	mutes func(reply []byte) bool
	// stalls, if not nil, is called when its next try is put off. Alone means that the same try of another connection could be served meanwhile.
	stalls func(alone bool)
	// refusal, on one that is being added, is its answer.
	refusal error
	// failed means that it is a write that was refused or got UNKNOWN, and ban is what that has banned, or nil.
	failed bool
	ban    *ban
}

func (o *op) bytes() int { return opBytes + len(o.body) + 8*len(o.others) + len(o.reply) }

func (o *op) answered() bool { return o.reply != nil }

// isQueued reports whether it has yet to be sent, or is to be sent again.
func (o *op) isQueued() bool { return o.batch == nil && !o.answered() }

// spans reports whether it names several tags.
func (o *op) spans() bool { return o.others != nil }

// sharesTag reports whether it can be in one call with another.
func (o *op) sharesTag(other *op) bool {
	return o.hash == other.hash && o.proto == other.proto && !o.spans()
}

// pipeline holds one connection's commands from when they are read until their replies are written.
type pipeline struct {
	shared   *Shared
	host     Host
	id       int64
	labels   atomic.Pointer[labels]
	activity activity
	now      time.Duration
	in       *input
	// at is a place in the input that is not after the ops being added.
	at uint64
	// answeredAt is when an op was last answered.
	answeredAt time.Duration
	// stoodStillAt is when the gateway was last found to have stood still for a hold, or zero.
	stoodStillAt time.Duration

	probe probe
	sight sight
	half  halfClose
	bans  bans
	// ops is the connection's one queue. It has the commands that are unanswered, or were answered out of turn.
	ops      deque.Deque[*op]
	takers   int // how many of those may take a job
	tags     tagIndex
	running  []*batch
	out      []byte
	spareOut []byte
	writing  int   // bytes that the writer has taken
	unread   hoard // those two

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
	// giveUpAt is when the batch on several tags of a client that has closed is given up, or zero.
	giveUpAt time.Duration
	// fence is on the connection's own writes, or nil. fenceWait is its wait for others' fences.
	fence     *fence
	fenceWait fenceWait
	haste     haste
	volley    volley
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

	spareOps     []*op
	spareBatches []*batch
	entry        entry
	picked       []*op
	calls        []router.Call
}

func (p *pipeline) init(s *Shared, host Host, id int64, in *input) {
	p.shared, p.host, p.id, p.in = s, host, id, in
	p.bans.owners, p.retries.pipeline = &s.firstMap, p
	p.sight.roamsUnfenced = p.sight.roaming(nil)
	p.ops.SetBaseCap(spareOps)
}

// tick does what has fallen due.
func (p *pipeline) tick() {
	if p.now >= orNever(p.failsAt) {
		p.failAll()
	}
	if p.now >= orNever(p.giveUpAt) {
		p.giveUp()
	}
	if p.now >= p.halfCloseEnds() {
		p.hangUp()
	}
	p.reviewFenceWait()
	p.useTurn()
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
	at := min(orNever(p.failsAt), orNever(p.giveUpAt), orNever(p.sight.calmAt), orNever(p.fenceWait.until), p.vigilWake(), p.watchWake(), p.halfCloseEnds(), p.turnWake())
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
	step := p.reportStep()
	if change := p.held - p.reported; change > step || change < -step || (p.held == 0 && change != 0) {
		p.shared.held.Add(int64(change))
		p.reported = p.held
	}
}

// reportStep is how far the shared total may be from what the connection holds.
func (p *pipeline) reportStep() int {
	if p.lean {
		return leanOutput
	}
	return lightBytes / 2
}

func (p *pipeline) tooMuch(bytes int) bool {
	return bytes > connectionBytes || (bytes > lightBytes && p.shared.pressed()) || (bytes > leastBytes && !p.shared.finishes(lightBytes))
}

// crowded reports whether further commands should wait.
func (p *pipeline) crowded() bool {
	most := busyWindow
	if p.ops.Len() >= busyWindow && p.ops.Back().ordered {
		most = busyOrderedWindow
	}
	return p.windowFull() || (p.ops.Len() >= most && p.shared.calls.Load() >= busyCalls) || p.tooMuch(p.held) || p.fillsWaitingShare()
}

// backedUp reports whether large replies should wait for the client to read.
func (p *pipeline) backedUp() bool { return p.tooMuch(len(p.out) + p.writing) }

// settled reports whether every command so far is answered.
func (p *pipeline) settled() bool { return p.ops.Len() == 0 && p.probe.stage == idle }

// add queues a command for a shard, or if it has a reply, only that.
func (p *pipeline) add(o op) {
	if len(o.reply) > lightBytes && !p.shared.finishes(len(o.reply)) { // the gateway's own large replies come from no change
		o = op{refusal: errOverloaded}
	}
	queued, fits := reuse(&p.spareOps), p.shared.finishes(len(o.body))
	o.lone = p.ops.Len() == 0
	p.setDeadline(&o)
	*queued = o
	p.charge(o.bytes())
	p.ops.PushBack(queued)
	p.countOp(queued, 1)
	p.deepest = max(p.deepest, p.ops.Len())
	if o.write && o.refusal == nil {
		o.refusal = p.bans.refusal(p.at, &o)
	}
	switch {
	case o.reply != nil:
	case o.refusal != nil:
		p.refuse(queued, o.refusal)
	case p.tooLate(queued) != nil:
		p.refuse(queued, p.tooLate(queued))
	case !fits && o.job == nil && !o.patient: // a patient command has waited for room
		p.refuse(queued, errOverloaded)
	case o.write && o.patient:
		p.retries.recordReads()
	}
}

// countOp takes in that an op joins the queue, with 1, or leaves it, with -1.
func (p *pipeline) countOp(o *op, change int) {
	if o.patient {
		p.shared.patientOps.Add(int64(change))
	}
	if o.takes {
		p.takers += change
	}
}

func (p *pipeline) answer(o *op, reply []byte) {
	if p.waits(o) {
		p.endVigil()
	}
	p.tags.unlink(o)
	p.retries.endInquiry(o)
	if o.insured && o.token.number != 0 && len(reply) > mostKeptReply {
		p.shared.tokens.dropReply(o)
	}
	if o.datedToken != 0 {
		p.shared.tokens.settleIn(o.token.keptUntil-p.now, o.datedToken)
	}
	if o.identity != 0 && !o.recorded && !hasCode(reply, notApplied) {
		p.volley.noteAnswered(o.identity)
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
	before, freed := len(p.out), 0
	for p.ops.Len() > 0 {
		o := p.ops.Front()
		if !o.answered() {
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
		freed += o.bytes()
		p.ops.PopFront()
		p.countOp(o, -1)
		p.tags.noteRemoval()
		p.answeredAt = p.now
		*o = op{}
		keep(&p.spareOps, o)
	}
	p.leaveIntake()
	if p.broken {
		p.out = nil
	}
	p.unread.set(len(p.out)+p.writing, p.now)
	p.charge(len(p.out) - before - freed) // in one step, or other threads would find room that a reply still takes
}

// observe takes in how long a command has waited for its reply, also behind others.
func (p *pipeline) observe(o *op) {
	took := p.now - o.came
	p.shared.counts.of(p.id, o.command).countAnswer(o.write, o.reply, took)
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
	p.activity.noteTraffic(p.now)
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

// tooLate returns why a command that is not in flight may no longer be sent, or nil.
func (p *pipeline) tooLate(o *op) error {
	switch {
	case p.left || (p.hungUp && o.write):
		return errLeft
	case o.write && !o.patient && o.queued < p.stoodStillAt:
		return errStale
	}
	return nil
}

func (p *pipeline) hangUp() {
	if !p.hungUp {
		p.volley.leave(p)
	}
	p.hungUp, p.probe.due = true, p.now
	p.abandon()
	p.refuseLate()
	p.send()
}

// refuseLate answers the queued commands that may no longer be sent. A command between tries gets its last failure instead: see keepVigil.
func (p *pipeline) refuseLate() {
	for o := range p.ops.Iter() {
		if err := p.tooLate(o); err != nil && o.isQueued() && !p.waits(o) {
			p.refuse(o, err)
		}
	}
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
