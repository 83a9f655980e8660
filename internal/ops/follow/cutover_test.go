package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/rdb/rdbtest"
)

func TestMain(m *testing.M) {
	longestWait = time.Minute
	os.Exit(m.Run())
}

// proxy stands before a server, and holds back the first packet that has some text.
type proxy struct {
	Source
	held, release, delivered chan struct{}
}

func newProxy(to *live, text string) *proxy {
	t := to.t
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &proxy{Source{Addrs: []string{listener.Addr().String()}}, make(chan struct{}), make(chan struct{}), make(chan struct{})}
	var caught atomic.Bool
	carry := func(near, far net.Conn) {
		var replies sync.WaitGroup
		replies.Go(func() { _, _ = io.Copy(near, far); _, _ = io.Copy(io.Discard, far); near.Close(); far.Close() })
		packet := make([]byte, 1<<16)
		for n, err := near.Read(packet); err == nil; n, err = near.Read(packet) {
			if bytes.Contains(packet[:n], []byte(text)) && !caught.Swap(true) {
				close(p.held)
				defer close(p.delivered)
				select {
				case <-p.release:
				case <-t.Context().Done():
				}
			}
			_, _ = far.Write(packet[:n])
		}
		_ = far.(*net.TCPConn).CloseWrite()
		replies.Wait()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to.addr); err == nil {
				go carry(near, far)
			} else {
				near.Close()
			}
		}
	}()
	return p
}

const raising, lowering = fenceSetting + "\r\n$3\r\n999", fenceSetting + "\r\n$1\r\n0"

func (b *bench) beginCutOver(from Source) (interrupt func(), ended chan error) {
	ctx, interrupt := context.WithCancel(b.t.Context())
	b.t.Cleanup(interrupt)
	ended = make(chan error, 1)
	go func() { _, err := CutOver(ctx, from, b.Target, false); ended <- err }()
	return interrupt, ended
}

// tapped is a cluster whose calls a test sees first, and may fail.
type tapped struct {
	Cluster
	tap func(router.Call) error
}

func (c tapped) Submit(calls ...router.Call) {
	for _, call := range calls {
		if err := c.tap(call); err != nil {
			call.Done(router.Result{Err: err})
		} else {
			c.Cluster.Submit(call)
		}
	}
}

func (b *bench) tapping(tap func(router.Call) error) *bench {
	return &bench{&Target{Cluster: tapped{b.Cluster, tap}, Parallel: 1, Patience: b.Patience, Tell: b.Tell}, b.t, b.shards}
}

// onceFenced returns a bench that calls do at each request while a server is fenced.
func (b *bench) onceFenced(s *live, do func() error) *bench {
	return b.tapping(func(router.Call) error {
		if got, _ := s.try("config get " + fenceSetting); strings.Contains(got, "999") {
			return do()
		}
		return nil
	})
}

var errKilled = errors.New("killed")

func followedServer(t *testing.T) (*bench, *run, *live) {
	t.Parallel()
	b, source := newBench(t, 2), startValkey(t)
	source.do("set cart 1")
	return b, b.follow(named(source)), source
}

func TestALateFenceDoesNotOutliveItsLifting(t *testing.T) {
	b, _, source := followedServer(t)
	p := newProxy(source, raising)
	b.launch(&Follower{From: p.Source, Afresh: true}).awaitPlan("the proxy", func(part Part) bool { return part.Copied && part.Addrs[0] == p.Addrs[0] })
	interrupt, ended := b.beginCutOver(p.Source)
	<-p.held
	interrupt()
	wantError(t, <-ended, "canceled")
	close(p.release)
	<-p.delivered
	source.want("set cart 2", "OK")
	b.want("set cart 3", "-READONLY")
}

func TestASlowCutOverDoesNotLiftTheFenceOfAnother(t *testing.T) {
	for name, text := range map[string]string{"raising": raising, "lowering": lowering} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, source := newBench(t, 2), startValkey(t)
			p, slow := newProxy(source, text), b
			if b.follow(p.Source); text == lowering {
				var failed atomic.Bool
				slow = b.onceFenced(source, func() error {
					if failed.Swap(true) {
						return nil
					}
					return errKilled
				})
			}
			_, ended := slow.beginCutOver(p.Source)
			<-p.held
			must(t, b.cutOver(p.Source, false))
			close(p.release)
			err := <-ended
			<-p.delivered
			source.want("set cart 2", "NOREPLICAS")
			wantError(t, err, "another cut-over")
			b.want("set cart 3", "+OK")
		})
	}
}

