package detsim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// keyKind says which commands a key gets.
type keyKind int

const (
	register keyKind = iota
	counter
	session
	hash
	keyKinds
)

type key struct {
	name    string
	kind    keyKind
	shard   cluster.ShardID
	history []*operation
	// offered are the values that clients have tried to write.
	offered []string
}

// request is a command, less its key. Every value is written once only, so a
// write that should not have applied shows.
type request struct {
	verb, value string
	// expected is the value for IFEQ.
	expected string
	field    int
	// expires is a true time, or zero. With a lifetime it is that long after the
	// call, and the command gives only the lifetime.
	expires, lifetime time.Duration
	// bracketed puts a read on each side of a write, in one transaction as MULTI does.
	bracketed bool
	// scripted has a script make the call. It declares another key of the same tag, so
	// that no latch keeps other writes from the key while it runs.
	scripted bool
}

var fieldNames = [...]string{"a", "b"}

func (c request) writes() bool { return c.verb != "GET" && c.verb != "HMGET" }

func (c request) words(key string) []string {
	words := []string{c.verb, key}
	switch c.verb {
	case "SET", "INCRBY":
		words = append(words, c.value)
	case "HSET":
		words = append(words, fieldNames[c.field], c.value)
	case "HDEL":
		words = append(words, fieldNames[c.field])
	case "HMGET":
		words = append(words, fieldNames[:]...)
	case "PEXPIREAT":
		return append(words, fmt.Sprint(epoch.Add(c.expires)))
	}
	if c.expected != "" {
		words = append(words, "IFEQ", c.expected)
	}
	if c.lifetime != 0 {
		words = append(words, "PX", fmt.Sprint(c.lifetime.Milliseconds()))
	} else if c.expires != 0 {
		words = append(words, "PXAT", fmt.Sprint(epoch.Add(c.expires)))
	}
	return words
}

// bracket returns the read that goes around a write.
func (c request) bracket() request {
	if c.verb == "HSET" || c.verb == "HDEL" {
		return request{verb: "HMGET"}
	}
	return request{verb: "GET"}
}

func (c request) body(key string) []byte {
	if read := c.bracket().words(key); c.bracketed {
		return command.Body(read, c.words(key), read)
	}
	if c.scripted {
		return command.Body(append([]string{"EVAL", "return redis.call(unpack(ARGV))", "1", "{" + key + "}other"}, c.words(key)...))
	}
	return command.Body(c.words(key))
}

func (k *key) read() request {
	if k.kind == hash {
		return request{verb: "HMGET"}
	}
	return request{verb: "GET"}
}

func (w *world) drawCommand(k *key) request {
	if w.chance(0.45) {
		return k.read()
	}
	return w.drawWrite(k)
}

func (w *world) drawWrite(k *key) request {
	c := w.drawPlainWrite(k)
	c.scripted = !c.bracketed && w.chance(0.2)
	return c
}

func (w *world) drawPlainWrite(k *key) request {
	c := request{verb: "SET", value: fmt.Sprint("v", w.traffic.clock), bracketed: k.kind != session && w.chance(0.15)}
	switch {
	case k.kind == counter:
		return request{verb: "INCRBY", value: fmt.Sprint(1 + w.rand.IntN(1_000_000)), bracketed: c.bracketed}
	case w.chance(0.1):
		return request{verb: "DEL"}
	case k.kind == hash:
		c.verb, c.field = pick(w, "HSET", "HSET", "HDEL"), w.rand.IntN(len(fieldNames))
	case k.kind == session:
		c.expires = w.now + w.between(time.Millisecond, pick(w, 300*time.Millisecond, 3*time.Second, time.Hour))
		c.verb = pick(w, "SET", "SET", "PEXPIREAT")
		if c.verb == "SET" && w.chance(0.5) {
			c.lifetime = c.expires - w.now
		}
	case w.chance(0.5):
		c.expected = pick(w, k.offered[max(len(k.offered)-2, 0):]...)
	}
	k.offered = append(k.offered, c.value)
	return c
}

// operation is one call, as its client saw it.
type operation struct {
	request
	key     *key
	gateway string
	session cluster.NodeID
	// called and returned are on the traffic's clock.
	called, returned int64
	start, end       time.Duration
	reply            string
	err              error
	then             func()
	// punctual says that it must not see a key that has expired.
	punctual bool
}

func (op *operation) String() string {
	outcome := op.reply
	if op.err != nil {
		outcome = "error: " + op.err.Error()
	}
	return fmt.Sprintf("[%.6f, %.6f] %s %s -> %s", op.start.Seconds(), op.end.Seconds(), op.gateway, strings.Join(op.words(op.key.name), " "), outcome)
}

