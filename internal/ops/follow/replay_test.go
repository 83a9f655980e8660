package follow

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// bench is a cluster in memory that follows streams from a test.
type bench struct {
	*Target
	t      *testing.T
	shards *commandtest.Cluster
}

func newBench(t *testing.T, shards int) *bench {
	c := commandtest.NewCluster(shards)
	return &bench{&Target{Cluster: c, Parallel: 4, Patience: time.Hour, Tell: func(string) {}}, t, c}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got the error %v, want one with %q", err, text)
	}
}

// start returns a new run, which is at the stream's beginning.
func (b *bench) start() *replayer {
	pact, _, err := b.planned(b.t.Context())
	must(b.t, err)
	pact, positions, err := b.shut(b.t.Context(), pact, []Part{{}})
	must(b.t, err)
	return &replayer{sink: newSink(b.Target, ingest.Author{Runner: pact.Runner}, 0), slots: slotSet(allSlots), doubtful: positions[0]}
}

func (b *bench) play(r *replayer, lines ...string) error {
	var stream []byte
	for _, line := range lines {
		stream = resp.AppendCommand(stream, strings.Fields(line)...)
	}
	in := bytes.NewReader(stream)
	err := r.replay(b.t.Context(), bufio.NewReader(in), func() bool { return in.Len() == 0 }, func(Checkpoint) {})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// want sends the command of a client that has sent READONLY.
func (b *bench) want(line, reply string) {
	b.t.Helper()
	args := command.Words(strings.Fields(line)...)
	body := command.Body(args)
	command.AddToProto(body, command.StaleReads)
	got, err := b.call(b.t.Context(), cluster.Point(cluster.Hash(args[1])), true, body)
	if must(b.t, err); !strings.HasPrefix(strings.Join(strings.Fields(string(got)), " ")+" ", reply+" ") {
		b.t.Fatalf("%s: got %q, want %q", line, got, reply)
	}
}

func (b *bench) sweep() {
	b.shards.Shard(0).Sweep(cluster.Millis(time.Now().UnixMilli()), nil, 1000)
}

// history returns random commands as a master would pass them on, and the digests of their keys, from one plain shard.
func history(t *testing.T, random *rand.Rand) (lines []string, keys []key, want map[key]digest) {
	forms := []string{
		"incr n#", "append t# x", "mset t# a t# b t# c", "del t# s#", "rpush l# # #", "sadd s# # #", "zincrby z# 1 #", "hincrby h# # 1",
		"rpoplpush l# l#", "lmove l# l# left right", "smove s# s# #", "rename h# h#", "copy z# z# replace", "sunionstore s# s# s#",
		"zunionstore z# 2 z# s#", "rpush l#" + strings.Repeat(" #", 600), "rename l# l#",
		"bitop xor t# t# t#", "pfadd p# # #", "pfmerge p# p# p#", "sort s# desc store l#", "msetex 2 t# a t# b keepttl",
	}
	plain := newBench(t, 1)
	for len(lines) < 250 {
		line := strings.Map(func(c rune) rune {
			if c == '#' {
				return '0' + random.Int32N(8)
			}
			return c
		}, forms[random.IntN(len(forms))])
		v, err := plain.ask(t.Context(), home, true, command.Words(strings.Fields(line)...))
		if err == nil && v.Kind != resp.Nil && (v.Int != 0 || !strings.HasPrefix(line, "smove") && !strings.HasPrefix(line, "copy")) {
			lines = append(lines, line)
		}
	}
	for i := range 7 * 8 {
		keys = append(keys, key{name: fmt.Sprintf("%c%d", "ntlszhp"[i/8], i%8)})
	}
	want, err := plain.digests(t.Context(), keys, digestOf)
	must(t, err)
	return lines, keys, want
}

func TestEachChangeAppliesOnceThroughKillsAndSplits(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			random, b := rand.New(rand.NewPCG(seed, 0)), newBench(t, 4)
			lines, keys, want := history(t, random)
			var left atomic.Int64
			killed := errors.New("killed")
			b.shards.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				n := left.Add(-1)
				if n <= 0 {
					return router.Result{Err: killed}
				} else if n%50 == 0 {
					b.shards.Split(call.To.First)
				}
				if result := apply(); n%7 != 0 {
					return result
				}
				return router.Result{Err: router.ErrUnknown}
			}
			for err, calls := killed, int64(0); err != nil; synctest.Wait() {
				left.Store(1 << 40)
				r := b.start()
				calls += 20 + random.Int64N(40)
				left.Store(calls)
				if err = b.play(r, lines...); err != nil && !errors.Is(err, killed) {
					t.Fatalf("got %v, want the run to end only by its kill", err)
				}
			}
			left.Store(1 << 40)
			got, err := b.digests(t.Context(), keys, digestOf)
			must(t, err)
			for _, k := range keys {
				if got[k] != want[k] {
					t.Errorf("seed %d: %v is %+v, want %+v", seed, k, got[k], want[k])
				}
			}
		})
	}
}

