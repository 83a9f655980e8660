package gateway

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

var (
	subscriberTemplates = []string{
		"subscribe CHANNEL ?CHANNEL", "psubscribe P ?P", "ssubscribe CHANNEL ?CHANNEL", "unsubscribe ?CHANNEL ?CHANNEL", "punsubscribe ?P ?P", "sunsubscribe ?CHANNEL",
		"subscribe", "get K", "ping ?V ?V", "nosuchcommand",
	}
	publisherTemplates = []string{
		"publish CHANNEL V", "publish CHANNEL V", "spublish CHANNEL V", "eval return(redis.call('publish',ARGV[1],ARGV[2])) 1 K CHANNEL V",
		"eval_ro return(redis.pcall('spublish',ARGV[1],1).err~=nil) 0 CHANNEL",
	}
	topicTemplates = []string{"pubsub numsub ?CHANNEL ?CHANNEL", "pubsub shardnumsub ?CHANNEL", "pubsub numpat ?V", "pubsub channels ?P ?P", "pubsub shardchannels ?P"}
)

func init() {
	words["CHANNEL"] = []string{"f", "g", "{t}a", "{t}b", "fat b"}
	templates = append(templates, publisherTemplates...)
}

// another returns a second connection to the same server.
func (p *peer) another() *peer {
	conn, err := net.Dial(p.RemoteAddr().Network(), p.RemoteAddr().String())
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { conn.Close() })
	return &peer{t: p.t, Conn: conn}
}

// hearUntilPong returns all that comes before the reply to a PING, and at least so much, sorted.
// The counts that follow an UNSUBSCRIBE of everything are parted from their names, whose order is free.
func (p *peer) hearUntilPong(least int) (heard []string) {
	p.send("ping mark")
	for marked := false; !marked || len(heard) < least; {
		switch v := p.read(); {
		case strings.Contains(v.String(), `"mark"`):
			marked = true
		case len(v.Items) == 3 && bytes.HasSuffix(v.Items[0].Text, []byte("unsubscribe")):
			heard = append(heard, fmt.Sprint(v.Kind, v.Items[:2]), v.Items[2].String())
		default:
			heard = append(heard, v.String())
		}
	}
	slices.Sort(heard)
	return heard
}

func TestSubscribersHearWhatValkeysDo(t *testing.T) {
	publishers := []*peer{startValkey(t), dial(t, target(t))}
	var subscribers [][]*peer
	for _, proto := range []string{"2", "3"} {
		subscribers = append(subscribers, []*peer{publishers[0].another(), publishers[1].another()})
		for _, p := range subscribers[len(subscribers)-1] {
			p.do("hello", proto)
		}
	}
	random := rand.New(rand.NewPCG(*firstSeed, 0))
	for range 200 * *seeds {
		kind := random.IntN(3)
		from := [][]string{subscriberTemplates, publisherTemplates, topicTemplates}[kind]
		args := expand(random, from[random.IntN(len(from))])
		if kind == 0 {
			for _, p := range subscribers[random.IntN(2)] {
				p.write(resp.AppendCommand(nil, args...))
			}
		} else if want, got := canonical("keys", publishers[0].do(args...)), canonical("keys", publishers[1].do(args...)); want.String() != got.String() {
			t.Fatalf("%q: got %v, want %v", args, got, want)
		}
		for _, pair := range subscribers {
			if want := pair[0].hearUntilPong(0); !slices.Equal(want, pair[1].hearUntilPong(len(want))) {
				t.Fatalf("after %q a subscriber did not hear just %q", args, want)
			}
		}
	}
}

func TestUnsubscribeComesAfterAllThatWasPublishedAndResetEndsIt(t *testing.T) {
	withClients(t, commandtest.NewCluster(16), Options{AllowFlush: true}, func(_ *testing.T, dial func() *peer, _ func()) {
		sub, pub := dial().block("subscribe a b"), dial()
		pub.send("flushall", "dbsize", "publish a 1", "multi", "publish a 2", "set k v", "exec")
		pub.expect("+OK", "0", "1", "+OK", "+QUEUED", "+QUEUED", "*[1 +OK]")
		sub.send("unsubscribe a", "reset", "get k")
		sub.expect("*[$subscribe $a 1]", "*[$subscribe $b 2]", "*[$message $a $1]", "*[$message $a $2]", "*[$unsubscribe $a 1]", "+RESET", "$v")
		pub.block("ping").block("publish b 3").expect("+PONG", "0")
	})
}

