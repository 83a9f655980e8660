package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// These requests are small, and so are their replies. What they read on the way is not.
func TestWhatARequestReadsCountsAsItsMemory(t *testing.T) {
	const (
		tooMuchMemory = "-ERR the request exceeds the limit of 67108864 bytes of memory"
		// What may be allocated in a lane that many requests share, and in all.
		lightBytes, largeBytes = 8 << 20, 128 << 20
	)
	long := func(i int) string { return fmt.Sprint(i%10, strings.Repeat("m", command.MaxKeyBytes-1)) }
	s := newShard(t)
	for i := range 10 {
		s.do("sadd", "{t}s", long(i))
		s.do("sadd", "{t}other", long(i)[:2000])
		s.do("zadd", "{t}z", "1", long(i))
	}
	for range 50 {
		s.do(repeat("rpush {t}l", "1", 40_000, 0, 0)...)
	}
	for _, c := range []struct {
		words []string
		want  string
	}{
		{repeat("sinter", "{t}s", 20_000, 0, 0), tooMuchMemory},
		{repeat("sinterstore {t}d", "{t}s", 20_000, 0, 0), tooMuchMemory},
		{repeat("sdiff {t}s", "{t}other", 20_000, 0, 0), tooMuchMemory},
		{repeat("zintercard 1000", "{t}z", 1000, 0, 0), tooMuchMemory},
		{repeat("zdiff 20001 {t}z", "{t}other", 20_000, 0, 0), tooMuchMemory},
		{repeat("sintercard 150", "{t}s", 150, 0, 0), ":10"},
		{[]string{"eval", "for i = 1, 9000 do redis.call('sscan', KEYS[1], 0, 'match', 'x', 'count', 1) end", "1", "{t}s"}, tooMuchMemory},
		{[]string{"eval", "return #redis.call('lrange', KEYS[1], 0, -1)", "1", "{t}l"}, "-ERR "},
	} {
		name, body := fmt.Sprintf("%.60s", c.words[:3]), command.Body(c.words)
		for lane, most := range map[eval.Lane]uint64{eval.Light: lightBytes, eval.Long: largeBytes} {
			call, _ := callOn(&rows.Overlay{Top: s.Rows, Base: rows.Empty{}}, lane)
			call.Now, call.Stamp, call.Format = s.now, 1<<40, s.Format
			before := allocated()
			reply := command.NewEvaluator(script.New).Evaluate(call, body)
			if c.words[0] == "eval" {
				most *= 4 // for its own memory, and the garbage of reading a long list
			}
			if spent := allocated() - before; spent > most {
				t.Errorf("%s allocated %d MiB in lane %d", name, spent>>20, lane)
			}
			if !call.Unfinished && !strings.HasPrefix(string(reply), c.want) {
				t.Errorf("%s: got %.80q in lane %d, want %s", name, reply, lane, c.want)
			}
		}
	}
}