func TestNothingExpiresUntilTheClusterOpens(t *testing.T) {
	b := newBench(t, 1)
	r := b.start()
	must(t, b.play(r, "set session s pxat 5", "hset cart a 1 b 2", "pexpireat cart 5", "hset timed a 1", "hpexpireat timed 5 fields 1 a", "set gone 1 pxat 5"))
	b.sweep()
	must(t, b.play(r, "persist session", "hset cart c 3", "persist cart", "hpersist timed fields 1 a"))
	b.want("set session other", "-READONLY")
	b.want("eval return(1) 0", "-READONLY")
	must(t, Abandon(t.Context(), b.Target))
	if b.sweep(); b.shards.Shard(0).Keys != 3 {
		t.Errorf("got %d keys, want 3", b.shards.Shard(0).Keys)
	}
	b.want("append session s", ":2")
	b.want("hlen cart", ":3")
	b.want("hlen timed", ":1")
}

func TestOnlyTheLatestRunWritesAndOnlyUntilTheEnd(t *testing.T) {
	b := newBench(t, 1)
	first, second := b.start(), b.start()
	wantError(t, b.play(first, "incr n"), "taken over")
	must(t, b.play(second, "incr n"))
	pact, _, err := b.planned(t.Context())
	must(t, err)
	b.shards.Split(0)
	for i := range 40 {
		b.want(fmt.Sprint("incr k", i), "-READONLY")
	}
	var split atomic.Bool
	b.shards.Intercept = func(call router.Call, apply func() router.Result) router.Result {
		if call.To.First > 0 && !split.Swap(true) { // while the others open
			b.shards.Split(0)
		}
		return apply()
	}
	must(t, Abandon(t.Context(), b.Target))
	wantError(t, b.play(second, "incr n"), "cut over or abandoned")
	_, _, err = b.shut(t.Context(), pact, []Part{{}})
	wantError(t, err, "cut over or abandoned")
	for i := range 40 {
		b.want(fmt.Sprint("incr k", i), ":1")
	}
	b.want("incr n", ":2")
	wantError(t, Abandon(t.Context(), b.Target), "follows nothing")
	pact.Stage = ingest.Open
	_, _, err = b.shut(t.Context(), pact, []Part{{}})
	wantError(t, err, "needs an empty one")
}

func TestACutOverNeverOpensAHalfMadeCopy(t *testing.T) {
	b := newBench(t, 1)
	runner := b.start().author.Runner
	f := &Follower{To: b.Target, runner: runner, plan: plan{Job: runner, Parts: []Part{{Copied: true}}}, lags: []lag{nil}}
	must(t, (&tracker{f, 0}).forget(t.Context(), "new"))
	must(t, (&turn{to: b.Target, job: runner}).write(t.Context(), nil, []tally{{History: "new"}}))
	wantError(t, b.cutOver(Source{}, true), "new copy")
	wantError(t, f.save(t.Context()), "cut over or abandoned")
	b.want("incr n", "-READONLY")
	must(t, Abandon(t.Context(), b.Target))
	b.want("incr n", ":1")
}

func TestOnlyAnOperatorShutsOrOpens(t *testing.T) {
	b := newBench(t, 1)
	job := b.start().author.Runner
	for _, stage := range []ingest.Stage{ingest.Following, ingest.Ending, ingest.Open} {
		pact := ingest.Pact{Job: job, Runner: job + 1, Stage: stage}
		for _, args := range []command.Args{pact.Enter(), ingest.SwapCutOver(nil, []byte("notes"), nil)} {
			done := make(chan router.Result, 1)
			b.Submit(router.Call{To: home, Write: true, Body: command.Body(args), Done: func(r router.Result) { done <- r }})
			_, err := command.Reply((<-done).Body)
			wantError(t, err, "only an operator")
		}
	}
}

