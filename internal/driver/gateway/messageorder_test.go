package gateway

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// withSlowHearing has a second gateway, whose reads of messages take a while.
func withSlowHearing(t *testing.T, delay func(exchange uint64) time.Duration, run func(t *testing.T, dial, dialSlow func() *peer)) {
	withSlowCalls(t, "_hear", delay, run)
}

func onlyAt(channel string, delay time.Duration) func(uint64) time.Duration {
	delays := map[uint64]time.Duration{command.Topic{Name: channel}.Exchanges()[0]: delay}
	return func(exchange uint64) time.Duration { return delays[exchange] }
}

func TestAConnectionsMessagesComeInOrderThroughAnyExchanges(t *testing.T) {
	delay := func(exchange uint64) time.Duration { return time.Duration(exchange%200) * time.Millisecond }
	withSlowHearing(t, delay, func(t *testing.T, dial, dialSlow func() *peer) {
		subs := map[string]*peer{"abs": dialSlow(), "a": dialSlow()}
		subs["abs"].block("psubscribe [ab]*", "ssubscribe s0 s1").expect("*[$psubscribe $[ab]* 1]", "*[$ssubscribe $s0 1]", "*[$ssubscribe $s1 2]")
		subs["a"].block("psubscribe a*").expect("*[$psubscribe $a* 1]")
		random, pubs, due := rand.New(rand.NewPCG(1, 2)), []*peer{dial(), dial()}, map[rune]int{}
		for n := 1; n < 1000; {
			from := random.IntN(len(pubs))
			commands := make([]string, 1+random.IntN(5))
			for i := range commands {
				kind := rune("abcs"[random.IntN(4)]) // nobody listens to c
				if commands[i] = fmt.Sprintf("publish %c%d %d:%04d", kind, random.IntN(100), from, n); kind == 's' {
					commands[i] = fmt.Sprintf("spublish s%d %d:%04d", random.IntN(2), from, n)
				}
				n, due[kind] = n+1, due[kind]+1
			}
			pubs[from].block(commands...)
			for range commands {
				pubs[from].read()
			}
		}
		for kinds, sub := range subs {
			last := map[byte]string{}
			for _, kind := range kinds {
				for range due[kind] {
					items := sub.read().Items
					got := string(items[len(items)-1].Text)
					if got <= last[got[0]] {
						t.Fatalf("%s came after %s", got, last[got[0]])
					}
					last[got[0]] = got
				}
			}
		}
	})
}

func TestAnExchangeThatIsAwayHoldsUpOthersOnlyOnce(t *testing.T) {
	withSlowHearing(t, onlyAt("away", 10*time.Second), func(t *testing.T, dial, dialSlow func() *peer) {
		both, leaver, one, pub := dialSlow().block("subscribe away here"), dialSlow().block("subscribe away here"), dialSlow().block("subscribe here"), dial()
		both.expect("*[$subscribe $away 1]", "*[$subscribe $here 2]")
		one.expect("*[$subscribe $here 1]")
		began := time.Now()
		expectBy := func(limit time.Duration, p *peer, want string) {
			if p.expect(want); time.Since(began) > limit+time.Second/2 {
				t.Errorf("%s came after %v", want, time.Since(began))
			}
		}
		pub.block("publish away 1", "publish here 2")
		expectBy(0, one, "*[$message $here $2]")
		leaver.Close()
		expectBy(command.OrderPatience, both, "*[$message $here $2]")
		pub.block("publish away 3", "publish here 4")
		expectBy(command.OrderPatience, both, "*[$message $here $4]")
		both.expect("*[$message $away $1]", "*[$message $away $3]")
	})
}

func TestUnsubscribeWaitsForAMessageThatAwaitsItsTurn(t *testing.T) {
	withSlowHearing(t, onlyAt("a", time.Second), func(_ *testing.T, dial, dialSlow func() *peer) {
		sub := dialSlow().block("subscribe a b")
		dial().block("publish a 1", "publish b 2").expect("1", "1")
		sub.block("unsubscribe b").expect("*[$subscribe $a 1]", "*[$subscribe $b 2]", "*[$message $a $1]", "*[$message $b $2]", "*[$unsubscribe $b 1]")
	})
}

func TestASubscribeKeepsTheOrderOfAConnectionsMessages(t *testing.T) {
	slow := command.Topic{Name: "elsewhere"}.Exchanges()[0]
	withSlowSubscriptions(t, func(exchange uint64) bool { return exchange == slow }, func(_ *testing.T, dial, dialSlow func() *peer) {
		sub := dialSlow().block("subscribe b").block("subscribe a elsewhere")
		dial().block("publish a 1", "publish b 2").expect("1", "1")
		sub.expect("*[$subscribe $b 1]", "*[$subscribe $a 2]", "*[$subscribe $elsewhere 3]", "*[$message $a $1]", "*[$message $b $2]")
	})
}

