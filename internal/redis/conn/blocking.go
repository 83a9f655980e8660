package conn

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
	"github.com/spotkv/spotkv/internal/redis/waiting"
)

// A command that blocks is a series of ordinary tries, whose nil replies its client does not get. Between them it has a seat
// in the lines of its keys, and nothing in flight. So a timeout or a close takes no job, and a try that has been sent is always answered.

const errTooManyWaits resp.Error = notApplied + "the gateway's clients are waiting for as many keys as its memory allows"

// blocker is the command in hand, if it may block.
type blocker struct {
	*session
	spec  *command.Spec
	args  command.Args
	block *command.Block
	seat  waiting.Seat
	// since is when the commands before it had been answered, and deadline when it times out.
	since, deadline time.Duration
	// sure means that its keys have been found empty since then. Only so may it reply nil.
	sure bool
	// Until then it looks at them at lookDue. yielded means that such a look has found something, and left that to the line.
	lookDue time.Duration
	yielded bool
}

// block is forward for a command that may block.
func (c *session) block(spec *command.Spec, args command.Args) error {
	block, err := spec.Block(args)
	switch {
	case err != nil:
		return err
	case block == nil:
		return c.forward(spec, args)
	}
	c.patient = c.mayBePatient()
	b := &blocker{session: c, spec: spec, args: args, block: block, deadline: Never}
	c.await(c.pipe.settled, func() {
		if denied := c.permit(spec, args); denied != nil {
			c.conclude(args, nil, denied)
			return
		}
		if b.since = c.pipe.shared.Mono(); block.Timeout > 0 {
			b.deadline = b.since + block.Timeout
		}
		b.lookDue = b.since + lookAfter
		c.shared.blocked.Add(1)
		c.pipe.volley.beginWait(c.pipe, block.Timeout)
		c.shared.lines.Arrive(&b.seat)
		if c.blocking = true; c.pipe.in.closed {
			c.pipe.hangUp()
		}
		b.pin()
	})
	return nil
}

// pin fixes the words that stand for the keys' state at the start, all by one read, and then begins.
func (b *blocker) pin() {
	waits := slices.DeleteFunc(slices.Clone(b.block.Waits), func(w command.Wait) bool { return w.Pin == nil })
	if len(waits) == 0 {
		b.start()
		return
	}
	var failure error
	o, read := readOfPins(waits)
	b.ask(o, read, func(reply []byte) bool {
		words, err := command.Reply(reply)
		if len(waits) == 1 && err == nil {
			words.Items = []resp.Value{words}
		}
		for i, word := range words.Items {
			b.args[waits[i].PinAt], failure = bytes.Clone(word.Text), cmp.Or(failure, word.Err())
		}
		return err == nil
	}, func() {
		if failure == nil {
			b.block, failure = b.spec.Block(b.args)
		}
		if failure != nil {
			b.finish(nil, failure)
		} else {
			b.pin()
		}
	})
}

func readOfPins(waits []command.Wait) (op, command.Args) {
	var on tags
	reads := make([][]byte, len(waits))
	for i, w := range waits {
		on.add(command.LookupQueued(w.Pin[0]), w.Pin)
		reads[i] = command.Append(nil, w.Pin...)
	}
	if len(waits) == 1 {
		return op{hash: on.first()}, waits[0].Pin
	}
	return op{hash: on.first(), others: on.others}, command.Transaction(nil, reads)
}

// start spares an idle shard the write. It goes behind those that wait already, or else looks first if the keys are likely
// to be empty, or if the try would be a transaction.
func (b *blocker) start() {
	b.seat.Takes, b.seat.Wake = b.block.Takes, b.pipe.host.Wake
	b.seat.Spans, b.seat.PlainFirst = opOf(b.args).others != nil, b.block.First != nil
	for _, w := range b.block.Waits {
		b.seat.Keys = append(b.seat.Keys, waiting.Key{Tag: cluster.Hash(w.Key), Body: w.Body(b.tx.db)})
	}
	sight := b.shared.lines.Look(b.seat.Keys)
	switch {
	case b.block.Look == nil:
		b.try()
		return
	case sight.Awaited:
		b.wait()
		return
	case !b.seat.Spans: // or another shard's stall would hold up the line
		b.shared.lines.Claim(&b.seat)
	}
	if sight.Watched || (b.seat.Spans && (b.block.First == nil || b.poppedLater)) {
		b.look()
	} else {
		b.try()
	}
}

// ask sends a command. Its reply goes to the client and ends the wait, unless it is muted.
func (b *blocker) ask(o op, args command.Args, mutes func(reply []byte) bool, then func()) {
	muted := false
	o.mutes = func(reply []byte) bool {
		if b.pipe.hungUp && (hasCode(reply, notApplied) || hasCode(reply, unknown)) {
			b.quitting = true // a close says as much, and BullMQ would take the error for a reason to reconnect what it is closing
			return true
		}
		muted = mutes(reply)
		return muted
	}
	o.stalls = func(alone bool) {
		b.shared.lines.Leave(&b.seat)
		if alone {
			b.shared.lines.Release(&b.seat)
		}
	}
	b.came, b.began = b.pipe.now, b.pipe.now // so the wait is not slowness, and uses up no hold
	b.submit(o, args, func() {
		if b.shared.lines.Leave(&b.seat); muted {
			then()
		} else {
			b.finish(nil, nil)
		}
	})
}

