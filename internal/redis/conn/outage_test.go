package conn

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

var (
	optionalWords = regexp.MustCompile(`\[[^\[\]]*\]`)
	choiceOfWords = regexp.MustCompile(`\(([^()|]*)[^()]*\)`)
	// exampleWords stand for those of the commands' syntax. Any other stands for 1.
	exampleWords = map[string]string{
		"key": "@a", "source": "@a", "destination": "@b", "newkey": "@b", "channel": "@c", "id": "1-1", "seconds": "900", "ms": "900000", "db": "2",
		"unix-seconds": "9000000000", "unix-ms": "9000000000000", "script": "return(redis.call('incr',KEYS[1]))", "pattern": "@*", "cursor": "0",
		"sha1": strings.Repeat("0", 40), "letters": "Eg", "notify-keyspace-events": "notify-keyspace-events", "token": "@t",
	}
	// exampleKeys give each group's commands something to work on.
	exampleKeys = map[string]string{
		"string": "set @a 5", "bitmap": "set @a 5", "generic": "set @a 5", "hyperloglog": "pfadd @a 2", "hash": "hset @a 1 5", "set": "sadd @a 1",
		"sorted-set": "zadd @a 1 1 2 2", "list": "rpush @a 1 2 3", "stream": "xadd @a 1-1 f v;xgroup create @a 1 0",
	}
)

// examplesOf returns the shortest call of each of a command's forms. An @ stands for the start of its keys' names.
func examplesOf(spec *command.Spec) (examples []string) {
	syntax := spec.Syntax
	for optionalWords.MatchString(syntax) {
		syntax = optionalWords.ReplaceAllString(syntax, "")
	}
	for choiceOfWords.MatchString(syntax) {
		syntax = choiceOfWords.ReplaceAllString(syntax, "$1")
	}
	for form := range strings.SplitSeq(syntax, "|") {
		words := []string{spec.Name}
		for word := range strings.FieldsSeq(form) {
			switch {
			case word == "...":
			case exampleWords[word] != "":
				words = append(words, exampleWords[word])
			case word == strings.ToUpper(word):
				words = append(words, word)
			default:
				words = append(words, "1")
			}
		}
		if spec.Has(command.Script) {
			words = append(words, "@a")
		}
		examples = append(examples, strings.Join(words, " "))
	}
	return examples
}

// scene is some commands for one connection, after those that prepare its keys.
type scene struct{ prepares, commands string }

// playTogether returns the last reply of each scene. They all begin at once, each on a patient connection and keys of its own.
func playTogether(t *testing.T, seed uint64, scenes []scene, outage time.Duration) (replies []string) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, seed, Options{AllowFlush: true})
		own := func(i int, commands string) []string {
			return strings.Split(strings.ReplaceAll(commands, "@", fmt.Sprintf("k%d:", i)), ";")
		}
		for i, p := range scenes {
			s := w.dialAs("patient")
			if p.prepares != "" {
				s.ask(own(i, p.prepares)...)
			}
		}
		w.losesSteps = outage > 0
		w.stall(outage)
		for i, p := range scenes {
			w.socks[i].replies = nil
			w.socks[i].send(own(i, p.commands)...)
		}
		w.run(outage)
		w.losesSteps = false
		for i, p := range scenes {
			s, count := w.socks[i], len(own(i, p.commands))
			if !w.runUntil(time.Minute, func() bool { return len(s.replies) >= count }) {
				t.Fatalf("%q got only %s", p.commands, s.replies)
			}
			replies = append(replies, s.replies[count-1].String())
		}
		w.finish()
	})
	return replies
}

