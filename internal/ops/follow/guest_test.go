package follow

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/rdb/rdbtest"
)

func TestASourcesGuardIsNotWeakenedUnasked(t *testing.T) {
	b, r, source, _ := followedPair(t)
	source.do("config set " + fenceSetting + " 1 " + lagSetting + " 600")
	r.wantEnd("count the follower")
	fresh := newBench(t, 1)
	fresh.launch(&Follower{From: named(source)}).wantEnd("count the follower")
	fresh.want("incr n", ":1")

	r = b.launch(&Follower{From: named(source), Counted: true})
	source.do("set order 1")
	r.awaitKey("order")
	must(t, b.cutOver(named(source), false))
	source.want("set late 1", "NOREPLICAS")
}

func TestAFollowerDoesNotHoldUpAShutdown(t *testing.T) {
	_, r, source := followedServer(t)
	source.do("config set shutdown-timeout 600", "set order 1")
	r.awaitKey("order")
	go source.try("shutdown") //nolint:errcheck // it ends the connection
	source.awaitReply("ping", "refused")
}

func TestAFollowerDoesNotBreakAResharding(t *testing.T) {
	t.Parallel()
	b, servers := newBench(t, 2), startCluster(t, rdbtest.Valkey, 3)
	from, to, replica := servers[0], servers[1], servers[2]
	from.do("hset {b}cart tea 1", "hexpire {b}cart 3600 fields 1 tea")
	replica.do("cluster replicate " + from.id())
	replica.awaitMaster(from)
	for _, s := range servers {
		s.awaitReply("cluster replicas "+from.id(), replica.host+":")
	}
	r := b.follow(named(from))
	from.do("set {b}order 1")
	r.awaitKey("{b}order")
	from.do("set {b}later 1")
	r.awaitKey("{b}later")
	from.want("info stats", "sync_partial_ok:0")

	to.do("cluster setslot 3300 importing " + from.id())
	from.do("cluster setslot 3300 migrating " + to.id() + " timeout 60000")
	r.wantEnd("resharded")
	wantError(t, b.cutOver(named(from), false), "slot 3300")
	migrate(from, to, "{b}cart", "{b}order", "{b}later")
	to.do("cluster setslot 3300 node " + to.id())
	for _, s := range servers {
		s.awaitReply("cluster nodes", " 3300 ")
	}
	from.do("cluster setslot 3300 node " + to.id() + " timeout 60000")
	r = b.launch(&Follower{From: named(from), Afresh: true})
	r.awaitNews("Following")
	r.copied()
	must(t, b.cutOver(named(from), false))
	b.want("exists {b}cart {b}order", ":2")
}

func migrate(from, to *live, keys ...string) {
	for _, name := range keys {
		from.do(fmt.Sprint("migrate ", to.host, " ", livePort, " ", name, " 0 60000"))
	}
}

func TestStrayKeysAreLeftOut(t *testing.T) {
	t.Parallel()
	servers := startCluster(t, rdbtest.Valkey, 2)
	owner, other := servers[0], servers[1]
	owner.do("mset {b}kept old {b}gone old")
	other.do("cluster setslot 3300 importing " + owner.id())
	migrate(owner, other, "{b}kept", "{b}gone")
	other.do("cluster setslot 3300 stable", "config set notify-keyspace-events EA")
	owner.do("set {b}kept new", "config set notify-keyspace-events EA")
	for _, events := range []bool{false, true} {
		b := newBench(t, 2)
		r := b.launch(&Follower{From: named(owner), Events: events}).copied()
		_, err := Compare(t.Context(), named(owner), b.Target)
		must(t, err)
		r.awaitNews("left out")
		must(t, Abandon(t.Context(), b.Target))
		b.want("mget {b}kept {b}gone", "*2 $3 new $-1")
	}
}

func TestADeadLinkIsGivenUp(t *testing.T) {
	t.Parallel()
	b, source := newBench(t, 1), startValkey(t, "repl-timeout 600")
	p := newProxy(source, "ACK") // without which a master sends nothing after its snapshot
	r := b.follow(p.Source)
	source.do("set order 1")
	r.awaitKey("order")
	r.awaitNews("its stream has stopped")
}

func TestASourceWithoutEventsIsNoticed(t *testing.T) {
	t.Parallel()
	b, source := newBench(t, 1), startValkey(t, "user default on nopass ~* &* +@all -config")
	r := b.launch(&Follower{From: named(source), Events: true}).copied()
	source.do("incr orders")
	r.wantEnd("sends no events")
}

func TestKeysTooLargeForDumpAreFollowedAcrossTags(t *testing.T) {
	t.Parallel()
	const members = 7000
	b, filling := newBench(t, 2), strings.Repeat("x", 4000)
	lines := []string{"sadd online nobody " + filling + "7"}
	for i := range members {
		m := fmt.Sprint(filling, i)
		lines = append(lines, fmt.Sprint("zadd board ", i, ".1 ", m), "sadd all "+m, "rpush queue "+m, fmt.Sprint("hset cart ", i, " ", m))
	}
	must(t, b.play(b.start(), append(lines, "hpexpireat cart 4000000000000 fields 1 7", "pexpireat queue 4000000000000",
		"zrangestore top board 0 9 rev", "sinterstore both online all", "rename queue jobs", "rename cart order")...))
	found, err := b.digests(t.Context(), []key{{name: "board"}, {name: "all"}, {name: "jobs"}, {name: "order"}}, digestOf)
	for k, d := range found {
		if !d.rough || d.length != members {
			t.Errorf("%v is %+v, want it whole and too large for DUMP", k, d)
		}
	}
	must(t, err)
	must(t, Abandon(t.Context(), b.Target))
	b.want("zcount top 6990.1 6999.1", ":10")
	b.want("scard both", ":1")
	b.want("lpos jobs "+filling+"6999", ":6999")
	b.want("pexpiretime jobs", ":4000000000000")
	b.want("hpexpiretime order fields 2 7 8", "*2 :4000000000000 :-1")
}
