package conn

import (
	"bytes"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// A connection's commands take effect in the order sent because they pass through one lane, its queue.
// Commands on one tag leave it as a plain call. Any others leave as a batch, which the coordinator
// carries out in a few rounds however long it is. journal/one-redis.md has the options and figures.

const (
	// batchBytes bounds the commands of a batch, unless it has only one.
	batchBytes = 4 << 20
	// batchGrace is how long a batch may go on after its client has closed its end. One that
	// only ended its input, as `nc -N` does, is then still served.
	batchGrace = 100 * time.Millisecond
)

// ordered reports whether the connection's next command must take effect after all before it.
func (c *session) ordered() bool { return !c.wishes.unordered && !c.shared.Unordered }

// spread moves the commands at the front of the queue that need no order to the lanes of their tags.
func (p *pipeline) spread() {
	n := 0
	for ; n < len(p.queue.ops) && !p.queue.ops[n].queues(); n++ {
		p.join(p.laneOf(p.queue.ops[n].hash), p.queue.ops[n])
	}
	p.queue.ops = slices.Delete(p.queue.ops, 0, n)
}

// batchLen returns how many of the queue's commands go to the coordinator, or zero if the first goes as a plain call.
// There is no batch while memory is short, since its replies are of unknown size.
func (p *pipeline) batchLen() int {
	ops := companions(p.queue.ops)
	first := ops[0]
	if first.job != nil {
		return 0
	}
	mixed := slices.ContainsFunc(ops[1:min(len(ops), runOps)], func(o *op) bool { return first.spans() || !o.sharesTag(first) })
	if mixed && !first.large && p.shared.finishes(lightBytes) {
		return len(ops)
	} else if first.spans() {
		return 1
	}
	return 0
}

// startBatch hands some of the queue to the coordinator, which answers as many of those as suits it.
func (p *pipeline) startBatch(n int) {
	l, size := &p.queue, 0
	requests := make([]txn.Request, 0, n)
	l.write, l.sentAt = false, p.now
	for _, o := range l.ops[:n] {
		if size += len(o.body); len(requests) > 0 && size > batchBytes {
			break
		}
		requests = append(requests, p.requestOf(o))
		l.write = l.write || o.write
	}
	roams := p.sight.roaming(p.fence)
	for i := range requests {
		requests[i].Deadline, requests[i].Roams = p.deadline(l.ops[i], l.write), roams
	}
	if p.stream == nil {
		p.stream = p.shared.coordinator.NewStream()
	}
	l.sent, p.batched = len(requests), true
	p.inFlight++
	p.shared.calls.Add(int64(l.sent))
	p.stream.Run(requests, func(results []txn.Result) { p.host.Post(func() { p.finishBatch(results) }) })
}

func (p *pipeline) requestOf(o *op) txn.Request {
	u := command.Unpack(o.body)
	return txn.Request{Proto: o.proto, DB: u.DB, Commands: u.Commands, Exec: u.Exec, Watches: u.Watches, Strayed: o.strayed, Persists: o.patient, InTurn: o.inTurn, Fenced: o.behindFence, Waited: p.waited(o)}
}

// finishBatch takes in the results of the first commands of a batch.
func (p *pipeline) finishBatch(results []txn.Result) {
	l := &p.queue
	p.shared.calls.Add(int64(-l.sent))
	p.batched, p.giveUpAt = false, 0
	for i := 0; i < len(results); i++ {
		if l.ops[i].isHeldBack(results[i].Err) {
			results = results[:i] // and none behind it has had any effect
		}
	}
	if len(results) == 0 {
		p.endCall(l)
		return
	}
	if p.lacksRoom(l.ops[0], results[0].Reply) {
		results[0] = txn.Result{Err: errReadDropped}
	}
	if l.sentPatient() {
		p.retries.takeResults(results)
		return
	} else if results[0].Err != nil && p.withholds(l, results[0].Err) {
		return
	}
	if slices.ContainsFunc(results, func(r txn.Result) bool { return r.Err != nil }) {
		p.noteFailure(l)
	}
	for i, result := range results {
		p.takeResult(l.ops[i], result)
	}
	p.endCall(l)
}

// lacksRoom reports whether there is no memory for a read's reply.
func (p *pipeline) lacksRoom(o *op, reply []byte) bool {
	return len(reply) > opBytes && !o.write && !p.shared.finishes(p.held+len(reply)) && p.shared.pressed()
}

func (p *pipeline) takeResult(o *op, result txn.Result) {
	size, err := len(result.Reply), result.Err
	switch {
	case err != nil || !p.shared.pressed():
	case p.lacksRoom(o, result.Reply):
		err = errOverloaded
	case size > opBytes && !p.shared.finishes(0):
		err = errReplyDropped
	case size <= command.PrefixReplyBytes:
		result.Reply = bytes.Clone(result.Reply) // or it would pin its whole frame
	}
	switch {
	case err == nil:
		p.answer(o, result.Reply)
	case o.write:
		p.refuse(o, err)
	default:
		p.refuse(o, readFailure(err))
	}
}
