package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// jittery returns a cluster whose calls take effect in a random order.
func jittery() *commandtest.Cluster {
	return intercepted(func(_ router.Call, apply applyFunc) router.Result {
		time.Sleep(rand.N(time.Millisecond))
		return apply()
	})
}

// numbered returns a command for each number from zero.
func numbered(n int, format string) (commands []string) {
	for i := range n {
		commands = append(commands, fmt.Sprintf(format, i))
	}
	return commands
}

// One connection counts each key up in turn, and another reads them from the last to the first.
func TestAConnectionsCommandsTakeEffectInOrder(t *testing.T) {
	for _, keys := range []int{2, 3, 40} {
		addr, _ := start(t, jittery(), Options{})
		writer, reader := dial(t, addr), dial(t, addr)
		writes, reads := numbered(keys, "incr k%d"), numbered(keys, "get k%d")
		slices.Reverse(reads)
		var writing sync.WaitGroup
		var enough atomic.Bool
		writing.Go(func() {
			for !enough.Load() {
				writer.send(writes...)
				for range writes {
					writer.raw()
				}
			}
		})
		for range 200 {
			reader.send(reads...)
			var counts []int
			for range reads {
				v := reader.read()
				if v.Err() != nil {
					t.Error(v)
				}
				n, _ := strconv.Atoi(string(v.Text))
				counts = append(counts, n)
			}
			if !slices.IsSorted(counts) {
				t.Errorf("a key is ahead of one that is written before it: %v", counts)
				break
			}
		}
		enough.Store(true)
		writing.Wait()
	}
}

func TestALongPipelineTakesFewRounds(t *testing.T) {
	const commands, shards = 20 * window, 16
	var calls atomic.Int64
	addr, _ := start(t, intercepted(func(_ router.Call, apply applyFunc) router.Result {
		calls.Add(1)
		time.Sleep(time.Millisecond)
		return apply()
	}), Options{})
	p := dial(t, addr)
	p.send(numbered(commands, "incr k%d")...)
	p.expect(slices.Repeat([]string{"1"}, commands)...)
	if calls.Load() > commands/8 {
		t.Errorf("%d commands on %d shards took %d calls", commands, shards, calls.Load())
	}
}

func TestWorkOnOneTagIsOnePlainCall(t *testing.T) {
	var calls atomic.Int64
	addr, _ := start(t, intercepted(func(call router.Call, apply applyFunc) router.Result {
		if calls.Add(1); wire.IsStep(call.Body) || call.Tag == 0 {
			t.Errorf("a call is %q, on tag %d", call.Body, call.Tag)
		}
		return apply()
	}), Options{})
	p := dial(t, addr)
	for _, commands := range [][]string{{"set a 1"}, {"get b"}, {"mset {t}a 1 {t}b 2", "get {t}a"}, {"multi", "incr {u}a", "incr {u}b", "exec"}} {
		calls.Store(0)
		p.send(commands...)
		for range commands {
			p.read()
		}
		if calls.Load() != 1 {
			t.Errorf("%q took %d calls", commands, calls.Load())
		}
	}
}

func TestEachCommandOfABatchFailsAlone(t *testing.T) {
	// A try that overtook the release of the last one's locks would have its train go in turn, and share the outcome of the lost call.
	triesLast := distant{troubled(), func(call router.Call) time.Duration {
		if step := wire.DecodeStep(call.Body); step != nil && step.Kind == wire.Try {
			return time.Millisecond
		}
		return 0
	}}
	withClients(t, triesLast, Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		p := dial()
		p.send("set a x", "incr a", "set down 1", "set b 1", "mset b 2 down 2", "lpush b y", "lpush a y", "get lost", "incr c", "mget a b c")
		p.expect("+OK", "-ERR value is not", "-NOTAPPLIED", "+OK", "-NOTAPPLIED", "-NOTAPPLIED an earlier", "-WRONGTYPE", "-NOTAPPLIED", "1", "*[$x $1 $1]")
	})
}

func TestOnlyAConnectionThatOptsOutOvertakesAStalledShard(t *testing.T) {
	for _, tt := range []struct {
		name      string
		options   Options
		overtakes bool
	}{
		{"worker", Options{}, false}, {"unordered-orders", Options{}, false},
		{"unordered", Options{}, true}, {"worker:7:unordered", Options{}, true}, {"worker", Options{Unordered: true}, true},
	} {
		backend, arrived, release := gated()
		addr, _ := start(t, backend, tt.options)
		p, other := dial(t, addr), dial(t, addr)
		p.send("client setname "+tt.name, "incr slow")
		<-arrived
		p.send("set quick 1", "ping")
		if tt.overtakes {
			eventually(t, "the later write", func() bool { return other.do("exists", "quick").Int == 1 })
		}
		for range 20 {
			if !tt.overtakes && other.do("exists", "quick").Int == 1 {
				t.Errorf("a write of %q overtook the one before it", tt.name)
			}
		}
		close(release)
		p.expect("+OK", "1", "+OK", "+PONG")
	}
}

func TestAnUnorderedConnectionKeepsOrderOnEachTag(t *testing.T) {
	addr, _ := start(t, jittery(), Options{Unordered: true})
	var commands, wants []string
	var counts [6]int
	for range 3000 {
		switch a, b := rand.N(3), 3+rand.N(3); rand.N(20) {
		case 0:
			counts[a], counts[b] = 0, 0
			commands, wants = append(commands, fmt.Sprintf("mset k%d 0 k%d 0", a, b)), append(wants, "+OK")
		default:
			key := rand.N(len(counts))
			counts[key]++
			commands, wants = append(commands, fmt.Sprint("incr k", key)), append(wants, fmt.Sprint(counts[key]))
		}
	}
	p := dial(t, addr)
	p.send(commands...)
	p.expect(wants...)
}

func TestWatchGuardsKeysOfSeveralTags(t *testing.T) {
	addr := target(t)
	p, other := dial(t, addr), dial(t, addr)
	for _, tt := range [][2]string{{"stock", "nil"}, {"cart", "nil"}, {"unwatched", "*[1 1]"}} {
		p.do("watch", "stock", "cart")
		other.do("set", tt[0], "changed")
		p.send("multi", "incr order", "lpush queue 1", "exec")
		p.expect("+OK", "+QUEUED", "+QUEUED", tt[1])
	}
}

func TestCallsSayHowLongTheirCommandsHaveWaited(t *testing.T) {
	const stall = 20 * time.Millisecond
	for _, behind := range [][]string{{"set late 1"}, numbered(20, "set late%d 1")} {
		backend, arrived, release := gated()
		gate := backend.Intercept
		backend.Intercept = func(call router.Call, apply applyFunc) router.Result {
			if mentions(call, "late") && call.Waited < stall {
				t.Errorf("%q has waited for %v", call.Body, call.Waited)
			}
			return gate(call, apply)
		}
		addr, _ := start(t, backend, Options{})
		p, other := dial(t, addr), dial(t, addr)
		p.send("set slow 1")
		<-arrived
		before := other.infoField("mem_clients_normal")
		p.send(append(behind, "echo "+strings.Repeat("v", lightBytes))...)
		eventually(t, "the commands queued", func() bool { return other.infoField("mem_clients_normal") >= before+lightBytes })
		time.Sleep(stall)
		close(release)
		p.expect(slices.Repeat([]string{"+OK"}, 1+len(behind))...)
	}
}
