package conn

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

var (
	userLimits     = resp.Limits{Args: command.MaxArgs, Bytes: command.MaxRequestBytes}
	pressedLimits  = resp.Limits{Args: lightBytes / 16, Bytes: lightBytes}
	strangerLimits = resp.Limits{Args: 10, Bytes: resp.BufferBytes / 2, Line: resp.BufferBytes / 4}
)

// session takes a connection's commands one by one, and keeps what they have set.
type session struct {
	mode   mode
	shared *Shared
	pipe   *pipeline
	reader *resp.Reader

	proto    resp.Proto
	trusted  bool
	login    login
	greeted  time.Duration // when the wait for a password began
	known    atomic.Bool
	quitting bool
	wishes   wishes
	// staleReads means that the client has sent READONLY.
	staleReads bool
	// wantsNotices means that the client has asked to be told of a successor.
	wantsNotices bool
	tx           transaction
	queued       hoard // by an open transaction
	mailbox      mailbox
	// publisher numbers its messages.
	publisher command.Publisher
	// overdraws means that it may finish its command or its transaction whatever the memory: see room.go.
	overdraws bool
	// poppedLater means that its last pop of several keys found the first empty.
	poppedLater bool

	// These are of the command in hand. It came at came, and was taken at began.
	command     uint16
	words       int
	came, began time.Duration
	// counted means that it is in the pipeline's company.
	counted bool
	// These are for its ops.
	patient, guarded, takes, addsJobs bool
	// blocking means that it is a blocker's.
	blocking bool
	// then, unless it is nil, goes on with it once ready. Until then its words stay, and no other is taken.
	then        func()
	ready       func() bool
	pausedUntil time.Duration
}

func (c *session) init(s *Shared, p *pipeline, r *resp.Reader) {
	c.shared, c.pipe, c.reader, c.proto, c.greeted = s, p, r, resp.RESP2, p.now
	p.labels.Store(&labels{opened: p.now})
	c.logOut()
}

// limits returns those of the next command. Begun means that much of it has come.
func (c *session) limits(begun bool) resp.Limits {
	switch {
	case !c.trusted:
		return strangerLimits
	case !c.overdraws && c.shared.pressed() && (!begun || !c.shared.finishes(lightBytes)):
		return pressedLimits
	}
	return userLimits
}

// take handles what the reader has returned.
func (c *session) take(args command.Args, err error, came time.Duration) {
	c.words, c.counted = len(args), false
	c.came, c.began = came, c.pipe.now
	v := &c.pipe.volley
	switch {
	case err == nil && v.long && v.signature == 0 && v.sign(c.pipe, args):
		c.awaitWord(func() { c.handle(args) })
	case err == nil:
		c.handle(args)
	case !errors.Is(err, resp.ErrTooLarge):
		c.quitting = true
		c.refuseUnread(err)
	case !c.trusted:
		c.refuseUnread(errNoAuth)
	case c.reader.Limits != pressedLimits:
		c.refuseUnread(command.ErrRequestSize)
	case !c.putsOffArrival():
		c.refuseUnread(errOverloaded)
	}
}

// refuseUnread answers a command that the reader has not taken whole.
func (c *session) refuseUnread(err error) {
	c.begin(command.Lookup(c.reader.Name()))
	c.refuse(err, c.reader.Begun(), false)
	c.overdraws = false
}

// await puts off the rest of the command in hand.
func (c *session) await(ready func() bool, then func()) { c.ready, c.then = ready, then }

// resume goes on with a command that was put off, and reports whether there was one.
func (c *session) resume() bool {
	then := c.then
	c.then, c.ready = nil, nil
	c.pausedUntil = 0
	if then != nil {
		then()
	}
	return then != nil
}

// enqueue gives the pipeline an op for the shards. A function, if given, runs when every command up to this one is answered.
func (c *session) enqueue(o op, then func()) {
	c.count()
	o.came, o.queued = c.came, c.began
	o.takes, o.addsJobs = c.takes && o.write, c.addsJobs
	o.mayWait = o.mayWait && !c.wishes.impatient
	if o.mayWait && c.patient {
		o.patient, o.ordered, o.guarded = true, true, c.guarded
	}
	c.pipe.noteFences(&o)
	c.add(o, then)
}

func (c *session) add(o op, then func()) {
	o.command = c.command
	if c.pipe.add(o); then != nil {
		c.await(c.pipe.settled, then)
	}
}

func (c *session) count() {
	if !c.counted {
		c.counted = true
		c.pipe.company++
	}
}
