package gateway

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// shutCluster is a cluster in memory behind a gateway, whose shards a test brings to the stages of a follow.
type shutCluster struct {
	*testing.T
	shards *commandtest.Cluster
	addr   string
	job    uint64
}

func newShutCluster(t *testing.T) *shutCluster {
	c := &shutCluster{T: t, shards: commandtest.NewCluster(8)}
	c.addr, _ = start(t, c.shards, Options{AllowFlush: true})
	return c
}

func (c *shutCluster) enter(stage ingest.Stage) {
	c.job++
	pact := ingest.Pact{Job: c.job, Runner: c.job, Stage: stage}
	for r := range c.shards.Map().Over(cluster.AllHashes) {
		done := make(chan router.Result)
		c.shards.Submit(router.Call{To: r.HashRange, Write: true, Operator: true, Body: command.Body(pact.Enter()), Done: func(r router.Result) { done <- r }})
		if _, err := command.Reply((<-done).Body); err != nil {
			c.Fatal(err)
		}
	}
}

// lastReply sends some commands, which are parted by semicolons.
func lastReply(p *peer, lines string) (reply string) {
	for line := range strings.SplitSeq(lines, ";") {
		p.write(resp.AppendCommand(nil, strings.Fields(line)...))
		reply = string(p.raw())
	}
	return reply
}

var everyWayToRead = []string{
	"get a", "mget a b c d", "sunion s t u", "multi; get a; get b; get c; exec", "multi; get a; exec", "scan 0", "keys *", "dbsize", "randomkey",
	"eval_ro return(redis.pcall('get',KEYS[1])) 1 a", "eval_ro return(redis.call('mget',unpack(KEYS))) 4 a b c d", "xread block 1 streams x 0",
}

func TestAShutClusterAnswersReadsOnlyWhileItFollowsAndIsAsked(t *testing.T) {
	c := newShutCluster(t)
	plain, asking := dial(t, c.addr), dial(t, c.addr)
	lastReply(asking, "readonly")
	want := func(p *peer, refused bool, when string) {
		t.Helper()
		for _, lines := range everyWayToRead {
			if reply := lastReply(p, lines); strings.HasPrefix(reply, "-MASTERDOWN ") != refused || (!refused && reply[0] == '-') {
				t.Errorf("%s, %q gets %q", when, lines, reply)
			}
		}
	}
	lastReply(plain, "mset a 1 b 2 c 3 d 4")
	c.enter(ingest.Retired)
	want(plain, true, "retired")
	want(asking, true, "retired and asked")
	c.enter(ingest.Following)
	want(plain, true, "following")
	want(asking, false, "following and asked")
	lastReply(asking, "readwrite")
	want(asking, true, "following and no longer asked")
	c.enter(ingest.Open)
	want(plain, false, "open")
}

func TestARetiredClusterWakesItsWaitersAndIsNoMaster(t *testing.T) {
	c := newShutCluster(t)
	worker := dial(t, c.addr)
	worker.write(resp.AppendCommand(nil, "brpop", "jobs", "0"))
	admin := dial(t, c.addr)
	eventually(t, "the worker wait", func() bool { return admin.infoField("blocked_clients") == 1 })
	c.enter(ingest.Retired)
	if reply := worker.raw(); reply[0] != '-' {
		t.Errorf("the worker gets %q", reply)
	}
	for _, line := range []string{"role", "info", "info all", "hello", "multi; role; exec"} {
		fresh, _ := start(t, c.shards, Options{})
		if reply := lastReply(dial(t, fresh), line); !strings.Contains(reply, "slave") || strings.Contains(reply, "master") {
			t.Errorf("%q gets %q", line, reply)
		}
	}
}

func TestARetiredClusterCutsItsSubscribersOff(t *testing.T) {
	c := newShutCluster(t)
	subscriber, admin := dial(t, c.addr), dial(t, c.addr)
	lastReply(subscriber, "subscribe orders")
	c.enter(ingest.Retired)
	dial(t, c.addr).write(resp.AppendCommand(nil, "subscribe", "orders")) // which spares the wait for the gateway's next renewal
	eventually(t, "both be cut off", func() bool { return admin.infoField("connected_clients") == 1 })
}

func TestAShutClusterRepeatsTheReplyOfAWriteThatHasApplied(t *testing.T) {
	c := newShutCluster(t)
	client := dial(t, c.addr)
	lastReply(client, "rpush jobs 1 2 3 4 5")
	forms := []string{"once TOKEN lpop jobs", "once TOKEN2 lmove jobs taken left left", "multi; once TOKEN3; incr a; incr b; incr c; exec", "multi; once TOKEN4; incr a; exec"}
	var first []string
	for _, lines := range forms {
		first = append(first, lastReply(client, lines))
	}
	c.enter(ingest.Retired)
	for i, lines := range forms {
		if reply := lastReply(client, lines); reply != first[i] {
			t.Errorf("%q got %q, and its repeat %q", lines, first[i], reply)
		}
		if reply := lastReply(client, strings.ReplaceAll(lines, "TOKEN", "new")); !strings.HasPrefix(reply, "-READONLY ") {
			t.Errorf("with a new token, %q gets %q", lines, reply)
		}
	}
}

func TestNoTransactionCommitsWhileOneOfItsShardsIsShut(t *testing.T) {
	for _, lines := range []string{"multi; incr a; incr b; incr c; incr d; exec", "mset a 1 b 1 c 1 d 1", "multi; once token; incr a; incr b; incr c; incr d; exec"} {
		c := newShutCluster(t)
		client := dial(t, c.addr)
		c.shards.With(c.shards.Map().ShardOf(cluster.Hash([]byte("a"))), (*commandtest.Shard).Shut)
		if reply := lastReply(client, lines); !strings.HasPrefix(reply, "-READONLY ") {
			t.Errorf("%q gets %q", lines, reply)
		}
		for _, key := range []string{"b", "c", "d"} {
			if reply := lastReply(client, "get "+key); strings.Contains(reply, "$1") {
				t.Errorf("after %q, %s is %q", lines, key, reply)
			}
		}
	}
}