func TestARerunSettlesWhatAKilledCutOverLeft(t *testing.T) {
	for _, end := range []string{"the cluster", "the source"} {
		t.Run(end, func(t *testing.T) {
			b, _, source := followedServer(t)
			var dead atomic.Bool
			wantError(t, b.tapping(func(call router.Call) error {
				if dead.Load() || bytes.Contains(call.Body, []byte("Process")) { // which only a decision has
					dead.Store(true)
					return errKilled
				}
				return nil
			}).cutOver(named(source), false), "still refuses writes")
			source.want("set cart 2", "NOREPLICAS")
			if end == "the cluster" {
				must(t, b.cutOver(named(source), false))
				b.want("incr cart", ":2")
				source.kill()
				source.start()
				source.want("set cart 2", "READONLY")
				return
			}
			source.do("debug populate 1 unsent") // of which no replica hears
			wantError(t, b.cutOver(named(source), false), "unsent:0")
			source.want("set cart 2", "OK")
			b.want("set cart 3", "-READONLY")
		})
	}
}

func TestARerunNoticesAFenceThatWasLiftedAndRaised(t *testing.T) {
	for _, meanwhile := range []string{"nothing", "a save", "a write"} {
		t.Run(meanwhile, func(t *testing.T) {
			b, _, source := followedServer(t)
			wantError(t, b.tapping(func(call router.Call) error {
				if bytes.Contains(call.Body, []byte("_pact")) && call.To.First == 0 {
					return errKilled
				}
				return nil
			}).cutOver(named(source), false), "run this again")
			source.want("set cart 2", "NOREPLICAS")
			switch meanwhile {
			case "a write":
				source.do("config set "+fenceSetting+" 0", "set order 1", "config set "+fenceSetting+" 999")
				wantError(t, b.cutOver(named(source), false), `"order"`)
				wantError(t, b.cutOver(named(source), true), `"order"`)
				return
			case "a save":
				source.awaitReply("save", "OK")
			default: // but for a write to the shard that is open
				name := "k"
				for b.Map().ShardOf(cluster.Hash([]byte(name))) == 0 {
					name += "k"
				}
				b.want("incr "+name, ":1")
			}
			must(t, b.cutOver(named(source), false))
			b.want("incr cart", ":2")
		})
	}
}

func TestEveryKeyIsComparedOnceWritesHaveStopped(t *testing.T) {
	b, _, source := followedServer(t)
	wantError(t, b.onceFenced(source, func() error { _, err := source.try("debug populate 1 unsent"); return err }).cutOver(named(source), false), "unsent:0")
	source.want("set cart 2", "OK")
	wantError(t, b.cutOver(named(source), true), "unsent:0")
	b.want("set cart 3", "-READONLY")
}

func TestACutOverFailsIfItsFenceHasFallen(t *testing.T) {
	b, _, source := followedServer(t)
	wantError(t, b.onceFenced(source, func() error { _, err := source.try("config set " + fenceSetting + " 0"); return err }).cutOver(named(source), false), "takes writes again")
	b.want("set cart 3", "-READONLY")
}

func TestTheFenceIsLiftedThoughTheClusterIsGone(t *testing.T) {
	b, _, source := followedServer(t)
	wantError(t, b.onceFenced(source, func() error { return errKilled }).cutOver(named(source), false), "killed")
	source.want("set cart 2", "OK")
}

func TestAReplicaThatCannotBeFencedStopsACutOver(t *testing.T) {
	b, _, source, replica := followedPair(t)
	replica.do("acl setuser default -config")
	wantError(t, b.cutOver(named(source), false), replica.addr)
	replica.do("acl setuser default off")
	wantError(t, b.cutOver(named(source), false), replica.addr)
	source.want("set cart 2", "OK")
}

// A master keeps a cached count in a HyperLogLog, and passes on the PFCOUNT that stores it.
func TestBitmapsAndCountsAreFollowedThoughTheirBytesDiffer(t *testing.T) {
	b, _, source := followedServer(t)
	source.do("pfadd mon a b c", "pfcount mon", "pfadd tue c d", "pfmerge week mon tue", "pfcount week", "setbit seen 9 1", "bitfield hits incrby u16 #2 7",
		"bitop or both seen hits", "rpush l 3 1 2", "sort l store sorted", "msetex 2 m1 a m2 b nx ex 1000")
	must(t, b.cutOver(named(source), false))
	b.want("pfcount week", ":4")
	b.want("bitcount both", ":4")
	b.want("lindex sorted 0", "$1 1")
	b.want("persist m2", ":1")
}

