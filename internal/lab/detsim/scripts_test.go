package detsim

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

const gearsSlipped = "scripts across tags did not take effect in one order"

// The gears are keys of many tags whose contents all follow from one count. Four are collections too large to travel with their keys,
// and three change their names as the count grows. So a script that has seen or written any row out of turn shows in some reply.
const (
	gearNames = `local p, pad = ARGV[1], string.rep('~', 600)
local function list(which, n) return '{' .. p .. math.floor((n + 4 * which) / 8) % 2 .. '}' .. which end
local function number(item) return tonumber(item:match('%d+')) end
`
	buildGears = gearNames + `if redis.call('SETNX', p .. 'count', 0) == 1 then
	redis.call('SET', p .. 'link0', 0)
	for i = 0, 31 do
		redis.call('HSET', p .. 'hash', i .. pad, 0) redis.call('ZADD', p .. 'zset', 0, i .. pad)
		redis.call('RPUSH', list(0, 0), i .. pad) redis.call('RPUSH', list(1, 0), i .. pad)
	end
end`
	turnGears = gearNames + `local n = redis.call('INCR', p .. 'count') - 1
local all = {n, 32 * (redis.call('HINCRBY', p .. 'hash', n % 32 .. pad, 1) - 1) + n % 32, 32 * (redis.call('ZINCRBY', p .. 'zset', 1, n % 32 .. pad) - 1) + n % 32}
for which = 0, 1 do
	redis.call('RENAME', list(which, n), list(which, n + 1)) redis.call('RPUSH', list(which, n + 1), n + 32 .. pad)
	all[#all + 1] = number(redis.call('LPOP', list(which, n + 1)))
end
all[#all + 1] = redis.call('GETDEL', p .. 'link' .. n) + 0
redis.call('SET', p .. 'link' .. n + 1, n + 1) redis.call('RPUSH', p .. 'log', ARGV[2])
return all`
	lookAtGears = gearNames + `local n = redis.call('GET', p .. 'count') + 0
return {n, redis.call('LLEN', p .. 'log'), number(redis.call('LINDEX', list(0, n), 16)) - 16, 32 * redis.call('HGET', p .. 'hash', n % 32 .. pad) + n % 32}`
)

type gears struct {
	*world
	prefix  string
	stopped bool
	// sent numbers the turns. Places has where each that was answered must be in the log, and refused those that must not be there.
	sent    int
	places  map[int]int
	refused map[int]bool
	// count is what the answers so far show the count to have reached.
	count int
}

// script returns a call that declares some of its keys, or none.
func (g *gears) script(name, source string, args ...string) txn.Request {
	keys := []string{g.prefix + "count", g.prefix + "hash", g.prefix + "zset"}[:g.rand.IntN(4)]
	words := slices.Concat([]string{name, source, fmt.Sprint(len(keys))}, keys, []string{g.prefix}, args)
	return txn.Request{Proto: resp.RESP2, Exec: g.chance(0.2), Commands: []command.Args{argsOf(words)}}
}

// send runs a pipeline, and calls then once it has ended or its gateway has.
func (g *gears) send(requests []txn.Request, take func(int, txn.Result), then func()) {
	through := pick(g.world, g.gateways...)
	if !through.listens() {
		g.after(100*time.Millisecond, then)
		return
	}
	stream, session, done := through.coordinator.NewStream(), through.session, 0
	var run, watch func()
	run = func() {
		stream.Run(requests[done:], func(results []txn.Result) {
			for _, r := range results {
				take(done, r)
				done++
			}
			if done < len(requests) {
				run()
			}
		})
	}
	watch = func() {
		if done == len(requests) || through.session != session {
			then()
		} else {
			g.after(g.between(time.Millisecond, 200*time.Millisecond), watch)
		}
	}
	through.process.post(run)
	watch()
}

func (g *gears) insist(r txn.Request) (words []string) {
	for answered, began := false, g.now; !answered; {
		ended := false
		g.send([]txn.Request{r}, func(_ int, result txn.Result) {
			v, _ := command.Reply(result.Reply)
			words, answered = appendWords(nil, v), result.Err == nil
		}, func() { ended = true })
		if !g.await(time.Minute, func() bool { return ended }) || g.now > began+time.Minute {
			fail("a script is not served by a healthy cluster", "%q", r.Commands)
		}
	}
	return words
}