// Each is played alone, in a transaction, with its client's token, and in a script that declares no key.
func TestEveryPatientCommandOutlastsAnOutage(t *testing.T) {
	var together []scene
	var rounds [][]scene
	for _, spec := range command.All() {
		for _, example := range examplesOf(spec) {
			forms := []string{example}
			if spec.OnShard() && spec.UsesDatabase() {
				forms = append(forms, "multi;"+example+";incr @n;exec")
			}
			if spec.OnShard() && spec.Has(command.Write) && !spec.Has(command.Wraps) {
				script := "eval return(redis.call(unpack(ARGV))) 0 " + example
				forms = append(forms, "once @t "+example, "multi;once @t;"+example+";exec", "multi;once @t "+example+";incr @n;exec", script, "multi;"+script+";exec",
					"watch @w;multi;"+script+";exec")
			}
			for _, form := range forms {
				p := scene{exampleKeys[spec.Group], form}
				if command.IsBulk(spec.Number) && strings.HasSuffix(form, "incr @n;exec") { // across tags such a transaction may get no token
					p = scene{strings.ReplaceAll(p.prepares, "@", "{@}"), strings.ReplaceAll(form, "@", "{@}")}
				}
				if !spec.OnShard() && (spec.UsesDatabase() || spec.Name == "config" || spec.Name == "pubsub") {
					rounds = append(rounds, []scene{p}) // since it concerns the others' keys
				} else {
					together = append(together, p)
				}
			}
		}
	}
	rounds = append(rounds, []scene{{"set @a 1", "info keyspace"}}, []scene{{"", "config get *"}})
	rounds = slices.AppendSeq(rounds, slices.Chunk(together, 100))
	varies := regexp.MustCompile(`^(watch @w;)?(multi;)?(time|info|client|acl|\w*ttl|xinfo|xpending|zrandmember)\b|xadd`)
	for seed, scenes := range rounds {
		calm, stalled := playTogether(t, uint64(seed), scenes, 0), playTogether(t, uint64(seed), scenes, 10*time.Second)
		for i, p := range scenes {
			failed := strings.Contains(stalled[i], notApplied) || strings.Contains(stalled[i], unknown)
			if failed || (stalled[i] != calm[i] && !varies.MatchString(p.commands)) {
				t.Errorf("%q got %.200s, and with no outage %.200s", p.commands, stalled[i], calm[i])
			}
		}
	}
}

// The first try takes the job, but its reply is lost.
func TestNoCommandTakesAJobBehindAnError(t *testing.T) {
	for _, take := range []string{
		"brpop list 0", "blpop none list 1", "blmove list other left right 0", "brpoplpush list other 0", "blmpop 0 1 list left",
		"bzpopmin sorted 0", "bzpopmax sorted 0", "bzmpop 0 1 sorted min", "xreadgroup group g c noack block 0 streams log >",
		"lpop list", "rpop list", "lmpop 1 list left", "lmove list other left right", "rpoplpush list other", "spop set",
		"zpopmin sorted", "zpopmax sorted", "zmpop 1 sorted min", "xreadgroup group g c noack streams log >", "multi;rpop list;incr taken;exec",
		"multi;rpop list;hgetall a;hgetall b;hgetall c;exec",
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			s := w.dial()
			s.ask("rpush list job", "sadd set job", "zadd sorted 1 job", "xadd log * name job", "xgroup create log g 0")
			w.loseFirstReply()
			w.losesSteps = true
			w.stall(10 * time.Second)
			if got := s.ask(strings.Split(take, ";")...); !strings.Contains(got, "$job") {
				t.Errorf("%q got %s", take, got)
			}
			w.finish()
		})
	}
}

// The two share a call, whose outcome is unknown. The push is an ordinary write, so it fails.
func TestAPopBehindAFailedWriteGetsItsJobOrLeavesIt(t *testing.T) {
	for _, pops := range []string{"rpop emails", "rpop emails;rpop emails", "multi;rpop emails;exec", "multi;rpop emails;incr other;exec"} {
		for seed := range uint64(20) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed, Options{})
				s := w.dial()
				s.ask("rpush emails job job")
				w.losesSteps = true
				w.stall(4 * time.Second)
				s.ask(strings.Split("lpush emails later;"+pops, ";")...)
				replies, left := fmt.Sprint(s.replies), s.ask("lrange emails 0 -1")
				taken := strings.Count(replies, "job")
				if taken+strings.Count(left, "job") != 2 || (taken > 0 && !strings.Contains(left, "later")) {
					t.Errorf("%q, seed %d: it got %s, and the list has %s", pops, seed, replies, left)
				}
				w.finish()
			})
		}
	}
}

// Every try but the first is refused, for longer than the token lives.
func TestAWriteIsNotRepeatedAfterItsClientsTokenHasExpired(t *testing.T) {
	for _, earlier := range [][]string{nil, {"incr rq:{n}first"}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			s := w.dial()
			w.loseFirstReply()
			w.prompt = true
			w.after(ms, func() { w.refusals = 1 })
			w.after(30*time.Second, func() { w.refusals = 0 })
			got := s.ask(append(earlier, "once mine ex 20 incr rq:{n}")...)
			w.run(time.Minute)
			if count := s.ask("get rq:{n}"); !strings.HasPrefix(got, "-UNKNOWN") || count != "$1" {
				t.Errorf("behind %q it got %s, and counted to %s", earlier, got, count)
			}
			w.finish()
		})
	}
}

