package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/scripting"
)

// prefixWork is the work after which a Prefix body lets other requests have a turn.
const prefixWork = 2000

// What a request may do before the large lane: about a millisecond's worth, and
// enough that no Prefix body needs more.
const (
	lightWork  = 2 * prefixWork
	lightBytes = eval.LightBytes
	// lightMemory is to those lanes what maxMemory is to the others. Many workers may each have so much.
	lightMemory = 4 * lightBytes
)

const (
	// errDeferred unwinds a request that needs a later lane. No client sees it.
	errDeferred resp.Error = "ERR deferred"
	errPanic    resp.Error = "ERR internal error; the request changed nothing"
)

// Evaluator runs request bodies against a shard's rows. One goroutine may use it.
type Evaluator struct{ x request }

var _ eval.Evaluator = (*Evaluator)(nil)

// NewEvaluator returns an Evaluator, which can serve any number of shards. Its random
// choices are the same in every run, as a simulation needs. A node uses Evaluators.
func NewEvaluator(newEngine func() scripting.Engine) *Evaluator {
	return &Evaluator{request{newEngine: newEngine}}
}

// Evaluators makes a node's evaluators, each of which draws random numbers of its own.
func Evaluators(newEngine func() scripting.Engine) func() eval.Evaluator {
	return func() eval.Evaluator {
		e := NewEvaluator(newEngine)
		e.x.salt, e.x.draws = rand.Uint64(), rand.Uint64()
		return e
	}
}

// request is the state of one evaluation, and buffers that outlive it.
type request struct {
	*eval.Call
	proto resp.Proto
	out   []byte
	work  int
	db    DB
	// counter is the lane in whose row of counts it adds its keys.
	counter eval.Lane
	// held is about the bytes that the running command keeps in memory, beside out and Tx.
	held int
	// refused is the limit that the request has passed. Undoing a command does not clear it.
	refused error
	// admitted means that it finishes what has been confirmed already, so that no limit may refuse it.
	admitted bool
	// spills counts the collections that this request moved into rows of their own.
	spills uint32
	// draws rises with each random source. Where it starts, and salt, set this evaluator's apart from all others.
	salt, draws uint64
	// instant is what TIME has told the running command, transaction or script, or zero.
	instant   eval.Micros
	scripts   scripting.Engine // made on first use
	newEngine func() scripting.Engine
	tether    tether
	rights    knownRights
	// sharing is nil outside a transaction across shards.
	sharing *sharing
	// following is set while a follower's commands run.
	following bool
	// keyChanges are those whose events have yet to be emitted.
	keyChanges []keyChange

	args    Args
	nodes   nodePool
	rowKey  []byte
	payload []byte
	inline  []byte
}

func (e *Evaluator) begin(c *eval.Call) *request {
	x := &e.x
	x.Call, x.out, x.work, x.held, x.spills, x.refused, x.sharing = c, x.out[:0], 0, 0, 0, nil, nil
	x.counter, x.keyChanges, x.admitted = max(c.Lane, eval.Light), nil, false
	x.nodes.recall(0)
	return x
}

// Evaluate implements eval.Evaluator.
func (e *Evaluator) Evaluate(c *eval.Call, body []byte) []byte {
	x := e.begin(c)
	start := x.mark()
	if err := x.runBody(body); err != nil {
		x.undo(start)
		x.Prepared, x.Err = nil, err
		x.out = resp.AppendError(x.out, err)
	}
	reply := x.out
	x.Call, x.sharing = nil, nil // or an idle worker would keep its last changes in memory
	if cap(reply) > 2*PrefixReplyBytes {
		x.out, x.args, x.payload = nil, nil, nil
		if len(reply) > cap(reply)/2 {
			return reply
		}
	}
	if len(reply) > 0 && len(reply) <= cap(c.Room) {
		return append(c.Room, reply...)
	}
	return bytes.Clone(reply)
}

// survive, if deferred, turns a panic into an error. Otherwise one bad row would end each leader of its shard in turn.
func survive(x *request, err *error) {
	if cause := recover(); cause != nil {
		x.Panic, x.scripts, *err = fmt.Sprintf("%v\n%s", cause, debug.Stack()), nil, errPanic
	}
}

func (x *request) runBody(body []byte) (err error) {
	defer survive(x, &err)
	if len(body) <= HeaderLen {
		return errMalformed
	}
	if len(body) > lightBytes && x.Lane < eval.Large {
		return x.needs(eval.Large)
	}
	if body[0] != bodyVersion {
		return Errorf("request version %d is unknown to this node", body[0])
	}
	x.proto = resp.Proto(body[1])
	extent := Extent(body[2])
	if (x.proto != resp.RESP2 && x.proto != resp.RESP3) || extent > Prefix {
		return errMalformed
	}
	for r := codec.NewReader(body[HeaderLen:]); r.More(); {
		if x.args, err = readArgs(&r, x.args); err != nil {
			return err
		}
		before := x.mark()
		x.db, x.instant = 0, 0
		failure := try(x, lookup(x.args[0]), x.args)
		if x.Unfinished {
			return errDeferred
		}
		if extent == Prefix && x.stopsPrefix(before) {
			break
		}
		if err := x.overLimit(); err != nil {
			return err
		}
		x.Err = cmp.Or(x.Err, failure)
	}
	return nil
}

// stopsPrefix reports whether a Prefix body ends here. It takes back a command that went too far.
func (x *request) stopsPrefix(before mark) bool {
	if before.out == 0 && errors.Is(x.refused, errStrayed) {
		return false // which fails the body
	}
	if len(x.out) > PrefixReplyBytes || x.overLimit() != nil {
		x.undo(before)
		return true
	}
	return x.work > prefixWork
}

