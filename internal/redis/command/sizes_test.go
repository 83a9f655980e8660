package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestLargeKeysAreReportedAsTheyChange(t *testing.T) {
	s := newShard(t)
	after := func(words ...string) string {
		s.do(words...)
		if n := len(s.Last.Resized); n > 0 {
			return fmt.Sprint(string(s.Last.Resized[n-1].Key), " ", s.Last.Resized[n-1].After)
		}
		return ""
	}
	s.fill("cart", 5000)
	for _, step := range [][]string{{"hset", "cart", "f", "v"}, {"set", "page", strings.Repeat("x", 100_000)}} {
		if got, want := after(step...), step[1]+" "+s.do("memory", "usage", step[1]); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
		if got := after("del", step[1]); got != step[1]+" 0" {
			t.Errorf("after its deletion: %q", got)
		}
	}
	if got := after("set", "small", "v"); got != "" {
		t.Errorf("a small key was reported: %q", got)
	}
}

func TestFirstKey(t *testing.T) {
	queued := command.Transaction(nil, [][]byte{command.Append(nil, "incr", "n")})
	for want, args := range map[string]command.Args{
		"0 a true": command.Words("GET", "a"), "3 k true": command.DB(3).In(command.Words("eval", "return 1", "1", "k")),
		"2 n true": command.DB(2).In(queued), "0  false": command.Words("get"),
	} {
		db, key, ok := command.FirstKey(command.Body(args))
		if got := fmt.Sprintf("%d %s %v", db, key, ok); got != want {
			t.Errorf("%q: got %q, want %q", args, got, want)
		}
	}
	if _, _, ok := command.FirstKey(nil); ok {
		t.Error("an empty body has a key")
	}
}
