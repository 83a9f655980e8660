package command_test

import (
	"fmt"
	"runtime/metrics"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// repeat returns some words, and then others n times, in which # counts from first by step.
func repeat(start, each string, n, first, step int) []string {
	words := strings.Fields(start)
	for i := range n {
		words = append(words, strings.Fields(strings.ReplaceAll(each, "#", fmt.Sprint(first+i*step)))...)
	}
	return words
}

func allocated() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// TestLargeCommands takes allocated bytes as the measure of a command's cost, since those do not depend on the machine.
func TestLargeCommands(t *testing.T) {
	const (
		tooManyRows, tooMuchMemory = "-ERR the request exceeds the limit of 1000000 rows", "-ERR the request exceeds the limit of 67108864 bytes of memory"
		// What may be spent before a command leaves the event loop, and in all.
		inlineBytes, largeBytes = 8 << 20, 256 << 20
	)
	s := newShard(t)
	for i := range 32 {
		s.do(repeat("zadd {t}z", "# m#", 10_000, i*10_000, 1)...)
		s.do(repeat("rpush {t}l", "x", 40_000, 0, 0)...)
	}
	for i := range 4 {
		s.do(repeat("sadd {t}s", "m#", 40_000, i*40_000, 1)...)
	}
	s.do(repeat("hsetex {t}h ex 1000 fields 30000", "m# v", 30_000, 0, 1)...)
	for i := range 700 {
		s.do(repeat(fmt.Sprint("sadd {t}k", i), "member#", 250, 0, 1)...)
	}
	s.do(repeat("zadd {t}small", "1 #", 90, 0, 1)...)
	words := strings.Fields
	for _, c := range []struct {
		words []string
		want  string
	}{
		{words("zremrangebyscore {t}z -inf 299999"), ":300000"},
		{words("zremrangebyrank {t}z 10 99999"), ":99990"},
		{words("zremrangebyrank {t}z 0 158999"), ":159000"},
		{words("zpopmax {t}z 159000"), "*318000"},
		{words("zrangestore {t}d {t}z 0 -1"), tooManyRows},
		{words("copy {t}z {t}d"), tooManyRows},
		{words("sunionstore {t}d {t}s"), tooManyRows},
		{words("spop {t}s 155000"), tooManyRows},
		{words("srandmember {t}s -900000"), tooMuchMemory},
		{words("ltrim {t}l 0 599999"), "+OK"},
		{words("lpop {t}l 500000"), "*500000"},
		{repeat("del", "{t}k#", 700, 0, 1), ":700"},
		{repeat("zunion 45000", "{t}small", 45_000, 0, 0), tooMuchMemory},
		{repeat("zrem {t}z", "m#", 50_000, 0, 6), ":50000"},
		{repeat("srem {t}s", "m#", 50_000, 0, 1), ":50000"},
		{repeat("hdel {t}h", "m#", 30_000, 0, 1), ":30000"},
		{repeat("zadd {t}z", "# n#", 32_000, 0, 10), ":32000"},
		{repeat("lpush {t}l", "x", 65_000, 0, 0), ":1345000"},
		{repeat("hsetex {t}h pxat 1 fields 30000", "m# v", 30_000, 0, 1), ":1"},
	} {
		name, body := strings.Join(c.words[:min(len(c.words), 4)], " "), command.Body(c.words)
		for lane, most := range map[eval.Lane]uint64{eval.Inline: inlineBytes, eval.Large: largeBytes} {
			call, _ := callOn(&rows.Overlay{Top: s.Rows, Base: rows.Empty{}}, lane)
			call.Now, call.Stamp, call.Format = s.now, 1<<40, s.Format
			before := allocated()
			reply := command.NewEvaluator(script.New).Evaluate(call, body)
			if spent := allocated() - before; spent > most+uint64(2*32*len(c.words)) { // the arguments are listed first
				t.Errorf("%s allocated %d MiB in lane %d", name, spent>>20, lane)
			}
			if !call.Unfinished && !strings.HasPrefix(string(reply), c.want) {
				t.Errorf("%s: got %.80q in lane %d, want %s", name, reply, lane, c.want)
			}
		}
	}
	s.expect("300000", "zremrangebyrank", "{t}z", "1", "300000")
	s.expect("*[$m0 $m300001]", "zrange", "{t}z", "0", "1")
	s.expect("*[$0 nil $319999]", "zmscore", "{t}z", "m0", "m1", "m319999")
}