// answer is try for a command whose failure concerns only the reader of its reply.
func (x *request) answer(spec *Spec, args Args) { _ = try(x, spec, args) }

// try appends a command's reply. One that fails changes nothing, and its error is returned too.
func try(x *request, spec *Spec, args Args) error {
	before, held, lent := x.mark(), x.held, x.nodes.lent
	err := x.run(spec, args)
	if err != nil {
		x.undo(before)
		x.out = resp.AppendError(x.out, err)
	}
	x.held = held
	x.nodes.recall(lent)
	return err
}

func (x *request) run(spec *Spec, args Args) error {
	x.work++
	if err := spec.check(args); err != nil {
		return err
	}
	if !spec.OnShard() {
		return Errorf("'%s' needs a gateway, and cannot be part of a transaction or script", spec.Name)
	}
	if spec.Has(Write) && !x.Writable {
		return errReadOnly
	}
	if x.Shut && !x.following && !spec.passesDoor() {
		return runShutOut(x, spec, args)
	}
	return runAdmitted(x, spec, args)
}

func runAdmitted(x *request, spec *Spec, args Args) error {
	if x.Lane == eval.Inline && (spec.Has(Script) || spec.Name == "_load") {
		if keys, _ := spec.KeysIn(args); len(keys) > 0 {
			_, _ = x.load(keys[0]) // other writes queue behind the first row that a request reads
		}
		return x.needs(eval.Light)
	}
	if m := x.image(); m != nil {
		return m.command(x, spec, args)
	}
	return spec.runOn(x, args)
}

func (s *Spec) runOn(x *request, args Args) error {
	if x.Notify != 0 {
		return events{x}.around(s, args)
	}
	return s.run(x, args)
}

// needs gives the request up for a later lane.
func (x *request) needs(lane eval.Lane) error {
	x.Defer(lane)
	return errDeferred
}

// misrouted gives a request up for a row of another shard. No script can catch that.
func misrouted(c *eval.Call) error {
	c.Unfinished, c.Misrouted = true, true
	return errDeferred
}

// exceeded returns an error if the request must not go on. Every loop that is not short calls it.
func (x *request) exceeded() error {
	switch {
	case x.Unfinished:
		return errDeferred
	case x.Lane < eval.Large && (x.work > lightWork || len(x.out)+x.Tx.Size() > lightBytes || x.memory() > lightMemory):
		return x.needs(eval.Large)
	}
	return x.overLimit()
}

// memory is about the bytes that the request holds.
func (x *request) memory() int { return x.held + len(x.out) + x.Tx.Memory() }

// overLimit says which limit on a whole request has been passed.
func (x *request) overLimit() error {
	switch {
	case x.refused != nil || x.admitted:
	case len(x.out) > MaxReplyBytes || (x.sharing != nil && x.sharing.overLimit(x.out)):
		x.refused = ErrReplySize
	case x.work > maxWork || len(x.Tx.Changes()) > maxChanges || x.Tx.Size() > eval.MaxChangeBytes:
		x.refused = errWork
	case x.sharing != nil && (len(x.sharing.heads) > maxLocks || x.sharing.headBytes > maxLockBytes):
		x.refused = errLocks
	case x.memory() > maxMemory:
		x.refused = errMemory
	}
	return x.refused
}

// forEach does something for some items, until that fails or the request must not go on.
func forEach[T any](x *request, items []T, do func(T) error) error {
	for _, item := range items {
		if err := cmp.Or(do(item), x.exceeded()); err != nil {
			return err
		}
	}
	return nil
}

// holding is exceeded for a command that has gathered some bytes to reply with or store.
func (x *request) holding(size int) error {
	if size > lightBytes && x.Lane < eval.Large {
		return x.needs(eval.Large)
	} else if size > eval.MaxChangeBytes {
		x.refused = errWork
	}
	return x.exceeded()
}

// mark is a point that a request can go back to.
type mark struct {
	changes, out int
	effects      eval.Effects
}

func (x *request) mark() mark { return mark{len(x.Tx.Changes()), len(x.out), x.Effects} }

func (x *request) undo(m mark) {
	x.Tx.Rollback(m.changes)
	// An error, too, can reveal that a key has expired.
	m.effects.Expired = x.Expired
	x.Effects, x.out = m.effects, x.out[:m.out]
}

// The reply methods return nil, so that a command can end with one.

func (x *request) ok() error {
	x.out = append(x.out, resp.OK...)
	return nil
}

func (x *request) integer(n int64) error {
	x.out = resp.AppendInt(x.out, n)
	return nil
}

func (x *request) boolean(b bool) error { return x.integer(int64(codec.Flag(b))) }

func (x *request) bulk(b []byte) error {
	if len(b) > lightBytes && x.Lane < eval.Large {
		return x.needs(eval.Large) // before the copy is made
	}
	x.out = resp.AppendBulk(x.out, b)
	return nil
}

func (x *request) null() error {
	x.out = x.proto.AppendNil(x.out)
	return nil
}

func (x *request) bulkOrNull(b []byte, ok bool) error {
	if ok {
		return x.bulk(b)
	}
	return x.null()
}

// Answer returns the reply to a command that has no keys, and so needs no shard.
func Answer(spec *Spec, args Args, proto resp.Proto, now cluster.Millis) []byte {
	x := request{Call: &eval.Call{Now: now, Lane: eval.Long}, proto: proto}
	x.answer(spec, args)
	return x.out
}