// value is the model of one key. A string is in the first field.
type value struct {
	fields [len(fieldNames)]string
	expiry expiry
}

const null = "nil"

// apply returns what Redis would make of a command, which gives the key an expiry if it sets one.
func (v value) apply(c request, set expiry) (next value, reply string) {
	if c.bracketed {
		c.bracketed = false
		next, reply = v.apply(c, set)
		_, before := v.apply(c.bracket(), set)
		_, after := next.apply(c.bracket(), set)
		return next, before + " " + reply + " " + after
	}
	count := func(yes bool) string { return map[bool]string{false: "0", true: "1"}[yes] }
	switch c.verb {
	case "GET":
		return v, cmp.Or(v.fields[0], null)
	case "HMGET":
		return v, cmp.Or(v.fields[0], null) + " " + cmp.Or(v.fields[1], null)
	case "DEL":
		return value{}, count(v != value{})
	case "PEXPIREAT":
		if v == (value{}) {
			return v, "0"
		}
		v.expiry = set
		return v, "1"
	case "INCRBY":
		sum, _ := strconv.Atoi(v.fields[0])
		amount, _ := strconv.Atoi(c.value)
		v.fields[0] = strconv.Itoa(sum + amount)
		return v, v.fields[0]
	case "HSET":
		reply, v.fields[c.field] = count(v.fields[c.field] == ""), c.value
		return v, reply
	case "HDEL":
		reply, v.fields[c.field] = count(v.fields[c.field] != ""), ""
		return v, reply
	}
	if c.expected != "" && c.expected != v.fields[0] {
		return v, null
	}
	return value{[2]string{c.value}, set}, "OK"
}

// model lets a key expire at any moment within its expiry, and lets a write
// with an unknown outcome apply or not.
var model = porcupine.NondeterministicModel{
	Init: func() []any { return []any{value{}} },
	Step: func(state, input, _ any) (next []any) {
		op, starts := input.(*operation), []value{state.(value)}
		if e := starts[0].expiry; op.punctual && e.latest != 0 && op.start > e.latest {
			starts[0] = value{}
		} else if e.earliest != 0 && op.end >= e.earliest {
			starts = append(starts, value{})
		}
		if op.err != nil {
			next = append(next, state)
		}
		for _, start := range starts {
			if after, reply := start.apply(op.request, op.expiry()); op.err != nil || reply == op.reply {
				next = append(next, after)
			}
		}
		return next
	},
	Equal: func(a, b any) bool { return a == b },
}

// checkTime is real time, and far more than any history has needed.
const checkTime = time.Minute

func (w *world) checkHistory() {
	for _, k := range w.traffic.keys {
		k.check()
	}
}

func (k *key) check() {
	switch k.linearizable(math.MaxInt64) {
	case porcupine.Ok:
		return
	case porcupine.Unknown:
		fail("the check of linearizability did not finish", "key %s, %d calls", k.name, len(k.history))
	}
	// Show the calls up to the first return that nothing explains.
	var culprit *operation
	for _, op := range k.history {
		if op.err == nil && (culprit == nil || op.returned < culprit.returned) && k.linearizable(op.returned) == porcupine.Illegal {
			culprit = op
		}
	}
	var lines []string
	for _, op := range k.history {
		if op.called < culprit.returned {
			lines = append(lines, op.String())
		}
	}
	fail("a key's history is not linearizable", "shard %d: nothing explains %v, after\n%s", k.shard, culprit, strings.Join(lines[max(len(lines)-25, 0):], "\n"))
}

// linearizable checks the history as it stood at a reading of the traffic's clock.
func (k *key) linearizable(until int64) porcupine.CheckResult {
	var history []porcupine.Operation
	for i, op := range k.history {
		returned := op.returned
		if op.returned > until {
			open := *op
			open.err = cmp.Or(op.err, router.ErrUnknown)
			op = &open
		}
		if op.called > until || errors.Is(op.err, router.ErrNotApplied) || (op.err != nil && !op.writes()) {
			continue
		}
		if op.err != nil {
			// It may land late, but not after its session's next write to the key.
			returned = math.MaxInt64
			for _, later := range k.history[i+1:] {
				if later.session == op.session && later.called > op.returned && later.writes() && later.err == nil {
					returned = min(returned, later.returned)
				}
			}
		}
		history = append(history, porcupine.Operation{Input: op, Call: op.called, Return: returned})
	}
	return porcupine.CheckOperationsTimeout(model.ToModel(), history, checkTime)
}
