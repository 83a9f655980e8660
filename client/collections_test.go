package client

import (
	"fmt"
	"math"
	"testing"
	"time"
)

func TestCollectionsAndDatabases(t *testing.T) {
	ctx, first := t.Context(), InMemory()
	c, err := first.Database(15)
	if _, outOfRange := first.Database(16); err != nil || outOfRange == nil {
		t.Fatal(err, outOfRange)
	}
	_ = c.HSet(ctx, "h", map[string]string{"f": "v"})
	for i, step := range [][2]string{
		{fmt.Sprint(c.SAdd(ctx, "s", "a", "b")), "2 <nil>"},
		{fmt.Sprint(c.SRem(ctx, "s", "a", "c")), "1 <nil>"},
		{fmt.Sprint(c.SIsMember(ctx, "s", "b")), "true <nil>"},
		{fmt.Sprint(c.SMembers(ctx, "s")), "[b] <nil>"},
		{fmt.Sprint(first.SMembers(ctx, "s")), "[] <nil>"},
		{fmt.Sprint(c.Transaction(ctx, []string{"scard", "s"})), "[1] <nil>"},
		{fmt.Sprint(c.ZAdd(ctx, "z", Scored{"a", 1e21}, Scored{"b", math.Inf(-1)}, Scored{"c", 0.5})), "3 <nil>"},
		{fmt.Sprint(c.ZRange(ctx, "z", 0, -2)), "[{b -Inf} {c 0.5}] <nil>"},
		{fmt.Sprint(c.ZRem(ctx, "z", "c")), "1 <nil>"},
		{fmt.Sprint(c.ZRangeByScore(ctx, "z", 0, math.Inf(1), -1)), "[{a 1e+21}] <nil>"},
		{fmt.Sprint(c.ZScore(ctx, "z", "c")), "0 not found"},
		{fmt.Sprint(c.RPush(ctx, "l", "c", "d", "e")), "3 <nil>"},
		{fmt.Sprint(c.LPush(ctx, "l", "b", "a")), "5 <nil>"},
		{fmt.Sprint(c.LTrim(ctx, "l", 0, 3)), "<nil>"},
		{fmt.Sprintln(c.LPop(ctx, "l")), "a <nil>\n"},
		{fmt.Sprintln(c.RPop(ctx, "l")), "d <nil>\n"},
		{fmt.Sprint(c.LRange(ctx, "l", 0, -1)), "[b c] <nil>"},
		{fmt.Sprint(c.HExpire(ctx, "h", "f", time.Hour)), "true <nil>"},
		{fmt.Sprint(c.HExpire(ctx, "h", "g", time.Hour)), "false <nil>"},
	} {
		if step[0] != step[1] {
			t.Errorf("step %d: got %q, want %q", i, step[0], step[1])
		}
	}
}