func TestAScriptThatFailsPublishesNothing(t *testing.T) {
	withClients(t, commandtest.NewCluster(16), Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		sub := dial().block("subscribe a")
		dial().block("eval redis.call('publish','a','never')error('no') 0", "publish a first").expect("-ERR", "1")
		sub.expect("*[$subscribe $a 1]", "*[$message $a $first]")
	})
}

func TestASubscriberThatDoesNotReadIsDroppedAndTheOthersMissNothing(t *testing.T) {
	for name, unread := range map[string]int{"by its own backlog": 1 << 30, "by the gateway's": 8 << 20} {
		o := Options{Memory: budget.ForGateway(DefaultMemory)}
		o.Memory.Messages = unread
		withClients(t, commandtest.NewCluster(4), o, func(t *testing.T, dial func() *peer, _ func()) {
			slow, quick, pub := dial().block("subscribe a"), dial().block("subscribe a"), dial()
			quick.read()
			var subscribers int64
			for i := range 50 {
				message := fmt.Sprint(i, strings.Repeat("x", 1<<20))
				if subscribers = pub.do("publish", "a", message).Int; string(quick.read().Items[2].Text) != message {
					t.Fatalf("%s: message %d did not come", name, i)
				}
			}
			if _, err := io.ReadAll(slow); subscribers != 1 || err != nil {
				t.Errorf("%s: %d subscribers are left, and the slow one got %v", name, subscribers, err)
			}
		})
	}
}

// severable is a cluster as one gateway sees it.
type severable struct {
	*commandtest.Cluster
	cut atomic.Bool
}

func (s *severable) Submit(calls ...router.Call) {
	if !s.cut.Load() {
		s.Cluster.Submit(calls...)
		return
	}
	for _, call := range calls {
		time.AfterFunc(time.Second, func() { call.Done(router.Result{Err: &router.Error{Outcome: router.ErrNotApplied}}) })
	}
}

func TestAGatewayThatWasCutOffCatchesUpOrDropsItsSubscribers(t *testing.T) {
	for outage, catchesUp := range map[time.Duration]bool{topiclog.MessageLife / 2: true, 2 * topiclog.MessageLife: false, time.Hour: false} {
		far := &severable{Cluster: commandtest.NewCluster(4)}
		withClients(t, far.Cluster, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
			dialFar, stop := servePipesOver(t, far, Options{})
			defer stop()
			sub := dialFar().block("subscribe a")
			sub.read()
			far.cut.Store(true)
			dial().block("publish a 1", "publish a 2").expect("1", "1")
			time.Sleep(outage)
			dial().block("pubsub numsub a").expect("*[$a 0]")
			dial().block("subscribe a") // whose renewal trims the log
			time.Sleep(2 * command.ListenEvery)
			far.cut.Store(false)
			if _ = sub.SetDeadline(time.Now().Add(patient)); catchesUp {
				sub.expect("*[$message $a $1]", "*[$message $a $2]")
			} else {
				sub.expectClosed()
			}
		})
	}
}

func TestSubscriptionsPastALimitAreRefusedAndLeaveTheOthers(t *testing.T) {
	o := Options{Memory: budget.ForGateway(2 * DefaultMemory)}
	withClients(t, commandtest.NewCluster(4), o, func(_ *testing.T, dial func() *peer, _ func()) {
		patterns := func(n int) string {
			var b strings.Builder
			for i := range n {
				fmt.Fprintf(&b, " %0*d", command.MaxPatternBytes, i)
			}
			return "psubscribe" + b.String()
		}
		sub := dial().block("subscribe a", "psubscribe "+strings.Repeat("x", command.MaxPatternBytes+1))
		sub.expect("*[$subscribe $a 1]", "-ERR the name exceeds")
		sub.block(patterns(2000)).expect("-NOTAPPLIED the gateway's clients have as many subscriptions")
		sub.block(patterns(topiclog.MaxPatternsBytes / command.MaxPatternBytes)).expect("-ERR the cluster's subscriptions would exceed")
		time.Sleep(10 * time.Millisecond)
		dial().block("publish a 1", "pubsub numpat").expect("1", "0")
		sub.expect("*[$message $a $1]")
	})
}