func TestACutOverCopiesWhatAMasterDoesNotPassOn(t *testing.T) {
	for name, writesStopped := range map[string]bool{"fenced": false, "stopped": true} {
		t.Run(name, func(t *testing.T) {
			b, _, source := followedServer(t)
			source.do("xadd jobs 1-1 n 1", "xgroup create jobs g 0", "xreadgroup group g ann streams jobs >", "xreadgroup group g ann streams jobs 0",
				"xreadgroup group g ann streams jobs 0", "xautoclaim jobs g idle 3600000 0",
				"geoadd shops 13.361389 38.115556 a 15.087269 37.502669 b 12.758489 38.788135 c 17.24151 38.788135 d 14.1 36.2 e 16.9 36.1 f",
				"geosearchstore any shops fromlonlat 15 37 byradius 400 km count 2 any", "geosearchstore far shops fromlonlat 15 37 byradius 400 km storedist")
			must(t, b.cutOver(named(source), writesStopped))
			for _, line := range []string{"zrange any 0 -1", "zscore far a", "zscore far b", "zscore far c", "zscore far d"} {
				args := command.Words(strings.Fields(line)...)
				v, err := b.ask(t.Context(), cluster.Point(cluster.Hash(args[1])), false, args)
				if want := source.do(line); err != nil || (v.String() != want && string(v.Text) != want) {
					t.Errorf("%s: got %v, want %s", line, v, want)
				}
			}
			jobs := cluster.Point(cluster.Hash([]byte("jobs")))
			pending, err := b.ask(t.Context(), jobs, false, command.Words("xpending", "jobs", "g", "-", "+", "1"))
			must(t, err)
			consumers, err := b.ask(t.Context(), jobs, false, command.Words("xinfo", "consumers", "jobs", "g"))
			if must(t, err); pending.Items[0].Items[3].Int != 3 || len(consumers.Items) != 2 {
				t.Errorf("got %v and %v, want three deliveries and two consumers", pending, consumers)
			}
		})
	}
}

func TestNoCutOverBesideAMigrationOfWholeSlots(t *testing.T) {
	for _, program := range rdbtest.Programs() {
		if program != rdbtest.Valkey && rdbtest.Start(t, program, "").Version < 8.04 {
			continue
		}
		t.Run("", func(t *testing.T) {
			t.Parallel()
			b, servers := newBench(t, 2), startCluster(t, program, 3)
			old, added := servers[0], servers[2]
			old.do("debug populate 3000 {b}cart")
			r := b.follow(named(old))
			if old.do("config set rdb-key-save-delay 100000"); program == rdbtest.Valkey {
				old.do("cluster migrateslots slotsrange 0 4000 node " + added.id())
			} else {
				added.do("cluster migration import 0 4000")
				old.awaitReply("cluster migration status all", "state")
			}
			wantError(t, b.cutOver(named(old), false), "slots are migrating")
			wantError(t, b.cutOver(named(old), true), "slots are migrating")
			if program == rdbtest.Valkey {
				old.do("cluster cancelslotmigrations")
			} else {
				added.do("cluster migration cancel all")
				old.do("cluster migration cancel all")
			}
			old.awaitReply("info persistence", "current_save_keys_total:0")
			old.do("config set rdb-key-save-delay 0")
			r.kill()
			r = b.launch(&Follower{From: named(old), Afresh: true})
			r.awaitNews("Following")
			r.copied()
			must(t, b.cutOver(named(old), false))
			added.want("config get "+fenceSetting, "999")
		})
	}
}

func TestASourceThatWouldForgetItsFenceMustBeRetired(t *testing.T) {
	t.Parallel()
	b, source := newBench(t, 1), startValkey(t)
	source.kill()
	source.args = []string{rdbtest.Valkey, "--bind", source.host, "--port", livePort, "--protected-mode", "no", "--repl-diskless-sync-delay", "0"}
	source.start()
	b.follow(named(source))
	wantError(t, b.onceFenced(source, func() error { return errKilled }).cutOver(named(source), false), "--retired "+source.addr)
	source.want("set cart 1", "OK")
	b.want("set cart 2", "-READONLY")
	must(t, b.cutOver(retiring(named(source), source), false))
	source.want("set cart 3", "NOREPLICAS")
}

func retiring(from Source, servers ...*live) Source {
	from.Retired = named(servers...).Addrs
	return from
}

