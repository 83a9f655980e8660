package audit

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	queueLength = 20_000
	windowSize  = 80 // of 20 bytes each, so that a collection outgrows one row
	largeBytes  = 48 << 10
	hotTTL      = 150 * time.Millisecond

	torn = -1 // stands for the version of an answer that no state could give
)

// form is one way to use a hot key. In its commands, @ stands for the tag, ITEM for a unique word and LARGE for a long one.
type form struct {
	commands [][]string
	answer   int // which reply counts
	version  func(reply) int
}

// kind is a use of a key in which every write raises a version by one, and every answer shows that version.
// A history of such a key can be judged exactly and without a search, however many clients share it.
type kind struct {
	name          string
	writes, reads []form
	fill          func(n string) []string // adds the nth entry of a queue beforehand
	contents      []string                // lists the ITEMs, if it keeps them
	ordered       bool                    // and does so in the order of their versions
	// A kind that expires has the version 2n-1 while its nth holder lives, and 2n afterwards.
	// A write that finds it alive changes nothing, and answers the negated version.
	expires bool
}

func plain(command string, version func(reply) int) form {
	return form{commands: [][]string{strings.Fields(command)}, version: version}
}

func script(verb, source string, version func(reply) int, args ...string) form {
	return form{commands: [][]string{append(cmd(verb, source, "1", "@k"), args...)}, version: version}
}

func transaction(version func(reply) int, commands ...string) form {
	f := form{commands: [][]string{cmd("MULTI")}, answer: len(commands) + 1, version: version}
	for _, command := range append(commands, "EXEC") {
		f.commands = append(f.commands, strings.Fields(command))
	}
	return f
}

func inDatabase(command string) form {
	return form{commands: [][]string{cmd("SELECT", "7"), strings.Fields(command), cmd("SELECT", "0")}, answer: 1, version: count}
}

// count reads a number, for which nil is 0.
func count(r reply) int {
	if r.null {
		return 0
	}
	n, err := strconv.Atoi(r.text)
	if err != nil || r.kind == '*' {
		return torn
	}
	return n
}

// lastCount reads the number that ends an array, for which an empty one is 0.
func lastCount(r reply) int {
	if len(r.items) == 0 {
		return 0
	}
	return count(r.items[len(r.items)-1])
}

func remaining(r reply) int { return queueLength - count(r) }

func firstCount(r reply) int {
	if len(r.items) == 0 {
		return torn
	}
	return count(r.items[0])
}

// window reads a collection that must hold exactly the latest versions.
func window(r reply) int {
	var held []int
	for _, item := range r.items {
		held = append(held, count(item))
	}
	if slices.Sort(held); len(held) == 0 {
		return 0
	}
	last := held[len(held)-1]
	if len(held) != min(last, windowSize) || held[0] != last-len(held)+1 || len(slices.Compact(held)) != min(last, windowSize) {
		return torn
	}
	return last
}

// framed reads a large value, which has its version at both ends.
func framed(r reply) int {
	if r.null {
		return 0
	}
	head, _, _ := strings.Cut(r.text, ":")
	if r.text != head+":"+filler()[:largeBytes]+":"+head {
		return torn
	}
	return count(reply{text: head})
}

// holder reads what expires, and then the number of its latest holder.
func holder(r reply) int {
	if len(r.items) != 2 {
		return torn
	}
	switch held, latest := count(r.items[0]), count(r.items[1]); held {
	case 0:
		return 2 * latest
	case latest:
		return 2*latest - 1
	}
	return torn
}

// acquire takes what has expired. The Lua fragments say whether it lives, count a holder, and set it to n.
func acquire(alive, latest, next, set string) []form {
	source := fmt.Sprintf("if %s then return 1 - 2 * %s end local n = %s %s return 2 * n - 1", alive, latest, next, set)
	return []form{script("EVAL", source, func(r reply) int { return r.number() }, fmt.Sprint(hotTTL.Milliseconds()))}
}

const (
	getHolders  = "redis.call('GET', '@n')"
	nextHolder  = "redis.call('INCR', '@n')"
	keyLives    = "redis.call('EXISTS', KEYS[1]) == 1"
	slideScript = `local n = redis.call('INCR', KEYS[1])
local new, old = string.format('%020d', n), string.format('%020d', math.max(n - ARGV[1], 0))
redis.call('RPUSH', '@list', new) redis.call('LTRIM', '@list', -ARGV[1], -1)
redis.call('SADD', '@set', new) redis.call('SREM', '@set', old)
redis.call('HSET', '@hash', new, 1) redis.call('HDEL', '@hash', old)
redis.call('ZADD', '@zset', n, new) redis.call('ZREMRANGEBYSCORE', '@zset', '-inf', n - ARGV[1])
return n`
)