func TestAScriptWithoutKeysGetsNoTokenThatOlderNodesRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.setFormat(cluster.Format8)
		w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if strings.Contains(string(call.Body), command.HiddenPrefix) {
				t.Errorf("it sent %q", call.Body)
			}
			return apply()
		}
		w.dialAs("patient").ask("eval return(1) 0", "multi", "eval return(1) 0", "exec")
		w.finish()
	})
}

func TestAPatientCommandThatIsFoundHarmfulIsNotSentAgain(t *testing.T) {
	for _, harmful := range []string{"incr rq:n", "get rq:n", "brpop list 0", "once mine incr rq:n"} {
		synctest.Test(t, func(t *testing.T) {
			w, tries := newWorld(t, 1, Options{}), 0
			w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				if strings.Contains(string(call.Body), "_settled") {
					return apply()
				}
				tries++
				return router.Result{Err: &router.Error{Outcome: router.ErrUnknown, Blame: router.OnRequest}}
			}
			got := w.dial().ask(harmful)
			if w.run(20 * time.Second); got[0] != '-' || tries != 1 {
				t.Errorf("%q got %s after %d tries", harmful, got, tries)
			}
			w.finish()
		})
	}
}

// Together they are several times what the gateway may hold.
func TestPatientCommandsThatFillTheMemoryWaitForRoom(t *testing.T) {
	source := "return(redis.call('incr',KEYS[1]))--" + strings.Repeat("x", 30_000)
	value := strings.Repeat("v", 40_000)
	for name, c := range map[string]struct {
		clients  int
		commands func(key, sha string) []string
	}{
		"pipelines of scripts": {4, func(key, sha string) []string { return slices.Repeat([]string{"evalsha " + sha + " 1 " + key}, 300) }},
		"single scripts":       {700, func(key, sha string) []string { return []string{"evalsha " + sha + " 1 " + key} }},
		"large values":         {60, func(key, _ string) []string { return []string{"rpush " + key + " " + strings.Repeat(value, 10)} }},
		"large transactions": {100, func(key, _ string) []string {
			return slices.Concat([]string{"multi"}, slices.Repeat([]string{"rpush " + key + " " + value}, 10), []string{"exec"})
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{Memory: budget.ForGateway(32 << 20)})
			sha := w.dial().ask("script load " + source)[1:]
			w.stall(10 * time.Second)
			clients, count, most := make([]*socket, c.clients), 0, int64(0)
			for i := range clients {
				commands := c.commands(fmt.Sprint("bull:", i), sha)
				clients[i], count = w.dial(), len(commands)
				clients[i].send(commands...)
				w.run(5 * time.Second / time.Duration(c.clients))
			}
			w.run(4 * time.Second)
			for _, s := range clients {
				if s.conn.Hoarded() > 0 {
					t.Fatalf("%s: a client that waits would be dropped as a slow one", name)
				}
			}
			for _, s := range clients {
				w.runUntil(time.Minute, func() bool {
					most = max(most, w.shared.held.Load())
					return len(s.replies) == count
				})
				if replies := fmt.Sprint(s.replies); len(s.replies) < count || strings.Contains(replies, "-") {
					t.Fatalf("%s: a client got %d replies: %.200s", name, len(s.replies), replies[max(strings.Index(replies, "-"), 0):])
				}
			}
			if most > int64(w.shared.Memory.Commands)*5/4 { // each connection may also read a command of lightBytes
				t.Errorf("%s: the gateway held %d bytes", name, most)
			}
			w.finish()
		})
	}
}

func TestCommandsThatWaitLeaveRoomForOtherShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{Memory: budget.ForGateway(32 << 20)})
		away := w.Map().ShardOf(cluster.Hash([]byte("bull:jobs")))
		w.awayUntil[away] = w.Mono() + 20*time.Second
		producer := w.dial()
		for range 200 {
			producer.send("rpush bull:jobs " + strings.Repeat("v", 30_000))
			w.run(50 * ms)
		}
		key := "cart"
		for w.Map().ShardOf(cluster.Hash([]byte(key))) == away {
			key += "s"
		}
		if got := w.dial().ask("set " + key + " " + strings.Repeat("v", 200_000)); got != "+OK" {
			t.Errorf("a large write to another shard got %s", got)
		}
		w.finish()
	})
}

