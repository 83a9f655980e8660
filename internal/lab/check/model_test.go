package check

import (
	"strings"
	"testing"
)

// Each story is calls made one after another, as "COMMAND = REPLY". A reply of ? is unknown.
func TestModelOfEachType(t *testing.T) {
	for story, want := range map[string]Verdict{
		"HSET a 1 = 1; HSET a 2 = 0; HMGET a b = 2 nil; HDEL a = 1; EXISTS = 0": Linearizable,
		"HSET a 1 = 1; HSET b 2 = 1; HMGET a b = nil 2":                         Violated,

		"SADD b = 1; SADD a = 1; SADD a = 0; SMEMBERS = b a; SPOP = b; SISMEMBER a = 1; SREM a = 1; SPOP = nil": Linearizable,
		"SADD a = 1; SADD b = 1; SPOP = ?; SMEMBERS = a":                                                        Linearizable,
		"SADD a = 1; SADD b = 1; SPOP = ?; SCARD = 0":                                                           Violated,
		"SADD a = 1; SADD b = 1; SPOP = a; SMEMBERS = a":                                                        Violated,
		"SADD a = 1; SMEMBERS =":                                                                                Violated,

		"ZADD 5 a = 1; ZADD 3 b = 1; ZINCRBY 2 b = 5; ZRANGE 0 -1 WITHSCORES = a 5 b 5; ZRANK b = 1; ZPOPMIN = a 5; ZREM b = 1; ZPOPMIN =": Linearizable,
		"ZADD 5 a = 1; ZADD 3 b = 1; ZPOPMIN = a 5":     Violated,
		"ZINCRBY 2 a = ?; ZRANGE 0 -1 WITHSCORES = a 4": Violated,

		"RPUSH a = 1; LPUSH b = 2; RPUSH c = 3; LRANGE 1 9 = a c; LTRIM -2 -1 = OK; LPOP = a; RPOP = c; RPOP = nil; LLEN = 0": Linearizable,
		"RPUSH a = ?; RPUSH b = 1; LRANGE 0 -1 = b a": Linearizable,
		"RPUSH a = ?; LRANGE 0 -1 = a a":              Violated,
		"RPUSH a = 1; LPOP = a; LPOP = a":             Violated,
	} {
		var calls []Call
		for i, line := range strings.Split(story, ";") {
			command, reply, _ := strings.Cut(line, "=")
			c := Call{Commands: [][]string{strings.Fields(command)}, Replies: [][]string{strings.Fields(reply)}, Called: int64(2 * i), Returned: int64(2*i + 1)}
			if reply == " ?" {
				c.Outcome, c.Returned = Unknown, Never
			}
			calls = append(calls, c)
		}
		if got, _ := Search(calls, defaultSteps); got != want {
			t.Errorf("%s: got %v, want %v", story, got, want)
		}
	}
}
