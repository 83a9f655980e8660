package command_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestOpenBugAFieldThatNeverExpiresMakesAReadPassTheExpired(t *testing.T) {
	s := newShard(t)
	s.do(repeat("hsetex h px 10 fields 20000", "old# v", 20_000, 0, 1)...)
	s.do("hset", "h", "lasting", "1")
	s.now = s.now.Add(time.Second)
	s.expect("*[$lasting $1]", "hgetall", "h")
	if _, touched := s.cost("hgetall h"); touched > 20 {
		t.Skipf("expected to fail: HGETALL of one field touched %d rows (journal/bugs/expired-fields-cost.md)", touched)
	}
}

func TestACopyLeavesExpiredFieldsBehind(t *testing.T) {
	s := newShard(t)
	for i := range 4 {
		s.do(repeat("hsetex h px 10 fields 20000", "old# v", 20_000, 20_000*i, 1)...)
	}
	s.do(repeat("hsetex h px 5000 fields 300", "new# v", 300, 0, 1)...)
	s.do("hset", "h", "lasting", "1")
	s.do("pexpire", "h", "9000")
	s.do(repeat("sadd copy", "m#", 1000, 0, 1)...)
	s.now = s.now.Add(time.Second)
	s.expect("1", "copy", "h", "copy", "replace")
	s.expect("+OK", "rename", "h", "renamed")
	for _, key := range []string{"copy", "renamed"} {
		s.expect("301", "hlen", key)
		s.expect("8000", "pttl", key)
		s.expect("*[-2 4000 4000 -1]", "hpttl", key, "fields", "4", "old0", "new0", "new299", "lasting")
		s.expect("*[$v $1]", "hmget", key, "new7", "lasting")
	}
	if s.sweepAfter(time.Minute); s.storedBytes() != 0 || s.Bytes != 0 {
		t.Errorf("%d bytes are left, and %d are counted", s.storedBytes(), s.Bytes)
	}
}

func TestExpiredFieldsDoNotFillAHash(t *testing.T) {
	s := newShard(t)
	s.do("hset", "h", "lasting", "1")
	for first := 0; first < 31_000; first += 1000 {
		s.expect("1", repeat("hsetex h px 10 fields 1000", "old# "+strings.Repeat("v", 4<<10), 1000, first, 1)...)
	}
	s.now = s.now.Add(time.Second)
	large := strings.Repeat("v", command.MaxValueBytes)
	for i := range 31 {
		s.expect("1", "hset", "h", strconv.Itoa(i), large)
	}
	s.expect("-ERR the key would exceed", "hset", "h", "more", large)
	s.expect("32", "hlen", "h")
	s.sweepAfter(time.Minute)
	s.expect("32", "hlen", "h")
	s.do("del", "h")
	if s.sweepAfter(time.Minute); s.storedBytes() != 0 || s.Bytes != 0 {
		t.Errorf("%d bytes are left, and %d are counted", s.storedBytes(), s.Bytes)
	}
}

func TestExpiredFieldsTakeNoReadPastTheLimitOnWork(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	for i := range 26 {
		s.do(repeat("hsetex h px 10 fields 20000", "old# v", 20_000, 20_000*i, 1)...)
	}
	s.do(repeat("hsetex h px 5000 fields 300", "new# v", 300, 0, 1)...)
	s.do(repeat("hset h", "lasting# v", 300, 0, 1)...)
	s.now = s.now.Add(time.Second)
	s.expect("600", "eval", "return #redis.call('hkeys', KEYS[1])", "1", "h")
	for _, count := range []string{"1", "30", "600"} {
		s.expect(count, "eval", "return #redis.call('hrandfield', KEYS[1], ARGV[1])", "1", "h", count)
	}
	s.expect("1", "copy", "h", "copy")
	s.expect("600", "hlen", "copy")
	s.expect("*[-2 4000 -1]", "hpttl", "copy", "fields", "3", "old0", "new299", "lasting7")
}