func (g *gears) keepTurning() {
	if g.stopped {
		return
	}
	var requests []txn.Request
	var turns []int
	for range pick(g.world, 1, 1, 4) {
		if g.chance(0.3) {
			requests, turns = append(requests, g.script("EVAL_RO", lookAtGears)), append(turns, 0)
		} else {
			g.sent++
			requests, turns = append(requests, g.script("EVAL", turnGears, fmt.Sprint(g.sent))), append(turns, g.sent)
		}
	}
	least := g.count
	g.send(requests, func(i int, r txn.Result) {
		if r.Err != nil {
			g.refused[turns[i]] = errors.Is(r.Err, router.ErrNotApplied)
			return
		}
		v, _ := command.Reply(r.Reply)
		words := slices.Compact(appendWords(nil, v))
		n, err := strconv.Atoi(words[0])
		if err != nil || len(words) != 1 || n < least {
			fail(gearsSlipped, "after the count was %d, a script got %q", least, r.Reply)
		}
		if least = n; turns[i] != 0 {
			g.places[turns[i]], least = n, n+1
		}
		g.count = max(g.count, least)
	}, g.keepTurning)
}

func (g *gears) checkLog() {
	log := g.insist(txn.Request{Proto: resp.RESP2, Commands: []command.Args{command.Words("LRANGE", g.prefix+"log", "0", "-1")}})
	for turn := 1; turn <= g.sent; turn++ {
		at := slices.Index(log, fmt.Sprint(turn))
		if want, answered := g.places[turn]; (answered && at != want) || (at >= 0 && (g.refused[turn] || slices.Contains(log[at+1:], log[at]))) {
			fail(gearsSlipped, "turn %d (answered: %t, at %d; refused: %t) is wrong in %v", turn, answered, want, g.refused[turn], log)
		}
	}
}

func TestScriptsOnLargeAndUndeclaredKeysTakeEffectInOneOrder(t *testing.T) {
	stories := []func(*stage){(*stage).upsetTransactions, (*stage).retryElsewhere, (*stage).wakeDeposedLeader, (*stage).losePoolAndOne, (*stage).cutAtRandom}
	acrossShards(t, 20, func(t *testing.T, w *world) {
		g := &gears{world: w, prefix: fmt.Sprint("g", w.rand.IntN(1000), ":"), places: map[int]int{}, refused: map[int]bool{}}
		g.insist(g.script("EVAL", buildGears))
		for range 4 {
			g.keepTurning()
		}
		w.pass(2 * time.Second)
		w.bootGateway(pick(w, w.gateways...))
		w.tell(pick(w, stories...))
		if before := g.count; !w.await(time.Minute, func() bool { return g.count >= max(before+8, 40) }) {
			t.Errorf("the count has only gone from %d to %d since the faults", before, g.count)
		}
		g.stopped = true
		w.pass(5 * hold)
		g.checkLog()
	})
}

// Each script's fetch meets the last one's locks, which a hint has ended in an entry that nothing else waits for.
func TestScriptsInTurnOnTheSameKeysWaitForNoTick(t *testing.T) {
	inFleet(t, 1, 7, 1, 4, func(w *world) {
		w.setup.profile, w.setup.networkDelay, w.setup.syncTime = scripted, 100*time.Microsecond, 100*time.Microsecond
		w.foundAndSettle()
		w.startTraffic()
		w.traffic.resting = true
		w.awaitAnswers()
		g, left := w.gateways[0], 100
		w.awaitGateway(g)
		const script = "for _, key in ipairs(KEYS) do redis.call('RPUSH', key, string.rep('~', 100)) end"
		request, stream := txn.Request{Proto: resp.RESP2, Commands: []command.Args{command.Words("EVAL", script, "4", "a", "b", "c", "d")}}, g.coordinator.NewStream()
		var next func()
		next = func() {
			stream.Run([]txn.Request{request}, func([]txn.Result) {
				if left--; left > 0 {
					next()
				}
			})
		}
		g.process.post(next)
		if !w.await(3500*time.Millisecond, func() bool { return left == 0 }) {
			t.Errorf("%d scripts are left", left)
		}
	})
}