func TestAWaitForAShardIsExplained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, told := newBench(t, 1), ""
		b.Patience, b.Tell = 3*tellEvery, func(news string) { told += news }
		b.shards.Intercept = func(router.Call, func() router.Result) router.Result {
			return router.Result{Err: fmt.Errorf("%w: no room", router.ErrNotApplied)}
		}
		if wantError(t, Abandon(t.Context(), b.Target), "gave up"); strings.Count(told, "no room") != 3 {
			t.Errorf("got %q, want the cause three times", told)
		}
	})
}

// fakeMaster answers INFO, and CONFIG GET with one value.
func fakeMaster(t *testing.T, setting string) Source {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	addr := listener.Addr().String()
	go func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			go func() {
				in := bufio.NewReader(c)
				for v, _, err := readValue(in, 1); err == nil; v, _, err = readValue(in, 1) {
					reply := resp.AppendCommand(nil, fenceSetting, setting)
					switch string(v.Items[len(v.Items)-1].Text) {
					case "keyspace":
						reply = resp.AppendBulk(nil, "")
					case lagSetting:
						reply = resp.AppendCommand(nil, lagSetting, "10")
					case "cluster":
						reply = resp.AppendBulk(nil, "redis_version:7\nrole:master\nmaster_replid:"+addr+"\nrun_id:"+addr)
					}
					_, _ = c.Write(reply)
				}
				c.Close()
			}()
		}
	}()
	return Source{Addrs: []string{addr}}
}

// copied leaves the plan of a follower that has caught up, and returns its job.
func (b *bench) copied(from Source) uint64 {
	job := b.start().author.Runner
	f := &Follower{To: b.Target, runner: job, plan: plan{Job: job, Parts: []Part{{Slots: allSlots, Addrs: from.Addrs, History: from.Addrs[0], Copied: true}}}}
	must(b.t, f.save(b.t.Context()))
	return job
}

func TestAnotherSourceThanThePlansIsRefused(t *testing.T) {
	b, first, other := newBench(t, 1), fakeMaster(t, "0"), fakeMaster(t, "0")
	b.copied(first)
	_, err := newComparison(t.Context(), other, b.Target)
	wantError(t, err, "no part of that source")
	_, err = (&Follower{From: other, To: b.Target}).begin(t.Context())
	wantError(t, err, "no part of that source")
	for _, f := range []*Follower{{From: first, To: b.Target}, {From: other, To: b.Target, Afresh: true}} {
		_, err = f.begin(t.Context())
		must(t, err)
	}
}

func TestACutOverIsFinishedOnlyBehindItsFence(t *testing.T) {
	for setting, reply := range map[string]string{"999": ":1", "0": "-READONLY"} {
		b, from := newBench(t, 1), fakeMaster(t, setting)
		ending := ingest.Pact{Job: b.copied(from), Stage: ingest.Ending}
		_, err := b.ask(t.Context(), home, true, ending.Enter())
		must(t, err)
		if _, err = CutOver(t.Context(), from, b.Target, false); setting != "999" {
			wantError(t, err, "takes writes again")
		}
		b.want("incr n", reply)
	}
}

func TestAFlushTakesOnlyItsOwnKeysAndOnlyOnce(t *testing.T) {
	b := newBench(t, 2)
	lines := []string{"set a 1", "select 2", "set a 1", "flushdb", "incr b", "move b 0"}
	must(t, b.play(b.start(), lines[:5]...))
	r := b.start()
	must(t, b.play(r, lines...))
	b.want("get a", "$1 1")
	b.want("get b", "$1 1")
	r.slots = slotSet(fmt.Sprint(command.RedisSlot([]byte("a"))))
	must(t, b.play(r, "flushall"))
	b.want("exists a", ":0")
	b.want("exists b", ":1")
	wantError(t, b.play(r, "restore b 0 x"), "slot 3300")
}

func TestOldKeysStayUntilANewCopyIsWhole(t *testing.T) {
	b := newBench(t, 2)
	r := b.start()
	must(t, b.play(r, "set kept old", "set changed old", "set deleted old", "rpush list old"))
	load := func(names ...string) error {
		for _, name := range names {
			must(t, r.load(t.Context(), &command.Entry{Kind: command.StringEntry, Name: []byte(name), Values: command.Words("new"), Total: 1}))
		}
		return r.flush(t.Context())
	}

	err := r.replace(t.Context(), ingest.Wiped{DB: command.Databases, Slots: r.slots}, func() error { return errors.Join(load("changed", "passing"), errLink) })
	wantError(t, err, errLink.Error())
	b.want("get changed", "$3 new")
	b.want("get kept", "$3 old")
	b.want("llen list", ":1")

	must(t, r.replace(t.Context(), ingest.Wiped{DB: command.Databases, Slots: r.slots}, func() error {
		must(t, load("kept"))
		b.shards.Split(cluster.Hash([]byte("kept")))
		return load("changed")
	}))
	b.want("get kept", "$3 new")
	b.want("get changed", "$3 new")
	for _, name := range []string{"deleted", "passing", "list"} {
		b.want("exists "+name, ":0")
	}
}

