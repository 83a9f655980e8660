package traffic

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"

	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// valueID names a value that was written, or is a counter's count.
type valueID uint32

const (
	absent  valueID = 0
	garbled valueID = math.MaxUint32
)

var cartLines = []string{"items", "address", "offers", "totals"}

// request is one command.
type request struct {
	key           keyID
	value, expect valueID
	kind          check.Kind
}

// answer is what came of a request.
type answer struct {
	result  valueID
	failure ErrorKind // empty on success
	detail  string
	// hangUp means that the connection is out of step, and must be closed.
	hangUp bool
	// restarted means that the connection failed because its gateway was restarted on purpose.
	restarted bool
}

func (k *keyspace) encodeAll(c *loadgen.Conn, requests []request, atomic bool) {
	if atomic {
		c.Command(1, "MULTI")
	}
	for _, r := range requests {
		k.encode(c, r)
	}
	if atomic {
		c.Command(1, "EXEC")
	}
}

func (k *keyspace) encode(c *loadgen.Conn, r request) {
	name, f, salt, size := k.name(r.key), k.family(r.key), k.salt(r.key, 0), k.size(r.key)
	format := k.format(r.key)
	switch {
	case r.kind == check.Read && f == cart:
		c.Command(2, "HGETALL").Text(name)
	case r.kind == check.Read:
		c.Command(2, "GET").Text(name)
	case r.kind == check.Add:
		c.Command(2, "INCR").Text(name)
	case r.kind == check.Swap:
		// With GET even a swap that loses says which value it saw.
		c.Command(6, "SET").Text(name).Formatted(format, salt, uint64(r.value), size).
			Text("IFEQ").Formatted(format, salt, uint64(r.expect), size).Text("GET")
	case f == cart:
		c.Command(2+2*len(cartLines), "HSET").Text(name)
		for i, line := range cartLines {
			c.Text(line).Formatted(format, k.salt(r.key, i), uint64(r.value), size/len(cartLines))
		}
	case f == session:
		c.Command(5, "SET").Text(name).Formatted(format, salt, uint64(r.value), size).
			Text("PX").Text(strconv.FormatInt(k.ttl(r.key, r.value).Milliseconds(), 10))
	default:
		c.Command(3, "SET").Text(name).Formatted(format, salt, uint64(r.value), size)
	}
}

// failureOf returns the failure that a reply states. It is Unexpected for any reply but the errors that a cluster may give.
func failureOf(reply loadgen.Reply) ErrorKind {
	switch {
	case reply.Type != '-':
	case bytes.HasPrefix(reply.Data, []byte("NOTAPPLIED")) && bytes.Contains(reply.Data, []byte(Refusal)):
		return Overloaded
	case bytes.HasPrefix(reply.Data, []byte("NOTAPPLIED")):
		return NotApplied
	case bytes.HasPrefix(reply.Data, []byte("UNKNOWN")):
		return Unknown
	}
	return Unexpected
}

// decodeTransaction reads a MULTI's replies, up to the head of EXEC's array. If the transaction
// failed, it returns the fate of all its requests. Otherwise their replies come next.
func decodeTransaction(c *loadgen.Conn, requests int) answer {
	outOfStep := func(reply loadgen.Reply) answer {
		return answer{failure: Unexpected, detail: "in a MULTI: " + reply.String(), hangUp: true}
	}
	for range 1 + requests { // OK, and then each QUEUED
		reply, err := c.Receive()
		if err != nil {
			return lost(err)
		}
		if reply.Type != '+' {
			return outOfStep(reply)
		}
	}
	reply, err := c.Receive()
	switch {
	case err != nil:
		return lost(err)
	case reply.Type == '*' && reply.N == int64(requests):
		return answer{}
	case reply.Type == '-':
		return answer{failure: failureOf(reply), detail: reply.String()}
	}
	return outOfStep(reply)
}

// decode reads the reply to a request.
func (k *keyspace) decode(c *loadgen.Conn, r request) answer {
	reply, err := c.Receive()
	if err != nil {
		return lost(err)
	}
	f := k.family(r.key)
	switch {
	case failureOf(reply) != Unexpected:
		return answer{failure: failureOf(reply), detail: reply.String()}
	case r.kind == check.Add:
		if reply.Type == ':' {
			return answer{result: count(reply.Data)}
		}
	case r.kind == check.Write:
		if (f == cart && reply.Type == ':') || (f != cart && reply.Type == '+' && string(reply.Data) == "OK") {
			return answer{}
		}
	case f == cart:
		if reply.Type == '*' {
			return k.decodeCart(c, r.key, int(reply.N))
		}
	case reply.Type == loadgen.Nil:
		return answer{result: absent}
	case reply.Type == '$' && f == counter:
		return answer{result: count(reply.Data)}
	case reply.Type == '$':
		return answer{result: identify(k.format(r.key), reply.Data, k.salt(r.key, 0), k.size(r.key))}
	}
	return answer{failure: Unexpected, detail: fmt.Sprintf("%s: %v", k.name(r.key), reply), hangUp: reply.Type != '-'}
}

// decodeCart wants every line once, and all from the same write.
func (k *keyspace) decodeCart(c *loadgen.Conn, key keyID, words int) answer {
	var (
		result     = absent
		line, seen int
	)
	for i := range words {
		word, err := c.Receive()
		if err == nil && word.Type != '$' {
			err = fmt.Errorf("%w: %v in a hash", loadgen.ErrProtocol, word)
		}
		if err != nil {
			return lost(err)
		}
		if i%2 == 0 {
			line = slices.Index(cartLines, string(word.Data))
			continue
		}
		id := identify(k.format(key), word.Data, k.salt(key, line), k.size(key)/len(cartLines))
		if line < 0 || seen&(1<<line) != 0 || (i > 1 && id != result) {
			result = garbled
			continue
		}
		result, seen = id, seen|1<<line
	}
	if words != 0 && words != 2*len(cartLines) {
		result = garbled
	}
	return answer{result: result}
}

func identify(format loadgen.Format, value []byte, salt uint64, size int) valueID {
	if id, ok := format.ID(value, salt, size); ok {
		return valueID(id)
	}
	return garbled
}

func count(text []byte) valueID {
	if n, err := strconv.ParseUint(string(text), 10, 32); err == nil && n > 0 {
		return valueID(n)
	}
	return garbled
}

// lost is the answer for a request whose connection failed.
func lost(err error) answer {
	kind := Broken
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		kind = Timeout
	case errors.Is(err, loadgen.ErrProtocol):
		kind = Unexpected
	}
	return answer{failure: kind, detail: err.Error(), hangUp: true}
}

func (a answer) outcome() check.Outcome {
	switch a.failure {
	case "":
		return check.Done
	case Overloaded, NotApplied, Unreachable, Dropped:
		return check.Refused
	}
	return check.Unknown
}
