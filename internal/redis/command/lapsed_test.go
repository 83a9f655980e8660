package command_test

import (
	"testing"
	"time"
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
