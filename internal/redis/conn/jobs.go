package conn

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// A command that takes many calls, or waits for something else, is a job. That runs outside the connection's turns, once the
// earlier commands are answered, and no later one is taken meanwhile. To the pipeline it is an op like any other, but for having no reply.

// noKeys is the tag of a job that names no key, and changes none.
const noKeys = 1

// job is an op's work and its outcome.
type job struct {
	// run must touch nothing of the connection. Deadline is what a write would have.
	run   func(call Caller, deadline time.Duration) ([]byte, error)
	reply []byte
	err   error
}

// work runs a job as an op, and then a function with its outcome.
func (c *session) work(o op, run func(Caller, time.Duration) ([]byte, error), then func([]byte, error)) {
	j := &job{run: run}
	o.job, o.ordered = j, true
	c.count()
	c.awaitWithRight(&o, c.pipe.settled, func() { c.enqueue(o, func() { then(j.reply, j.err) }) })
}

// answerBy is for a handler whose reply a job works out.
func (c *session) answerBy(o op, args command.Args, run func(Caller, time.Duration) ([]byte, error)) ([]byte, error) {
	c.work(o, run, func(reply []byte, err error) { c.conclude(args, reply, err) })
	return nil, nil
}

// aside is answerBy for a job that makes no call.
func (c *session) aside(args command.Args, run func() ([]byte, error)) ([]byte, error) {
	return c.answerBy(op{hash: noKeys}, args, func(Caller, time.Duration) ([]byte, error) { return run() })
}

// startJob runs a batch whose one command is a job.
func (p *pipeline) startJob(b *batch, deadline time.Duration) {
	j := b.ops[0].job
	p.host.Work(func(call Caller) {
		reply, err := j.run(call, deadline)
		result := txn.Result{Err: err}
		if err == nil {
			j.reply, result.Reply = reply, []byte{}
		}
		p.host.Post(func() { p.finish(b, []txn.Result{result}) })
	})
}

// call submits one of a job's calls.
func (p *pipeline) call(call router.Call) {
	done := call.Done
	if p.recheck(); p.over || (call.Write && p.hungUp) {
		done(router.Result{Err: errLeft})
		return
	}
	call.Done = func(result router.Result) {
		p.host.Post(func() { p.outside = slices.DeleteFunc(p.outside, func(c *router.Call) bool { return c == &call }) })
		done(result)
	}
	call.Deadline = cmp.Or(call.Deadline, p.now+p.shared.holdOf(call.Write))
	call.Ticket, p.outside = new(router.Ticket), append(p.outside, &call)
	p.shared.Backend.Submit(call)
}

// giveUpCalls gives up a job's writes that are in flight, and perhaps its reads.
func (p *pipeline) giveUpCalls(reads bool) {
	for _, call := range p.outside {
		if call.Write || reads {
			p.shared.Backend.GiveUp(call.Ticket)
		}
	}
}
