package conn

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// A worker's commands (libraries.go) persist: to them an outage is a pause. One that fails stays in the queue, with all behind it,
// and waits as a lone read does. Each write gets a token of the gateway's own, so that it applies once even if a try has ended as UNKNOWN.

const (
	// A write that may have applied is tried for doubtfulFor after it was sent, which is well within its token's life.
	workerTokenLife, doubtfulFor = 2 * time.Minute, time.Minute
	// A try begins only if the client's machine was heard within heardWithin, so none lands long after its connection was lost unseen.
	heardWithin = 500 * time.Millisecond
	// A client counts as gone after longestSilence. It may be if the gateway has stood still for that long: see pauses.go.
	longestSilence, watchEvery = 3 * time.Second, 500 * time.Millisecond
)

// persists reports whether the command in hand does.
func (c *session) persists() bool {
	return c.worker && !c.impatient && c.shared.longestWait == Never
}

// insure returns the words of an op, with a token if it is a write that persists and can have one.
func (c *session) insure(o *op, args command.Args) command.Args {
	if !o.write || !c.persists() {
		return args
	}
	s := c.shared
	once := command.Args{[]byte("once"), fmt.Appendf(nil, "%s%x:%x", command.HiddenPrefix, s.Session, s.tokens.Add(1)), []byte("px"), strconv.AppendInt(nil, workerTokenLife.Milliseconds(), 10)}
	insured, addsReply := command.WithToken(args, once, o.others != nil)
	if o.patient = true; insured == nil {
		return args
	}
	o.insured, o.hidesToken, o.endsCall = true, addsReply, addsReply
	return insured
}

// retrier decides what follows a try at a pipeline's commands that persist.
type retrier struct {
	*pipeline
	// stopSounding is from Host.Sound, or nil.
	stopSounding func()
	pause        pause
	// reconnects is its library's.
	reconnects bool
}

// dropsToken takes an op's token away if its reply may be due to that alone, and reports whether it is to be sent again.
func (p *retrier) dropsToken(o *op, reply []byte) bool {
	return o.insured && (command.MayFitWithoutToken(reply) || (o.hidesToken && bytes.HasPrefix(reply, []byte("-EXECABORT")))) && p.uninsure(o)
}

// uninsure takes an op's token away, and reports whether it had one that it does not need.
func (p *retrier) uninsure(o *op) bool {
	if !o.insured || o.doubt != nil {
		return false
	}
	bare := command.WithoutToken(o.body)
	p.charge(len(bare) - len(o.body))
	o.body, o.insured, o.hidesToken = bare, false, false
	return true
}

// follows reports whether an op may share a call or a batch with the one before it. If those persist, it may be made again after
// it has applied, and a read must not then see a write that came behind it.
func (o *op) follows(before *op) bool {
	return o.persists == before.persists && !before.endsCall && (!o.persists || !o.write || (before.write && before.insured == o.insured))
}

// companions returns the first of some ops that may go together.
func companions(ops []*op) []*op {
	n := 1
	for n < len(ops) && ops[n].follows(ops[n-1]) {
		n++
	}
	return ops[:n]
}

// doubt is the first UNKNOWN of a write that is tried again, and when that try was sent. No later refusal takes it back.
type doubt struct {
	failure error
	sentAt  time.Duration
}

// noteTry takes in how a try at an op has failed.
func (p *retrier) noteTry(o *op, err error) {
	switch cause, routed := errors.AsType[*router.Error](err); {
	case o.insured && o.doubt == nil && errors.Is(err, router.ErrUnknown):
		o.doubt = &doubt{err, o.lane.sentAt}
	case routed && cause.Full: // which would take a pop, but not its token
		p.uninsure(o)
	}
}

// mayRepeat reports whether another try after a failure could end differently, and would do no harm.
func (o *op) mayRepeat(err error) bool {
	return mayPass(err) && (!o.write || o.insured || errors.Is(err, router.ErrNotApplied))
}

// takeBatch is the end of finishBatch for commands that persist. A write can follow a failure only if both have applied.
func (p *retrier) takeBatch(results []txn.Result) {
	l, stays := &p.queue, false
	first := l.ops[0]
	for i, r := range results {
		switch o := l.ops[i]; {
		case r.Err != nil && o.mayRepeat(r.Err):
			p.noteTry(o, r.Err)
			stays = true
		case stays && !o.write, i == len(results)-1 && p.dropsToken(o, r.Reply):
		default:
			p.takeResult(o, r)
		}
	}
	if !first.answered() && results[0].Err != nil {
		if l.ops, l.sent = slices.DeleteFunc(l.ops, (*op).answered), 1; p.withholds(l, results[0].Err) {
			return
		}
		p.takeResult(first, results[0])
	}
	p.endCall(l)
}

// watching reports whether the first command persists. The connection then has a turn every watchEvery.
func (p *retrier) watching() bool { return p.ops.Len() > 0 && p.ops.Front().persists && !p.hungUp }

func (p *retrier) wake() time.Duration {
	if p.watching() {
		return p.now + watchEvery
	}
	return Never
}

// distrusts reports whether an op must wait for a close that a pause may have hidden.
func (p *retrier) distrusts(o *op) bool { return o.write && !o.guarded && p.pause.hidesClose(p.now) }

// detains begins a vigil in place of a try, if the queue's first command is distrusted, or is in doubt and its token may be forgotten. The latter ends as UNKNOWN.
func (p *retrier) detains(l *lane) bool {
	o := l.ops[0]
	if !p.distrusts(o) && (o.doubt == nil || p.timeToWait() > 0) {
		return false
	}
	l.sent, l.sentAt, p.vigil = 1, p.now, &vigil{failure: errStale, failedAt: p.now, lane: l, resting: true, tryAt: p.now}
	if o.stalls != nil {
		o.stalls()
	}
	return true
}

// closesFor reports whether an op's failure is to be told by closing the connection, which leaves it unknown. Workers outlast that, unlike an error.
func (p *retrier) closesFor(o *op) bool {
	return o.persists && (p.shared.failsAt.Load() != 0 || (o.doubt != nil && p.reconnects))
}

// sound is for the start of a command's wait. A close can be lost in a cut, and the closed socket answers again before that is resent.
// So a client that falls silent during the wait counts as gone for good.
func (p *retrier) sound() {
	if p.stopSounding == nil {
		p.stopSounding = p.host.Sound()
	}
}

// rest is for the end of a command's wait.
func (p *retrier) rest() {
	if p.stopSounding != nil {
		p.stopSounding()
		p.stopSounding = nil
	}
}
