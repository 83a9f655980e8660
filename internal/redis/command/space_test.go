package command_test

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// A machine that is down to its last room refuses a write whose StoredBytes pass what it frees.
func TestOnlyRemovalsStoreNoMoreThanTheyFree(t *testing.T) {
	s := newShard(t)
	for _, family := range []string{"hash", "set", "zset", "list"} {
		s.fillWith(family, "{t}"+family, 2000)
	}
	s.do("set", "{t}string", "a long enough value")
	s.do("hset", "{t}small", "a", "1", "b", "2", "c", "3")
	s.do("set", "{t}a", "1")
	s.do("set", "{t}b", "1")
	s.do("move", "{t}a", "1")
	s.do("move", "{t}b", "1")
	check := func(line string, removal bool) {
		reply := s.do(strings.Fields(line)...)
		if e := s.Last; reply[0] == '-' || (e.StoredBytes <= max(e.ExcusedBytes-e.AddedBytes, 0)) != removal {
			t.Errorf("%s gave %.40s, with %+v", line, reply, e.Effects)
		}
	}
	for _, line := range []string{"set {t}string shorter-by-a-little", "set {t}string a-bit-shorter", "lset {t}list 0 x", "hset {t}hash " + nth(1) + " x"} {
		check(line, false)
	}
	for _, line := range []string{"lpop {t}list", "ltrim {t}list 0 99", "zpopmin {t}zset", "spop {t}set", "hdel {t}hash " + nth(1), "hexpire {t}small 0 fields 1 a", "hgetex {t}small pxat 1 fields 1 b", "del {t}zset", "unlink {t}hash", "getdel {t}string"} {
		check(line, true)
	}
	s.Evaluate(s.now, true, command.Body(command.DB(1).In(command.Words("del", "{t}a"))))
	if e := s.Last; e.AddedKeys != -1 || e.StoredBytes != 0 {
		t.Errorf("a removal from another database has %+v", e.Effects)
	}
}

func TestALongerStampIsNoGrowth(t *testing.T) {
	s := newShard(t)
	lines := []string{"set {t}order cooking", "set {t}stock 500", "hset {t}cart pizza 1", "rpush {t}list a"}
	for _, line := range lines {
		s.do(strings.Fields(line)...)
	}
	for range 20_000 {
		s.do("set", "{t}other", "x")
	}
	for _, line := range []string{"set {t}order onroute", "decr {t}stock", "hset {t}cart pizza 2", "lset {t}list 0 b"} {
		if s.do(strings.Fields(line)...); s.Last.AddedBytes <= 0 || s.Last.AddedBytes != s.Last.ExcusedBytes {
			t.Errorf("%s has %+v", line, s.Last.Effects)
		}
	}
}