// The first two share their keys' names, in different databases.
var kinds = []kind{{
	name: "string",
	writes: []form{plain("INCR @k", count), transaction(lastCount, "INCR @k"),
		script("EVAL", "local n = (redis.call('GET', KEYS[1]) or 0) + 1 redis.call('SET', KEYS[1], n) return n", count)},
	reads: []form{plain("GET @k", count), plain("MGET @none @k", lastCount), transaction(lastCount, "GET @k"),
		script("EVAL_RO", "return redis.call('GET', KEYS[1])", count), script("EVAL", "return redis.call('GET', KEYS[1])", count)},
}, {
	name:   "database",
	writes: []form{inDatabase("INCR @k")},
	reads:  []form{inDatabase("GET @k")},
}, {
	name:   "hash",
	writes: []form{plain("HINCRBY @k f 1", count)},
	reads:  []form{plain("HGET @k f", count), plain("HGETALL @k", lastCount)},
}, {
	name:   "score",
	writes: []form{plain("ZINCRBY @k 1 m", count)},
	reads:  []form{plain("ZSCORE @k m", count), plain("ZRANGE @k 0 -1 WITHSCORES", lastCount)},
}, {
	name:     "list",
	writes:   []form{plain("RPUSH @k ITEM", count)},
	reads:    []form{plain("LLEN @k", count)},
	contents: cmd("LRANGE", "@k", "0", "-1"), ordered: true,
}, {
	name:     "set",
	writes:   []form{transaction(lastCount, "SADD @k ITEM", "SCARD @k")},
	reads:    []form{plain("SCARD @k", count)},
	contents: cmd("SMEMBERS", "@k"),
}, {
	name:     "sorted set",
	writes:   []form{script("EVAL", "local n = redis.call('ZCARD', KEYS[1]) + 1 redis.call('ZADD', KEYS[1], n, ARGV[1]) return n", count, "ITEM")},
	reads:    []form{plain("ZCARD @k", count), plain("ZCOUNT @k -inf +inf", count)},
	contents: cmd("ZRANGE", "@k", "0", "-1"), ordered: true,
}, {
	name:   "queue",
	fill:   func(n string) []string { return cmd("RPUSH", "@k", n) },
	writes: []form{plain("LMOVE @k @done LEFT RIGHT", count)},
	reads:  []form{plain("LLEN @k", remaining), plain("LLEN @done", count), plain("LINDEX @done -1", count)},
}, {
	name:   "priority queue",
	fill:   func(n string) []string { return cmd("ZADD", "@k", n, n) },
	writes: []form{plain("ZPOPMIN @k", firstCount)},
	reads:  []form{plain("ZCARD @k", remaining), plain(fmt.Sprint("ZRANK @k ", queueLength), func(r reply) int { return remaining(r) - 1 })},
}, {
	name:   "window",
	writes: []form{script("EVAL", slideScript, count, fmt.Sprint(windowSize))},
	reads: []form{plain("LRANGE @list 0 -1", window), plain("SMEMBERS @set", window), plain("HKEYS @hash", window),
		plain("ZRANGE @zset 0 -1", window)},
}, {
	name:   "large",
	writes: []form{script("EVAL", "local n = redis.call('INCR', '@n') redis.call('SET', KEYS[1], n..':'..ARGV[1]..':'..n) return n", count, "LARGE")},
	reads:  []form{plain("GET @k", framed), plain("GET @n", count)},
}, {
	name: "expiring string", expires: true,
	writes: acquire(keyLives, getHolders, nextHolder, "redis.call('SET', KEYS[1], n, 'PX', ARGV[1])"),
	reads:  []form{plain("MGET @k @n", holder), transaction(holder, "GET @k", "GET @n")},
}, {
	name: "expiring field", expires: true,
	writes: acquire("redis.call('HEXISTS', KEYS[1], 'f') == 1", "redis.call('HGET', KEYS[1], 'n')", "redis.call('HINCRBY', KEYS[1], 'n', 1)",
		"redis.call('HSETEX', KEYS[1], 'PX', ARGV[1], 'FIELDS', 1, 'f', n)"),
	reads: []form{plain("HMGET @k f n", holder)},
}, {
	name: "expiring sorted set", expires: true,
	writes: acquire(keyLives, getHolders, nextHolder, "redis.call('ZINCRBY', KEYS[1], n, 'm') redis.call('PEXPIRE', KEYS[1], ARGV[1])"),
	reads: []form{transaction(holder, "ZSCORE @k m", "GET @n"),
		script("EVAL_RO", "return {redis.call('ZSCORE', KEYS[1], 'm'), "+getHolders+"}", holder)},
}}
