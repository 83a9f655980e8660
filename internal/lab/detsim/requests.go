package detsim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// keyKind says which commands a key gets.
type keyKind int

const (
	register keyKind = iota
	counter
	session
	hash
	unsortedSet
	sortedSet
	list
	keyKinds
)

// drawKind gives every run a key of each kind that some story needs.
func (w *world) drawKind(i int) keyKind {
	if i <= int(hash) {
		return keyKind(i)
	}
	return keyKind(w.rand.IntN(int(keyKinds)))
}

type key struct {
	// earlyBy is the world's.
	earlyBy time.Duration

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
	// args are the words after the key, for a command on a collection.
	args []string
	// expires is a true time, or zero. With a lifetime it is that long after the
	// call, and the command gives only the lifetime.
	expires, lifetime time.Duration
	// bracket is a read that goes on each side of a write, in one transaction as MULTI does.
	bracket *request
	// scripted has a script make the call. It declares another key of the same tag, so
	// that no latch keeps other writes from the key while it runs.
	scripted bool
}

// padding makes two items too much for their key's row, so that collections change their layout.
var padding = strings.Repeat("~", 600)

var (
	fieldNames  = []string{"a", "b"}
	memberNames = []string{"a", "b", "c" + padding, "d" + padding, "e" + padding}
	readVerbs   = []string{"GET", "HMGET", "SMEMBERS", "SISMEMBER", "SCARD", "ZRANGE", "ZRANK", "ZCARD", "LRANGE", "LLEN"}
)

// on makes a request of a command on a collection, less its key.
func on(verb string, args ...string) request { return request{verb: verb, args: args} }

func (c request) writes() bool { return !slices.Contains(readVerbs, c.verb) }

func (c request) words(key string) []string {
	words := append([]string{c.verb, key}, c.args...)
	switch c.verb {
	case "SET", "INCRBY":
		words = append(words, c.value)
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

// commands returns all that the request does, each with the key as its second word.
func (c request) commands(key string) [][]string {
	if c.bracket != nil {
		return [][]string{c.bracket.words(key), c.words(key), c.bracket.words(key)}
	}
	return [][]string{c.words(key)}
}

func (c request) body(key string) []byte {
	if c.scripted {
		return command.Body(append([]string{"EVAL", "return redis.call(unpack(ARGV))", "1", "{" + key + "}other"}, c.words(key)...))
	}
	return command.Body(c.commands(key)...)
}

// read returns the request for all that a key holds.
func (k *key) read() request {
	switch k.kind {
	case hash:
		return on("HMGET", fieldNames...)
	case unsortedSet:
		return on("SMEMBERS")
	case sortedSet:
		return on("ZRANGE", "0", "-1", "WITHSCORES")
	case list:
		return on("LRANGE", "0", "-1")
	}
	return request{verb: "GET"}
}

// drawRead also asks what a collection keeps beside its items: their number, and ways to find one.
func (w *world) drawRead(k *key) request {
	switch k.kind {
	case unsortedSet:
		return pick(w, k.read(), k.read(), on("SCARD"), on("SISMEMBER", pick(w, memberNames...)))
	case sortedSet:
		return pick(w, k.read(), k.read(), on("ZCARD"), on("ZRANK", pick(w, memberNames...)))
	case list:
		return pick(w, k.read(), k.read(), on("LLEN"), on("LRANGE", "1", "-2"))
	}
	return k.read()
}

func (w *world) drawCommand(k *key) request {
	if w.chance(0.45) {
		return w.drawRead(k)
	}
	return w.drawWrite(k)
}

func (w *world) drawWrite(k *key) request {
	c := w.drawPlainWrite(k)
	if k.kind != session && w.chance(0.15) {
		c.bracket = new(k.read())
	}
	c.scripted = c.bracket == nil && w.chance(0.2)
	return c
}

func (w *world) drawPlainWrite(k *key) request {
	c := request{verb: "SET", value: fmt.Sprint("v", w.traffic.clock)}
	switch {
	case k.kind == counter:
		return request{verb: "INCRBY", value: fmt.Sprint(1 + w.rand.IntN(1_000_000))}
	case w.chance(0.1):
		return request{verb: "DEL"}
	case k.kind == hash:
		field := pick(w, fieldNames...)
		return pick(w, on("HSET", field, c.value), on("HSET", field, c.value+padding), on("HDEL", field))
	case k.kind == unsortedSet:
		member := pick(w, memberNames...)
		return pick(w, on("SADD", member), on("SADD", member), on("SADD", member), on("SREM", member), on("SPOP"))
	case k.kind == sortedSet:
		member, score := pick(w, memberNames...), fmt.Sprint(1+w.rand.IntN(1_000_000))
		return pick(w, on("ZADD", score, member), on("ZINCRBY", score, member), on("ZINCRBY", score, member), on("ZREM", member), on("ZPOPMIN"))
	case k.kind == list:
		element := c.value + pick(w, "", padding)
		return pick(w, on("LPUSH", element), on("RPUSH", element), on("RPUSH", element), on("LPOP"), on("RPOP"), on("LTRIM", "-3", "-1"))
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