func TestAClientCannotGiveItsMessageATurn(t *testing.T) {
	withClients(t, commandtest.NewCluster(4), Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		publish := command.Words("publish", "a", "b")
		turn := string(new(command.Publisher).WithTurn(publish, 0)[3])
		dial().block("publish a b "+turn, "once token px 1000 spublish a b "+turn, "eval return(redis.call('publish','a','b',ARGV[1])) 0 "+turn).
			expect("-ERR wrong number", "-ERR wrong number", "-ERR Wrong number")
	})
}

// Valkey Cluster has no such order either: see two_kinds_swap_on_valkey.py.
func TestOpenBugATagsPlainAndShardChannelSwapMessagesOfTwoConnections(t *testing.T) {
	var first string
	withSlowHearing(t, onlyAt("{t}a", time.Second), func(_ *testing.T, dial, dialSlow func() *peer) {
		sub := dialSlow().block("subscribe {t}a", "ssubscribe {t}b")
		sub.expect("*[$subscribe ${t}a 1]", "*[$ssubscribe ${t}b 1]")
		dial().do("publish", "{t}a", "1")
		dial().do("spublish", "{t}b", "2")
		first = string(sub.read().Items[2].Text)
		sub.read()
	})
	if first == "2" {
		t.Skip("the later message has passed another connection's")
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}

// Each case publishes 1 on a channel that is heard late, and then 2 on another.
func TestTheMessagesOfScriptsAndTransactionsKeepTheirOrder(t *testing.T) {
	script := func(calls ...string) string {
		var source string
		for _, call := range calls {
			source += "redis.call('" + strings.ReplaceAll(call, " ", "','") + "')"
		}
		return "eval " + source + " 1 {t}key"
	}
	for _, c := range [][2]string{{"publish {t}a", "spublish {t}b"}, {"spublish {t}b", "publish {t}a"}, {"publish {t}a", "publish c"}} {
		first, second := c[0]+" 1", c[1]+" 2"
		cases := [][]string{
			{"multi", first, second, "exec"}, {script(first, second)}, {"once token " + script(first, second)},
			{"multi", "once token", first, script(second), "exec"},
			{"client setname unordered", "multi", first, second, "exec"}, {"client setname unordered", script(first, second)},
			{"multi", first, "exec", second}, {first, "multi", second, "exec"}, {first, script(second)}, {"once token " + first, second},
		}
		if c[1] != "publish c" { // what follows a script is in order within a tag
			cases = append(cases, []string{script(first), second}, []string{script(first), script(second)}, []string{script(first), script("get {t}key"), second})
		}
		late := command.Topic{Name: "{t}a"}.Exchanges()[0]
		if c[0] == "spublish {t}b" {
			late = cluster.Hash([]byte("{t}b"))
		}
		for _, commands := range cases {
			withSlowHearing(t, func(exchange uint64) time.Duration {
				if exchange == late {
					return time.Second
				}
				return 0
			}, func(t *testing.T, dial, dialSlow func() *peer) {
				sub := dialSlow().block("subscribe {t}a c", "ssubscribe {t}b")
				sub.expect("*[$subscribe ${t}a 1]", "*[$subscribe $c 2]", "*[$ssubscribe ${t}b 1]")
				dial().block(commands...)
				if got := string(sub.read().Items[2].Text) + string(sub.read().Items[2].Text); got != "12" {
					t.Errorf("%q: it got %s", commands, got)
				}
			})
		}
	}
}

func TestATurnIsNoPartOfARequest(t *testing.T) {
	withClients(t, commandtest.NewCluster(4), Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		for range 2 {
			p := dial()
			p.block("publish other x", "multi", "once a", "incr n", "publish news x", "exec").expect("0", "+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*[+OK 1 0]")
			p.block("once b eval redis.call('publish','news','x')return{#ARGV,redis.call('incr',KEYS[1])} 1 m arg").expect("*[1 1]")
			p.block("eval return(1) 1").expect("-ERR Number of keys")
		}
	})
}

// Its messages have the gateway's tokens as well.
func TestSocketIOsMessagesComeInOrder(t *testing.T) {
	withSlowHearing(t, onlyAt("socket.io-request#/#", time.Second), func(_ *testing.T, dial, dialSlow func() *peer) {
		sub := dialSlow().block("psubscribe s*")
		dial().block("client setinfo lib-name node-redis", "publish socket.io-request#/# join", "publish socket.io#/#room# event").expect("+OK", "1", "1")
		sub.expect("*[$psubscribe $s* 1]", "*[$pmessage $s* $socket.io-request#/# $join]", "*[$pmessage $s* $socket.io#/#room# $event]")
	})
}