func TestAFenceIsSavedBeforeTheDecision(t *testing.T) {
	b, _, source := followedServer(t)
	wantError(t, b.onceFenced(source, func() error { _, err := source.try("acl setuser default -config|rewrite"); return err }).cutOver(named(source), false), "--retired")
	source.want("set cart 2", "OK")
	b.want("set cart 3", "-READONLY")
}

func TestALiftedFenceStaysDownAfterARestart(t *testing.T) {
	b, _, source := followedServer(t)
	wantError(t, b.onceFenced(source, func() error { _, err := source.try("config rewrite"); return errors.Join(err, errKilled) }).cutOver(named(source), false), "killed")
	source.kill()
	source.start()
	source.want("set cart 2", "OK")
}

// One run stands still before each of its writes in turn, while another goes from beginning to end.
func TestAPausedCutOverIsOvertaken(t *testing.T) {
	for pauseAt := range int32(8) {
		for _, otherFails := range []bool{false, true} {
			t.Run(fmt.Sprint(pauseAt, otherFails), func(t *testing.T) {
				b, _, source := followedServer(t)
				source.do("xadd jobs 1-1 n 1", "xgroup create jobs g 0", "xreadgroup group g ann streams jobs >", "xreadgroup group g ann streams jobs 0")
				other := b
				if otherFails {
					other = b.tapping(func(call router.Call) (err error) {
						if bytes.Contains(call.Body, []byte("_stamp")) { // so it has the turn
							err = errKilled
						}
						return err
					})
				}
				var writes atomic.Int32
				var second error
				first := b.tapping(func(call router.Call) error {
					if call.Write && writes.Add(1) == pauseAt+1 {
						second = other.cutOver(named(source), false)
					}
					return nil
				}).cutOver(named(source), false)
				if writes.Load() <= pauseAt || (second != nil && !otherFails) {
					t.Fatalf("after %d writes, got %v and %v", writes.Load(), first, second)
				} else if first != nil && second != nil {
					source.want("incr cart", "2")
					b.want("incr cart", "-READONLY")
					return
				}
				source.want("incr cart", "NOREPLICAS")
				b.want("incr cart", ":2")
				b.want("xdel jobs 1-1", ":1")
			})
		}
	}
}

func TestANewCopyErasesAndRepeatsNoWriteOfTheFollower(t *testing.T) {
	for _, write := range []string{"xadd jobs 2-1 n 2", "del jobs"} {
		t.Run(write, func(t *testing.T) {
			b, r, source := followedServer(t)
			source.do("xadd jobs 1-1 n 1", "xgroup create jobs g 0", "xreadgroup group g ann streams jobs >", "xreadgroup group g ann streams jobs 0")
			held, release := make(chan struct{}), make(chan struct{})
			hold, ended := sync.OnceFunc(func() { close(held); <-release }), make(chan error, 1)
			go func() {
				ended <- b.tapping(func(call router.Call) error {
					if bytes.Contains(call.Body, []byte("_follow")) {
						hold()
					}
					return nil
				}).cutOver(named(source), true)
			}()
			<-held
			source.do(write, "set {jobs}later 1")
			r.awaitKey("{jobs}later")
			close(release)
			wantError(t, <-ended, "still takes writes")
			b.want("xlen jobs", ":"+strings.Trim(source.do("xlen jobs"), ":"))
			must(t, b.cutOver(named(source), true))
		})
	}
}

func TestAKeyThatOnlyTheClusterHasStopsACutOver(t *testing.T) {
	t.Parallel()
	b, source := newBench(t, 2), startValkey(t, "notify-keyspace-events EA")
	source.do("set cart 1")
	b.launch(&Follower{From: named(source), Events: true}).copied()
	source.do("flushall") // which has no event
	wantError(t, b.cutOver(named(source), true), `"cart"`)
}

func TestAFieldOfALargeHashMayExpireDuringACutOver(t *testing.T) {
	b, _, source := followedServer(t)
	const fields = 640
	value := strings.Repeat("v", 64<<10)
	for i := range fields {
		source.do(fmt.Sprint("hset sessions ", i, " ", value))
	}
	source.do("debug set-active-expire 0", "hpexpire sessions 100 fields 1 0")
	k := key{name: "sessions"}
	length := func() int64 {
		v, err := b.ask(t.Context(), cluster.Point(k.hash()), false, k.read("hlen"))
		if err != nil {
			t.Error(err)
		}
		return v.Int
	}
	must(t, b.tapping(func(call router.Call) (err error) {
		if bytes.Contains(call.Body, []byte("_follow")) || bytes.Contains(call.Body, []byte("hscan")) { // so the source's hash has been read
			for _, err = source.try("debug set-active-expire 1"); err == nil && length() == fields; {
				err = pause(t.Context(), roundPause)
			}
		}
		return err
	}).cutOver(named(source), false))
	if got := length(); got != fields-1 {
		t.Errorf("got %d fields, want %d", got, fields-1)
	}
}

