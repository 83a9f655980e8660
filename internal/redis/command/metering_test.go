package command_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// emptyScores returns the payload of a sorted set without scores, in which every 3 bytes expand to 264.
func emptyScores(copies int) string {
	size := uint32(6 + 4 + 264*copies + 1)
	start := append(binary.LittleEndian.AppendUint32(nil, size), "\xff\xff\x01\x01\x80\x01"...)
	packed := slices.Concat([]byte{byte(len(start) - 1)}, start, []byte(strings.Repeat("\xe0\xff\x03", copies)+"\x00\xff"))
	lengths := binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint32([]byte("\x11\xc3\x80"), uint32(len(packed))), 0x80), size)
	return string(rdb.FinishPayload(append(lengths, packed...)))
}

func TestAMalformedPayloadIsPaidFor(t *testing.T) {
	restore := []string{"restore", "k", "0", emptyScores(1000)}
	call, _ := callOn(rows.Empty{}, eval.Inline)
	before := allocated()
	command.NewEvaluator(script.New).Evaluate(call, command.Body(slices.Repeat([][]string{restore}, 30)...))
	if spent := allocated() - before; !call.Unfinished || spent > 4<<20 {
		t.Errorf("the event loop allocated %d MiB, and left the rest: %t", spent>>20, call.Unfinished)
	}
	s := newShard(t)
	s.expect("-ERR Bad data format", restore...)
	s.expect("-ERR the request exceeds the limit", "eval", "for i = 1, 100 do redis.pcall('restore', KEYS[1], 0, ARGV[1]) end", "1", "k", emptyScores(15_000))
}

func TestSlowNumbersLeaveTheEventLoop(t *testing.T) {
	// Each ends in an error, so it does nothing but read its numbers.
	for number, slow := range map[string]bool{"1e-320": true, "1e-120": false, "0.12345678901234567": false, "0": false} {
		for _, commands := range [][][]string{
			{append(repeat("zadd z", number+" m#", 1000, 0, 1), "bad", "m")},
			{slices.Concat(repeat("zunion 500", "z", 500, 0, 0), repeat("weights", number, 500, 0, 0), []string{"bad"})},
			slices.Repeat([][]string{{"zcount", "z", number, "bad"}}, 1000),
		} {
			call, _ := callOn(rows.Empty{}, eval.Inline)
			if command.NewEvaluator(script.New).Evaluate(call, command.Body(commands...)); call.Unfinished != slow {
				t.Errorf("%s of %s left the event loop: %t", commands[0][0], number, call.Unfinished)
			}
		}
	}
	newShard(t).expect("5000", repeat("zadd z", "1e-320 m#", 5000, 0, 1)...)
}

func TestARowThatIsWrittenAgainCountsOnce(t *testing.T) {
	s := newShard(t)
	s.do(repeat("zadd z", "# m#", 20_000, 0, 1)...)
	call, _ := callOn(&rows.Overlay{Top: s.Rows, Base: rows.Empty{}}, eval.Long)
	call.Now, call.Stamp, call.Format = s.now, 1<<40, s.Format
	const count = "for i = 1, 20000 do redis.call('zincrby', KEYS[1], 1, 'm0') end return redis.call('zscore', KEYS[1], 'm0')"
	reply := command.NewEvaluator(script.New).Evaluate(call, command.Body([]string{"eval", count, "1", "z"}))
	if string(reply) != "$5\r\n20000\r\n" || call.Tx.Size() > 1<<20 {
		t.Errorf("it gave %.100q, and counts as %d bytes written", reply, call.Tx.Size())
	}
}

func TestAScanOfAnEmptyDatabaseEndsItsPages(t *testing.T) {
	c := commandtest.NewCluster(2001)
	asked := 0
	k := command.Keyspace{Map: c.Map, Ask: func(shard cluster.HashRange, _ bool, args command.Args) (resp.Value, error) {
		asked++
		return command.Reply(c.Shard(c.Map().ShardOf(shard.First)).Evaluate(1, false, command.Body(args)))
	}}
	if cursor, _, err := k.Scan(command.Words("0")); err != nil || cursor == 0 || asked > 300 {
		t.Errorf("it asked %d shards, and gave the cursor %d: %v", asked, cursor, err)
	}
}

func TestARangeOfFewLongMembersIsRemoved(t *testing.T) {
	s := newShard(t)
	for i := range 40 {
		s.do(repeat("zadd z", "# #"+strings.Repeat("x", 16_000), 100, 100*i, 1)...)
	}
	s.expect("1900", "zremrangebyscore", "z", "0", "(1900")
	s.expect("*[nil $1900]", "zmscore", "z", "1899"+strings.Repeat("x", 16_000), "1900"+strings.Repeat("x", 16_000))
	s.expect("2100", "zcard", "z")
}

func TestAnAbsentKeyIsCheckedByItsOwnDeletion(t *testing.T) {
	var share command.Share
	share.Add(0, command.Words("get", "k"))
	for _, c := range []struct {
		cameAndWent string
		// stored means that a checkpoint has since taken the deletions out of memory.
		stored bool
		want   string
	}{{"other", false, ":1\r\n"}, {"k", false, ":0\r\n"}, {"k", true, ":0\r\n"}} {
		s := newShard(t)
		_, versions, _ := share.Replies(s.Evaluate(s.now, false, share.ReadBody(resp.RESP2)))
		s.do("set", c.cameAndWent, "v")
		s.do("del", c.cameAndWent)
		call, _ := callOn(&rows.Overlay{Top: s.Rows, Base: rows.Empty{}}, eval.Inline)
		if c.stored {
			call, _ = callOn(rows.Empty{}, eval.Inline)
			call.Stored = s.Last.Index
		}
		call.Deleted = s.Last.Index
		if got := command.NewEvaluator(script.New).Evaluate(call, command.CheckBody(versions, 0, 0)); string(got) != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