func TestWhatCannotBeFollowedIsNamed(t *testing.T) {
	for line, want := range map[string]string{
		"VADD visitors 1": `["VADD" "visitors"]`, "sort a by w* store b": "does not name", "swapdb 0 1": "swapdb", "select 16": `["select" "16"]`, "function load x": "function",
		"lset list 0 x": `["lset" "list"] in database 0`, "cluster setslot 7 node x": "resharded",
		"set large " + strings.Repeat("x", command.MaxValueBytes+1): `["set" "large"]`,
	} {
		b := newBench(t, 1)
		wantError(t, b.play(b.start(), "ping", "xadd s maxlen = 5 limit 9 1-1 limit 2", "xtrim s minid = 0-1 limit 9", line), want)
	}
}

// Neither of these is flagged as a write, and each would store a row.
func TestNoClientChangesARowOfAShutShard(t *testing.T) {
	b := newBench(t, 1)
	r := b.start()
	must(t, b.play(r, "hset cart tea 1", "pexpireat cart 5"))
	order := command.Transaction(nil, [][]byte{command.Append(nil, "once", "token"), command.Append(nil, "incr", "orders")})
	for _, args := range []command.Args{command.Words("_watch", "cart"), order} {
		_, err := b.ask(t.Context(), home, true, args)
		wantError(t, err, "READONLY")
	}
	must(t, b.play(r, "persist cart"))
	must(t, Abandon(t.Context(), b.Target))
	b.want("hget cart tea", "$1 1")
	_, err := b.ask(t.Context(), home, true, order)
	must(t, err)
	b.want("get orders", "$1 1")
}

func TestAStrayKeysExpiryIsPassedOver(t *testing.T) {
	b := newBench(t, 1)
	r := b.start()
	must(t, b.play(r, "hset b field 1", "set a 1"))
	r.slots = slotSet("8192-16383") // with a, and without b
	must(t, b.play(r, "del b", "unlink b", "hdel b field", "del a"))
	b.want("exists b", ":1")
	b.want("exists a", ":0")
	wantError(t, b.play(r, "set b 1"), "resharded")
}

func TestAFeedsEditMayPassTheLimitOnItsKey(t *testing.T) {
	b := newBench(t, 1)
	r := b.start()
	replay := command.NewReplay()
	value := make([]byte, command.MaxValueBytes/2)
	for id := 1; id <= command.MaxCollectionBytes/len(value)+1; id++ {
		edit := append(command.Words("xadd", "events", fmt.Sprint(id), "f"), value)
		r.add(ingest.ChangeBy(0, edit[1], ingest.Admitted(edit)))
		must(t, r.flush(t.Context()))
		_, err := replay.Run(0, edit)
		must(t, err)
	}
	r.at.Position = r.position
	wantError(t, b.play(r, "xadd events 1000 f v"), "would exceed the limit")
}

func TestAFollowersOwnFeedHasEachWriteOfItsSource(t *testing.T) {
	b := newBench(t, 1)
	var records []string
	b.shards.Shard(0).Fed = func(encoded []byte) {
		must(t, (&change.Change{Records: encoded}).EachRecord(func(r *change.Record) error {
			records = append(records, fmt.Sprintf("%d %.10s", r.Kind, feedtest.Describe(r)))
			return nil
		}))
	}
	r := b.start()
	must(t, b.play(r, "set order new", "set order paid", "del order"))
	wantError(t, b.play(r, "set text a", "incr text"), "not an integer")
	if want := []string{"1 order new", "1 order paid", "3 order", "1 text a"}; !slices.Equal(records, want) {
		t.Errorf("the records are %q", records)
	}

	// Together these are more than one change of the feed can carry.
	r, records = b.start(), nil
	r.at.Position = 1 << 20
	must(t, b.play(r, append([]string{"setrange {t}a 4000000 x"}, slices.Repeat([]string{"copy {t}a {t}b replace"}, 5)...)...))
	if len(records) != 6 || slices.ContainsFunc(records, func(r string) bool { return r[0] != '1' }) {
		t.Errorf("the records are %q", records)
	}
}
