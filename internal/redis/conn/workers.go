package conn

import (
	"bytes"
	"errors"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// A patient command sees an outage as a pause. A command is patient if it takes a job or waits for one, if it names a patient
// key (patientkeys.go), or if its connection's name says so. When a try fails, the command stays in the queue, with all behind it,
// and waits as a lone read does. A patient write gets a hidden token, so that it applies once even if a try has ended as UNKNOWN.
// One with a token of its client's is tried again for half of that token's life.

const (
	// doubtfulFor is how long a write in doubt is tried again below cluster.Format8, where its token expires unnoticed.
	doubtfulFor = command.HiddenTokenLife / 2
	// A try begins only if the client's machine was heard within heardWithin, so none lands long after its connection was lost unseen.
	heardWithin = 500 * time.Millisecond
	// A close may have been lost if the client has been silent for longestSilence, or the gateway has stood still for that long: see pauses.go.
	longestSilence, watchEvery = 3 * time.Second, 500 * time.Millisecond
)

// mayBePatient reports whether the settings let any command of the connection be patient.
func (c *session) mayBePatient() bool { return !c.wishes.impatient && c.shared.longestWait == Never }

// notePatience applies the settings to the command in hand. No earlier command has a part in that.
func (c *session) notePatience(spec *command.Spec, args command.Args) {
	c.takes = spec.TakesJobs()
	c.patient = c.mayBePatient() && (c.wishes.patient || c.takes || c.shared.patientKeys.match(spec, args))
	c.addsJobs = c.patient && command.AddsJobs(spec, args)
	c.guarded = c.patient && spec.Has(command.Script) && c.shared.guardedKeys.match(spec, args)
}

// insure returns the words of an op with a hidden token, or as they are if the op cannot have one.
func (s *Shared) insure(o *op, args command.Args) command.Args {
	var born cluster.Millis
	format := s.Backend.Format()
	if format >= cluster.Format8 {
		born = s.Backend.Time()
	}
	number := s.tokens.issue(o, born != 0)
	if born != 0 {
		o.datedToken = number
	}
	once := command.HiddenOnce(s.Session, number, born)
	insured, addsReply := command.WithToken(args, once, o.others != nil, format)
	if insured == nil {
		return args
	}
	o.insured = true
	o.hidesToken = addsReply
	if born != 0 {
		o.token = sentToken{number: number, born: born}
	}
	return insured
}

// retrier decides what follows a try at a pipeline's patient commands.
type retrier struct {
	*pipeline
	// stopSounding is from Host.Sound, or nil.
	stopSounding func()
	// It has sounded the client since soundedSince, and next asks what was heard at listenAt.
	soundedSince, listenAt time.Duration
	pause                  pause
	// awaitsRoom means that a patient command is put off for a shortage of memory.
	awaitsRoom bool
}

// recordReads is for the write that has just joined the queue. The patient reads between it and an unsent write get tokens too, which record their replies.
// They travel as writes from then on, so a pipeline that alternates reads and writes still fits in one call: see companions.
func (p *retrier) recordReads() {
	if p.shared.Backend.Format() < cluster.Format8 {
		return
	}
	last := p.ops.Len() - 1
	from := last - 1
	for from >= 0 && p.ops.At(from).batch == nil && (!p.ops.At(from).write || p.ops.At(from).answered()) {
		from--
	}
	if from < 0 || p.ops.At(from).batch != nil {
		return
	}
	for i := from + 1; i < last; i++ {
		o := p.ops.At(i)
		if !o.patient || o.answered() || o.datedToken != 0 || o.job != nil || o.spans() {
			continue
		}
		body := command.Rewrite(o.body, func(args command.Args) command.Args { return p.shared.insure(o, args) })
		p.charge(len(body) - len(o.body))
		o.body = body
		o.write, o.recorded = o.insured, o.insured
	}
}

// companions returns the first of some ops that may share a call or a batch. A call with a patient command may be made
// again after it has applied. So no write follows a patient read, which would then see that write.
func companions(ops []*op) []*op {
	var hasPatient, hasPatientRead, hasWrite bool
	for i, o := range ops {
		hasPatient = hasPatient || o.patient
		hasWrite = hasWrite || o.write
		switch {
		case o.write && hasPatientRead:
			return ops[:i]
		case hasPatient && hasWrite && !ops[0].write: // a parked shard serves the first read, but only in a call without writes
			return ops[:i]
		case o.inquiring():
			return ops[:max(i, 1)]
		case o.tokenLife != 0 && o.doubt != nil && i > 0: // only the first command's time in doubt is minded
			return ops[:i]
		case o.tokenLife != 0: // a refusal does not spend its token, so its repeat could land after the commands behind it
			return ops[:i+1]
		case o.hidesToken: // its token may abort it, and nothing behind it may run before it has been sent without that
			return ops[:i+1]
		}
		hasPatientRead = hasPatientRead || (o.patient && !o.write)
	}
	return ops
}

// dropsToken handles a reply that may be due to the op's token alone, and reports whether it was one.
// The op is then sent again without its token, unless an earlier try may have applied.
func (p *retrier) dropsToken(o *op, reply []byte) bool {
	switch {
	case !o.insured:
		return false
	case o.doubt != nil && command.TokenTooOld(reply):
		p.refuse(o, o.doubt.failure)
		return true
	}
	aborted := o.hidesToken && bytes.HasPrefix(reply, []byte("-EXECABORT"))
	return (aborted || command.MayFitWithoutToken(reply)) && p.uninsure(o)
}

// uninsure takes an op's token away, and reports whether it had one that it does not need.
func (p *retrier) uninsure(o *op) bool {
	if !o.insured || o.doubt != nil {
		return false
	}
	bare := command.Rewrite(o.body, command.WithoutToken)
	p.charge(len(bare) - len(o.body))
	o.body, o.insured, o.hidesToken = bare, false, false
	o.token = sentToken{}
	return true
}

// doubt is the first UNKNOWN of a write that is tried again. No later refusal takes it back.
type doubt struct {
	failure error
	// until is when the tries must end, or Never.
	until time.Duration
	// body is the write's own while an inquiry has its place. applied means that an inquiry has found its record.
	body    []byte
	applied bool
	// behind means that the write is behind a failed one, so that it must not apply from now on.
	behind bool
}

// noteTry takes in how a try at an op has ended, which began at some time.
func (p *retrier) noteTry(o *op, err error, began time.Duration) {
	if err == nil {
		return
	}
	cause, routed := errors.AsType[*router.Error](err)
	switch {
	case o.hasToken() && o.doubt == nil && errors.Is(err, router.ErrUnknown):
		o.doubt = &doubt{failure: err, until: o.repeatsUntil(began)}
	case routed && cause.Full: // which would take a pop, but not its token
		p.uninsure(o)
	}
}

// hasToken reports whether a patient write applies once, however often it is sent.
func (o *op) hasToken() bool { return o.insured || o.tokenLife != 0 }

// repeatsUntil returns how long a write may be tried again, if a try that began at some time may have applied.
func (o *op) repeatsUntil(began time.Duration) time.Duration {
	switch {
	case o.tokenLife != 0:
		return began + o.tokenLife/2
	case o.datedToken != 0:
		return Never
	}
	return began + doubtfulFor
}

// mayRepeat reports whether another try after a failure could end differently, and would do no harm.
func (o *op) mayRepeat(err error) bool {
	return mayPass(err) && (!o.write || o.hasToken() || errors.Is(err, router.ErrNotApplied))
}

// leadsPatiently reports whether the queue's first command is patient.
func (p *retrier) leadsPatiently() bool { return p.ops.Len() > 0 && p.ops.Front().patient }

// watching reports whether the client waits for a patient command. The connection then has a turn every watchEvery.
func (p *retrier) watching() bool { return (p.leadsPatiently() || p.awaitsRoom) && !p.hungUp }

// distrusts reports whether an op must wait for a close that a pause may have hidden.
// A pop in doubt may have its job already, and its client may time out meanwhile. So it begins an inquiry instead, which takes no job.
func (p *retrier) distrusts(o *op) bool {
	if !o.write || o.guarded || !p.pause.hidesClose(p.now) {
		return false
	}
	if o.mayInquire() {
		p.inquire(o)
		return false
	}
	return true
}

// detains begins a vigil in place of a try, if the queue's first command is distrusted, or its time in doubt is over. The latter ends as UNKNOWN.
func (p *retrier) detains(o *op) bool {
	if !p.distrusts(o) && (o.doubt == nil || p.timeToWait() > 0) {
		return false
	}
	p.vigil = &vigil{failure: errStale, failedAt: p.now, resting: true, tryAt: p.now}
	if o.stalls != nil {
		o.stalls(true)
	}
	return true
}

// closesFor reports whether an op's failure is to be told by closing the connection, which leaves it unknown.
// That is for a stopping gateway, since workers outlast a close, unlike an error.
func (p *retrier) closesFor(o *op) bool { return o.patient && p.shared.failsAt.Load() != 0 }

// sound is for each turn of a command's wait. A close can be lost in a cut, and the closed socket answers again
// before that is resent. So a client's silence is treated as a pause of the gateway: see pauses.go.
func (p *retrier) sound() {
	if p.stopSounding == nil {
		p.stopSounding = p.host.Sound()
		p.soundedSince, p.listenAt = p.now, p.now+watchEvery
	}
	if p.now < p.listenAt {
		return
	}
	p.listenAt = p.now + watchEvery
	silence := min(p.host.Traffic().Unheard, p.now-p.soundedSince)
	if silence >= longestSilence-watchEvery {
		p.noteStale(silence)
		p.refuseStale()
	}
}

// rest is for the end of a command's wait.
func (p *retrier) rest() {
	if p.stopSounding != nil {
		p.stopSounding()
		p.stopSounding = nil
	}
}