func opOf(args command.Args) op {
	var on tags
	spec := command.Lookup(args[0])
	on.add(spec, args)
	return op{hash: on.first(), others: on.others, write: spec.Has(command.Write)}
}

// try sends the command. A pop on several tags is a transaction, unless its first key has something.
func (b *blocker) try() {
	if b.block.First == nil || !b.seat.Spans || (!b.seat.CalledByFirst() && (b.seat.Called() || b.poppedLater)) {
		b.tryWhole()
		return
	}
	b.send(b.block.First, func() { b.lookAt(slices.Delete(slices.Clone(b.block.Look), 1, 2), b.tryWhole, b.wait) })
}

func (b *blocker) tryWhole() { b.send(b.args, b.foundEmpty) }

func (b *blocker) send(args command.Args, ifNil func()) {
	o := opOf(args)
	o.inTurn = b.seat.Called()
	if o.inTurn {
		o.turn = &b.seat.Turn
	}
	then := ifNil
	b.ask(o, args, func(reply []byte) bool {
		if bytes.Equal(reply, txn.OutOfTurn) {
			b.shared.lines.Missed(&b.seat)
			then = b.wait
			return true
		}
		if _, items, rest, _ := resp.Token(reply); items > 0 && b.block.First != nil {
			key, _, _, _ := resp.Token(rest)
			b.poppedLater = !bytes.Equal(key.Text, b.block.Waits[0].Key)
		}
		if isNil(reply) {
			b.shared.lines.Missed(&b.seat)
		} else {
			b.shared.lines.Found(&b.seat)
		}
		return isNil(reply)
	}, func() { then() })
	// A call on one tag gets to its leader before the line's next watch or try. Any other may not, until it is answered.
	b.pipe.send()
	switch {
	case len(b.pipe.running) == 0:
	case o.spans():
		b.shared.lines.Queued(&b.seat)
	default:
		b.shared.lines.Leave(&b.seat)
	}
}

func isNil(reply []byte) bool {
	return string(reply) == "_\r\n" || string(reply) == "*-1\r\n" || string(reply) == "$-1\r\n"
}

func (b *blocker) look() { b.lookAt(b.block.Look, b.try, b.foundEmpty) }

func (b *blocker) lookAt(look command.Args, ifAny, ifNone func()) {
	var found int64
	b.ask(opOf(look), look, func(reply []byte) bool {
		v, err := command.Reply(reply)
		found = v.Int
		return err == nil
	}, func() {
		if found > 0 {
			ifAny()
		} else {
			ifNone()
		}
	})
}

func (b *blocker) foundEmpty() {
	for _, w := range b.block.Waits {
		if w.IfEmpty != nil {
			b.args[w.PinAt] = w.IfEmpty
		}
	}
	b.sure = true
	b.shared.lines.FoundEmpty(b.seat.Keys, b.began)
	b.wait()
}

// dismissed reports whether the client has left, or the gateway stops.
func (p *pipeline) dismissed() bool { return p.hungUp || p.in.closed || p.failsAt != 0 }

func (b *blocker) wait() {
	until := b.deadline
	if !b.sure { // a key of the wrong type wakes nobody
		until = min(until, b.lookDue)
	}
	over := func() bool {
		return b.seat.Called() || b.pipe.dismissed() || b.pipe.now >= until || b.revoked() || b.login.user.Check(b.spec, b.args) != nil
	}
	if !over() && !b.shared.lines.Sit(&b.seat) {
		b.finish(nil, errTooManyWaits)
		return
	}
	b.shared.lines.Release(&b.seat)
	b.pausedUntil = until
	b.await(over, b.waited)
}

// lookAfter is how long a command waits behind others before its keys must have been looked at.
const lookAfter = 2 * time.Second

func (b *blocker) waited() {
	lines, timedOut := b.shared.lines, b.pipe.now >= b.deadline
	denied := b.permit(b.spec, b.args)
	if b.seat.Called() && !timedOut && !b.pipe.dismissed() && denied == nil {
		b.try()
		return
	}
	b.sure = b.sure || lines.Look(b.seat.Keys).EmptyAt > b.since
	keepsTurn := !b.sure && !b.yielded && !b.seat.Spans && !timedOut
	if keepsTurn {
		lines.Claim(&b.seat)
	}
	lines.Leave(&b.seat)
	switch {
	case b.pipe.dismissed(): // libraries send it again on a new connection, where an error would reach the application
		b.quitting = true
		b.finish(nil, nil)
	case denied != nil:
		b.finish(nil, denied)
	case keepsTurn:
		b.lookAt(b.block.Look, b.yield, b.foundEmpty)
	case !b.sure:
		b.look()
	case timedOut:
		b.finish(b.proto.AppendNilArray(nil), nil)
	default:
		b.wait()
	}
}

// yield is for a command that has found something, though it was not called. That may be a job that
// has come during a stall, and is due to an earlier waiter. If it is still there after another wait, it is not.
func (b *blocker) yield() {
	b.yielded, b.lookDue = true, b.pipe.now+lookAfter
	b.wait()
}

func (b *blocker) finish(reply []byte, err error) {
	b.shared.lines.Release(&b.seat)
	b.blocking = false
	b.pipe.volley.endWait(b.pipe.now)
	b.shared.blocked.Add(-1)
	b.conclude(b.args, reply, err)
}