// A new copy could erase a write that the follower makes meanwhile.
func TestACutOverComparesLargeKeysWithoutWritingThem(t *testing.T) {
	for _, format := range []string{"hset big %d %s", "sadd big %d%s", "rpush big %d%s"} {
		t.Run(format[:4], func(t *testing.T) {
			b, _, source := followedServer(t)
			for i := range 10_000 {
				source.do(fmt.Sprintf(format, i, strings.Repeat("v", 4000)))
			}
			o, err := CutOver(t.Context(), named(source), b.Target, false)
			if must(t, err); o.Mended != 0 {
				t.Error("the key was copied anew")
			}
		})
	}
}

func TestALargeKeyThatDiffersInOneValueStopsACutOver(t *testing.T) {
	b, _, source := followedServer(t)
	for range 640 {
		source.do("rpush big " + strings.Repeat("v", 60<<10))
	}
	source.do("eval redis.set_repl(redis.REPL_NONE);return(redis.call('lset','big',7,'x')) 0")
	wantError(t, b.cutOver(named(source), false), `differ in "big"`)
	source.want("set cart 2", "OK")
}

func TestAFlagDoesNotLiftTheFenceAtARestart(t *testing.T) {
	for name, goesBack := range map[string]bool{"it stays": false, "the operator has lifted it": true} {
		t.Run(name, func(t *testing.T) {
			b, _, source := followedServer(t)
			must(t, b.cutOver(named(source), false))
			source.awaitReply("save", "OK")
			want := "READONLY"
			if goesBack {
				source.do("config set min-replicas-to-write 0", "config rewrite")
				source.want("set late 1", "OK")
				want = "OK"
			}
			source.kill()
			source.args = append(source.args, "--min-replicas-to-write", "0")
			source.start()
			source.want("set late 2", want)
			source.want("get cart", "1")
		})
	}
}

func TestOpenBugASourceWithNewSettingsTakesWritesAfterARestart(t *testing.T) {
	b, _, source := followedServer(t)
	path := filepath.Join(source.dir, "conf")
	settings, err := os.ReadFile(path)
	must(t, errors.Join(err, b.cutOver(named(source), false)))
	source.kill()
	must(t, os.WriteFile(path, settings, 0o600))
	source.start()
	source.want("set late 1", "OK") // once that is refused, make this an ordinary test
	t.Skip("expected to fail (journal/bugs/flag-lifts-the-fence.md): the old server has taken a write")
}

func TestACutOverNoticesARecoverySinceItsComparison(t *testing.T) {
	for name, cutShort := range map[string]error{"while it waits": nil, "between two runs": errKilled} {
		t.Run(name, func(t *testing.T) {
			b, _, source := followedServer(t)
			err := b.tapping(func(call router.Call) error {
				if !bytes.Contains(call.Body, []byte("_pact")) || call.To.First == 0 {
					return nil
				}
				b.shards.Shard(1).Recovery = 7
				_, err := source.try("debug populate 1 lost") // which the source does not count as a write
				return errors.Join(err, cutShort)
			}).cutOver(named(source), false)
			if cutShort == nil {
				wantError(t, err, "spotkv recover")
			} else {
				wantError(t, b.cutOver(named(source), false), "lost:0")
			}
		})
	}
}

func TestACutOverShowsThatARecreatedShardHasItsKeysBack(t *testing.T) {
	t.Parallel()
	b, source := newBench(t, 2), startValkey(t)
	shard := b.shards.Shard(1)
	shard.Recovery = 7
	source.do("debug populate 20 cart")
	r := b.follow(named(source))
	must(t, b.cutOver(named(source), false))
	await(t, "the follower to end", r.hasEnded)
	hashes := cluster.HashRange{First: cluster.RowHash(shard.Span.Lo), Last: cluster.AllHashes.Last}
	if keyspace.Awaited(&rows.Overlay{Top: shard.Rows, Base: rows.Empty{}}, hashes) != nil {
		t.Error("every backup of the cluster would be partial")
	}
}