// The first try runs both, but its reply is lost.
func TestAnOrdinaryWriteIsNotRepeatedWithThePatientOneBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dial()
		w.loseFirstReply()
		got := s.ask("incr rq:{t}n", "incr {t}cart")
		if counts := s.ask("mget rq:{t}n {t}cart"); counts != "*[$1 $1]" || !strings.HasPrefix(got, "-UNKNOWN") {
			t.Errorf("a write has landed twice, or its reply is untrue: it got %s, and the counts are %s", got, counts)
		}
		w.finish()
	})
}

// The gateway stands still with the pop in flight. To wait for a close that the pause may have hidden would outlast the worker's timeout.
func TestAPopThatHasAppliedIsAnsweredAtOnceAfterAPauseOfItsGateway(t *testing.T) {
	for _, applies := range []bool{true, false} {
		for _, pop := range []string{"rpop jobs", "brpop jobs 0", "multi;rpop jobs;exec"} {
			synctest.Test(t, func(t *testing.T) {
				w, tries := newWorld(t, 1, Options{}), 0
				s := w.dial()
				s.ask("rpush jobs two one")
				w.Intercept = func(_ router.Call, apply func() router.Result) router.Result {
					if tries++; tries > 1 {
						return apply()
					}
					if applies {
						apply()
					}
					time.Sleep(time.Second)
					return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
				}
				s.replies = nil
				s.send(strings.Split(pop, ";")...)
				w.run(200 * ms)
				time.Sleep(4 * time.Second)
				w.run(2 * time.Second)
				if soon := strings.Contains(fmt.Sprint(s.replies), "one"); soon != applies {
					t.Errorf("%q had applied: %t. After 2 s it has got %s", pop, applies, s.replies)
				}
				w.run(time.Minute)
				if replies := fmt.Sprint(s.replies); !strings.Contains(replies, "one") || s.ask("llen jobs") != "1" {
					t.Errorf("%q had applied: %t. It got %s", pop, applies, replies)
				}
				w.finish()
			})
		}
	}
}

// A cut-over opens the shards one by one. The first write's shard is still shut, and for a while no reply comes back.
func TestAWriteThatAShutShardHasRefusedDoesNotLandBehindTheNext(t *testing.T) {
	const onlyTriesLand = -1 // so the shards settle a transaction without its gateway
	for _, length := range []int{2, 4, 40} {
		for _, repliesLostAfter := range []int{onlyTriesLand, 0, 1, 2, 3} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, Options{})
				enter := func(stage ingest.Stage) {
					pact := ingest.Pact{Job: 1, Runner: 1, Stage: stage}
					w.Cluster.Submit(router.Call{Tag: cluster.Hash([]byte("rq:first")), Write: true, Operator: true, Body: command.Body(pact.Enter()), Done: func(router.Result) {}})
					w.run(ms)
				}
				enter(ingest.Following)
				pipeline, later := []string{"incr rq:first"}, "exists"
				for i := 0; len(pipeline) < length; i++ {
					if key := fmt.Sprint("rq:", i); w.Map().ShardOf(cluster.Hash([]byte(key))) != w.Map().ShardOf(cluster.Hash([]byte("rq:first"))) {
						pipeline, later = append(pipeline, "incr "+key), later+" "+key
					}
				}
				var writes atomic.Int64
				var healed atomic.Bool
				w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
					step := wire.DecodeStep(call.Body)
					if repliesLostAfter == onlyTriesLand && step != nil && step.Kind != wire.Try && !healed.Load() {
						return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
					}
					result := apply()
					if call.Write && !call.Operator && !healed.Load() && writes.Add(1) > int64(repliesLostAfter) {
						return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
					}
					return result
				}
				s, other := w.dial(), w.dial()
				s.send(pipeline...)
				w.run(5 * time.Second)
				landedEarlier := other.ask(later)
				enter(ingest.Open)
				healed.Store(true)
				w.runUntil(time.Minute, func() bool { return len(s.replies) == length })
				if landedEarlier != "0" && other.ask("exists rq:first") != "0" {
					t.Errorf("%d writes, %d replies: the first has landed behind %s later ones, and they got %s", length, repliesLostAfter, landedEarlier, s.replies)
				}
				w.finish()
			})
		}
	}
}
