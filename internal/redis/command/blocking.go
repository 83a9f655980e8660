package command

import (
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// No command waits on a shard. One that may block replies nil there if it finds nothing, as it must in a transaction
// or script. Its gateway then waits for what its Block names, and sends it again.

// Block is how a command waits.
type Block struct {
	// Timeout is zero for no limit.
	Timeout time.Duration
	Waits   []Wait
	// Takes is the most things that it takes away. If that is zero, all such commands are woken together.
	Takes int
	// Look, unless it is nil, is an EXISTS of its keys, which replies 0 if the command would block and change nothing.
	Look Args
	// First, unless it is nil, is the command for its first key alone. Any reply to that but nil is the whole command's.
	First Args
}

// Wait is one of the keys that a command waits for.
type Wait struct {
	Key []byte
	// Ready is a read of that key. It replies how many things the command could take, or an error if that would fail.
	// It is evaluated again whenever the key's own row changes.
	Ready Args
	// Pin, unless it is nil, is a read of that key whose reply replaces the word at PinAt before the first try.
	// Several go in one Transaction.
	Pin   Args
	PinAt int
	// IfEmpty, unless it is nil, replaces that word once a try has found nothing.
	IfEmpty []byte
}

// Body returns the body of a watch.
func (w *Wait) Body(db DB) []byte {
	return Body(slices.Concat(Args{[]byte("_ready")}, db.In(w.Ready)))
}

// blockers parse the commands that may block. They return nil for a call that does not.
var blockers = map[string]func(Args) (*Block, error){
	"blpop": blockOnKeys(keyspace.ListKind), "brpop": blockOnKeys(keyspace.ListKind), "bzpopmin": blockOnKeys(keyspace.SortedSetKind), "bzpopmax": blockOnKeys(keyspace.SortedSetKind),
	"blmpop": blockOnCounted(keyspace.ListKind), "bzmpop": blockOnCounted(keyspace.SortedSetKind), "blmove": blockOnSource, "brpoplpush": blockOnSource,
	"xread": blockOnStreams, "xreadgroup": blockOnStreams,
}

// Block returns how a call of the command waits, or nil if it does not. The arguments must have passed Find.
func (s *Spec) Block(args Args) (*Block, error) {
	if s.block == nil {
		return nil, nil
	}
	return s.block(args)
}

// MayBlock reports whether any call of the command waits.
func (s *Spec) MayBlock() bool { return s.block != nil }

// TakesJobs reports whether the command takes something out of a queue that only its reply names. If that reply were lost, nobody would do the job.
func (s *Spec) TakesJobs() bool {
	switch s.Name {
	case "lpop", "rpop", "lmpop", "lmove", "rpoplpush", "spop", "zpopmin", "zpopmax", "zmpop":
		return true
	}
	return s.MayBlock() && s.Has(Write)
}

// ready is "_ready command...", the body of a watch.
func ready(x *Request, args Args) error {
	start := len(x.Out)
	if Is(args[1], "_ready") {
		return ErrMalformed
	}
	x.staleReads = true // a count only wakes a client, whose own command the shard may then refuse
	x.answer(LookupAny(args[1]), args[1:])
	if v, err := Reply(x.Out[start:]); err != nil {
		x.Ready = wire.MaxTakes
	} else {
		x.Ready = int(min(max(v.Int, 0), wire.MaxTakes))
	}
	x.Out = x.Out[:start]
	return nil
}

// countOfType is "_members key type". A key of another type has none, and so wakes nobody.
func countOfType(x *Request, args Args) error {
	h, err := x.Load(args[1])
	if err != nil {
		return err
	} else if !h.Exists() || !Is(args[2], h.Kind.String()) {
		return x.Integer(0)
	}
	return x.Integer(int64(x.CollectionOf(&h, h.Kind.Family()).Len()))
}

func blockOn(family keyspace.Kind, keys Args, timeout []byte, takes int64) (*Block, error) {
	limit, err := parseTimeout(timeout)
	if err != nil {
		return nil, err
	}
	b := &Block{Timeout: limit, Takes: int(min(takes, wire.MaxTakes)), Look: slices.Concat(Args{[]byte("exists")}, keys)}
	for _, key := range keys {
		b.Waits = append(b.Waits, Wait{Key: key, Ready: Args{[]byte("_members"), key, []byte(family.String())}})
	}
	return b, nil
}

// blockOnKeys parses "NAME key... timeout".
func blockOnKeys(family keyspace.Kind) func(Args) (*Block, error) {
	return func(args Args) (*Block, error) {
		b, err := blockOn(family, args[1:len(args)-1], args[len(args)-1], 1)
		if err == nil && len(b.Waits) > 1 {
			b.First = Args{args[0], args[1], args[len(args)-1]}
		}
		return b, err
	}
}

// blockOnCounted parses BLMPOP or BZMPOP.
func blockOnCounted(family keyspace.Kind) func(Args) (*Block, error) {
	return func(args Args) (*Block, error) {
		keys, _, count, err := parseMultiPop(family, args[1:])
		if err != nil {
			return nil, err
		}
		b, err := blockOn(family, keys, args[1], count)
		if err == nil && len(keys) > 1 {
			b.First = append(Args{args[0], args[1], []byte("1"), keys[0]}, args[3+len(keys):]...)
		}
		return b, err
	}
}

// blockOnSource parses "NAME source destination [end end] timeout".
func blockOnSource(args Args) (*Block, error) {
	for _, end := range args[3 : len(args)-1] {
		if _, err := parseEither(end, "left", "right"); err != nil {
			return nil, err
		}
	}
	return blockOn(keyspace.ListKind, args[1:2], args[len(args)-1], 1)
}

// parseTimeout reads seconds, and rounds them up to milliseconds.
func parseTimeout(arg []byte) (time.Duration, error) {
	millis, ok := resp.ParseInt(arg)
	if ok && 0 <= millis && millis <= math.MaxInt32 {
		return timeoutOf(millis * 1000)
	}
	seconds, ok := parseFloat(arg)
	if !ok {
		return 0, Errorf("timeout is not a float or out of range")
	}
	millis, accuracy := seconds.Mul(seconds, big.NewFloat(1000)).Int64()
	if accuracy == big.Below && millis < math.MaxInt64 {
		millis++
	}
	return timeoutOf(millis)
}

// timeoutOf takes over a century for no limit.
func timeoutOf(millis int64) (time.Duration, error) {
	const century = int64(100 * 365 * 24 * time.Hour / time.Millisecond)
	switch {
	case millis < 0:
		return 0, Errorf("timeout is negative")
	case millis > math.MaxInt64-century:
		return 0, Errorf("timeout is out of range")
	case millis > century:
		return 0, nil
	}
	return time.Duration(millis) * time.Millisecond, nil
}

// unblocked adapts a command that may block, which is checked as its gateway would check it.
func unblocked(run func(*Request, Args) error) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		if _, err := LookupAny(args[0]).Block(args); err != nil {
			return err
		}
		return run(x, args)
	}
}

// blockingPop returns BLPOP, BRPOP, BZPOPMIN or BZPOPMAX.
func blockingPop(family keyspace.Kind, fromLast bool) func(*Request, Args) error {
	return unblocked(Removal(func(x *Request, args Args) error {
		return popFirst(x, family, args[1:len(args)-1], func(c *keyspace.Collection) {
			for _, item := range c.Pop(1, fromLast) {
				if family == keyspace.ListKind {
					x.Out = resp.AppendBulk(resp.AppendArray(x.Out, 2), c.Name)
					_ = x.Bulk(item)
				} else {
					x.Out = resp.AppendBulk(resp.AppendBulk(resp.AppendArray(x.Out, 3), c.Name), item[keyspace.ScoreLen:])
					_ = x.double(keyspace.ScoreOf(item).Float())
				}
			}
		})
	}))
}

// blockingMultiPop returns BLMPOP or BZMPOP.
func blockingMultiPop(family keyspace.Kind) func(*Request, Args) error {
	run := Removal(multiPop(family))
	return unblocked(func(x *Request, args Args) error { return run(x, args[1:]) })
}
