package conn

import (
	"errors"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

var okReply = []byte(resp.OK)

// handler answers a command at the gateway. It returns no reply if it has queued one, or has put the command off.
type handler func(*session, command.Args) ([]byte, error)

var handlers = map[string]handler{
	"hello": (*session).hello, "auth": (*session).auth, "client": (*session).client,
	"role": (*session).role, "readonly": (*session).readOnly, "readwrite": (*session).readOnly,
	"reset": (*session).reset, "quit": (*session).quit, "acl": describeUsers,
	"multi": (*session).multi, "exec": (*session).exec, "discard": (*session).discard,
	"watch": (*session).watch, "unwatch": (*session).unwatch,
	"scan": (*session).scan, "keys": (*session).keys, "dbsize": (*session).dbsize,
	"randomkey": (*session).randomKey, "select": (*session).selectDB,
	"flushdb": flush(command.Keyspace.FlushDB), "flushall": flush(command.Keyspace.Flush),
	"info": (*session).info, "command": (*session).describe, "config": (*session).config,
	"cluster": describeCluster, "script": (*session).script, "slowlog": (*session).slowlog,
	"hotspots": (*session).hotspots, "pubsub": (*session).describeTopics,
	"subscribe": subscribe(command.Channel), "psubscribe": subscribe(command.Pattern), "ssubscribe": subscribe(command.ShardChannel),
	"unsubscribe": unsubscribe(command.Channel), "punsubscribe": unsubscribe(command.Pattern), "sunsubscribe": unsubscribe(command.ShardChannel),
}

var notQueued = []string{"exec", "discard", "quit", "reset"}

func (c *session) handle(args command.Args) {
	spec, err := command.FindAsSent(args)
	if c.changing() && (spec == nil || !slices.Contains(changers, spec.Name)) {
		c.afterChanges(func() { c.handle(args) })
		return
	}
	crowdedOut := false
	if err == nil {
		c.notePatience(spec, args)
		crowdedOut = c.trusted && c.isPatient() && spec.OnShard() && !c.hasRoomFor(spec, args)
	}
	if crowdedOut && !c.pipe.dismissed() {
		c.awaitRoom(func() bool { return c.hasRoomFor(spec, args) }, func() { c.handle(args) })
		return
	}
	c.begin(spec)
	if err == nil {
		err = c.permit(spec, args)
	}
	if spec == nil && c.trusted {
		c.shared.counts.countUnknown(args[0])
	}
	for _, word := range args {
		c.login.used.RequestBytes += int64(len(word))
	}
	switch {
	case spec == nil && (command.Is(args[0], "post") || command.Is(args[0], "host:")):
		// A web page can make a browser send commands to loopback, inside an HTTP request.
		c.quitting = true
	case err != nil:
	case crowdedOut:
		err = errOverloaded
	case c.onlyListens(spec):
		err = c.answerListener(spec, args)
	case c.tx.unselected && spec.UsesDatabase():
		err = errUnselected
	case spec.Has(command.Guarded) && !c.shared.AllowFlush:
		err = command.Errorf("%s is turned off; start the gateway with --allow-flush", strings.ToUpper(spec.Name))
	case spec.Has(command.Script):
		err = c.routeScript(args, args)
	case spec.Has(command.Wraps):
		err = c.routeOnce(spec, args)
	default:
		err = c.route(spec, args)
	}
	c.conclude(args, nil, err)
	c.overdraws = c.overdraws && c.tx.open
}

// conclude answers the command in hand, unless there is neither a reply nor an error.
func (c *session) conclude(args command.Args, reply []byte, err error) {
	if err != nil {
		c.refuse(err, args, true)
	} else if reply != nil {
		c.reply(reply)
	}
}

// begin counts a command, which is nil if unknown, and has the ops that follow counted under it.
func (c *session) begin(spec *command.Spec) {
	if c.command = 0; spec != nil {
		c.command = spec.Number
	}
	c.login.used.Commands++
	c.pipe.activity.noteCommand(c.command, c.pipe.now)
	c.shared.counts.of(c.pipe.id, c.command).calls.Add(1)
}

func (c *session) route(spec *command.Spec, args command.Args) error {
	if spec.Name != "watch" && spec.Name != "ping" {
		clear(c.tx.failedWatch[:]) // what it reads would not be guarded by a later WATCH
	}
	if c.tx.open && !slices.Contains(notQueued, spec.Name) {
		return c.queue(spec, args)
	}
	if spec.MayBlock() {
		return c.block(spec, args)
	}
	if spec.OnShard() && (spec.Keys.First > 0 || spec.Has(command.Script)) {
		return c.forward(spec, args)
	}
	own, ok := handlers[spec.Name]
	if !ok {
		c.reply(command.Answer(spec, args, c.proto, c.shared.Now().Wall))
		return nil
	}
	reply, err := own(c, args)
	if err == nil && reply != nil {
		c.reply(reply)
	}
	return err
}

func (c *session) reply(reply []byte) { c.add(op{reply: reply}, nil) }

// refuse answers the command last read with an error. Clients send on without
// waiting, or ignore the reply, so whatever relied on that command is refused too.
// Args are its words, or unless whole, the first of them.
func (c *session) refuse(err error, args command.Args, whole bool) {
	if c.changing() {
		c.afterChanges(func() { c.refuse(err, args, whole) })
		return
	}
	name, o := c.reader.Name(), c.failedWrite(err, args, whole)
	if c.tx.open || command.Is(name, "watch") {
		c.tx.doomed = true
		clear(c.tx.failedWatch[:])
	}
	if command.Is(name, "select") {
		c.tx.unselected = true
	}
	if c.tx.open && command.Is(name, "exec") {
		c.endTransaction()
		err = command.Discarded(err)
	}
	o.refusal = err
	c.add(o, nil)
}

// failedWrite returns an op with the tags that a refused command was to write, unless it is refused for a mistake of the client's.
func (c *session) failedWrite(err error, args command.Args, whole bool) op {
	spec := command.Lookup(c.reader.Name())
	coded, _ := errors.AsType[resp.Error](err)
	switch mistake := coded != "" && !strings.HasPrefix(string(coded), notApplied) && !strings.HasPrefix(string(coded), unknown); {
	case mistake || spec == nil || (!spec.Has(command.Write) && !c.tx.open):
		return op{}
	case c.tx.open:
	case (whole && spec.OnShard()) || (len(args) > 1 && spec.Keys == command.KeyRange{First: 1, Last: 1, Step: 1}):
		var on tags
		on.add(spec, args)
		return op{write: true, hash: on.first(), others: on.others}
	}
	return op{write: true, hash: anyTag}
}

// forward queues a command for the shards of its keys.
func (c *session) forward(spec *command.Spec, args command.Args) error {
	var on tags
	on.add(spec, args)
	o := op{hash: on.first(), others: on.others, write: spec.Has(command.Write)}
	c.submitUnlessResent(o, c.withTurn(spec, args), args, nil)
	return nil
}

// submit is enqueue for an op that has yet to get its body.
func (c *session) submit(o op, args command.Args, then func()) {
	o.mayWait = !o.write || c.patient
	if o.write && c.patient {
		o.tokenLife = command.OwnTokenLife(args)
		args = c.shared.insure(&o, args)
	}
	c.enqueueWords(o, args, then)
}

// enqueueWords is submit for an op that needs no further token.
func (c *session) enqueueWords(o op, args command.Args, then func()) {
	args = c.tx.db.In(args)
	o.proto = c.proto | c.shared.staleFlag(c.staleReads)
	body := command.AppendHeader(make([]byte, 0, command.HeaderLen+command.EncodedLen(args)), o.proto, command.Prefix)
	o.body, o.ordered = command.Append(body, args...), c.ordered()
	c.enqueue(o, then)
}
