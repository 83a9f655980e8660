package follow

import (
	"net"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/rdb/rdbtest"
)

// followedPair returns a follower that knows a master and its replica.
func followedPair(t *testing.T) (b *bench, r *run, master, replica *live) {
	t.Parallel()
	b, master = newBench(t, 2), startValkey(t)
	master.do("set cart 1")
	replica = startValkey(t).replicate(master)
	return b, b.follow(named(master)), master, replica
}

func TestAReplicaThatWasPutToAnotherUseIsNotFollowed(t *testing.T) {
	for _, use := range []string{"a copy", "a stranger's replica"} {
		t.Run(use, func(t *testing.T) {
			b, r, source, replica := followedPair(t)
			other := replica
			if replica.do("replicaof no one"); use != "a copy" {
				other = startValkey(t)
				replica.replicate(other)
			}
			other.do("set payroll 1")
			r.awaitPlan("no heir", func(p Part) bool { return len(p.Heirs) == 0 })
			source.do("set order 1")
			source.awaitReply("save", "OK")
			source.kill()
			_, p, err := b.planned(t.Context())
			must(t, err)
			_, err = r.From.find(t.Context(), &p.Parts[0], true)
			wantError(t, err, "no link")

			source.start()
			source.do("set later 1")
			r.awaitKey("later")
			r.copied()
			if use == "a copy" {
				wantError(t, b.cutOver(named(source), false), "are masters")
				replica.replicate(startValkey(t))
			}
			must(t, b.cutOver(named(source), false))
			b.want("exists order", ":1")
			b.want("exists payroll", ":0")
			other.want("config get "+fenceSetting, `"0"`)
		})
	}
}

func TestTheOldMasterIsNotTakenForTheOneThatWasNamed(t *testing.T) {
	for _, fate := range []string{"idle", "restarted"} {
		t.Run(fate, func(t *testing.T) {
			b, r, old, promoted := followedPair(t)
			if fate == "restarted" {
				r.kill()
				old.awaitReply("save", "OK")
				old.kill()
			}
			if promoted.do("replicaof no one", "set order 1"); fate == "restarted" {
				old.start()
			}
			_, err := Compare(t.Context(), named(promoted), b.Target)
			wantError(t, err, "are masters")
			wantError(t, b.cutOver(named(promoted), true), "are masters")
			b.launch(&Follower{From: named(promoted)}).wantEnd("are masters")

			r.kill()
			old.kill()
			r = b.launch(&Follower{From: named(promoted)})
			r.awaitNews("Following the master " + promoted.addr)
			r.awaitKey("order")
			r.copied()
			for _, writesStopped := range []bool{false, true} {
				wantError(t, b.cutOver(named(promoted), writesStopped), "--retired "+old.addr)
			}
			o, err := CutOver(t.Context(), retiring(named(promoted), old), b.Target, false)
			if must(t, err); !slices.Equal(o.Masters, []string{promoted.addr}) {
				t.Errorf("it names %v, want %s", o.Masters, promoted.addr)
			}
		})
	}
}

func TestAReplicaThatLeftUnseenIsNotFollowedUnasked(t *testing.T) {
	b, r, master, replica := followedPair(t)
	r.kill()
	replica.do("replicaof no one", "set payroll 1")
	master.kill()
	_, err := (&Follower{From: named(master), To: b.Target}).begin(t.Context())
	wantError(t, err, "nothing shows that "+replica.addr)
	b.launch(&Follower{From: named(replica)}).awaitKey("payroll")
}

func TestASilentReplicaStopsACutOverUntilItIsRetired(t *testing.T) {
	b, r, master, replica := followedPair(t)
	replica.kill()
	r.awaitPlan("no heir", func(p Part) bool { return len(p.Heirs) == 0 })
	for _, writesStopped := range []bool{false, true} {
		wantError(t, b.cutOver(named(master), writesStopped), "--retired "+replica.addr)
	}
	master.want("set cart 2", "OK")
	must(t, b.cutOver(retiring(named(master), replica), false))
}

func TestAServerThatItsClusterTakesForFailedStopsACutOver(t *testing.T) {
	master := &server{}
	master.readNodes("a:1", "x a:1@2 myself,master - 0 0 1 connected 0-16383\ny b:1@2 slave,fail x 0 0 1 disconnected\nz :0@0 slave,fail,noaddr x 0 0 1 disconnected\n")
	c := &comparison{families: []*family{{part: &Part{}, master: master}}}
	wantError(t, c.checkNoneSilent(), "--retired b:1")
	c.from.Retired = []string{"b:1"}
	must(t, c.checkNoneSilent())
}

func TestASecondSourceIsRefused(t *testing.T) {
	b, r, first, replica := followedPair(t)
	second := startValkey(t, "databases 1")
	for range 2 {
		b.launch(&Follower{From: named(first, second), Afresh: true}).wantEnd("no part of that source")
		wantError(t, b.cutOver(named(first, second), false), "no part of that source")
		second.kill()
	}
	r.copied()
	must(t, b.cutOver(named(replica, first), false))
}

func TestASentinelsFailoverIsFollowed(t *testing.T) {
	b, r, old, promoted := followedPair(t)
	sentinel := startLive(t, []string{rdbtest.Valkey, "conf", "--sentinel"}, "sentinel monitor shop "+old.host+" "+livePort+" 1", "sentinel failover-timeout shop 5000")
	sentinel.awaitReply("sentinel replicas shop", `"ok"`)
	old.kill()
	sentinel.do("sentinel set shop down-after-milliseconds 3000")
	promoted.awaitReply("set order 1", "OK")
	sentinel.awaitReply("sentinel get-master-addr-by-name shop", `"`+promoted.host+`"`)
	sentinel.do("sentinel set shop down-after-milliseconds 120000")
	r.awaitKey("order")
	r.copied()
	old.start()
	old.awaitMaster(promoted)
	must(t, b.cutOver(named(old), false))
	b.want("exists cart", ":1")
	promoted.want("set late 1", "NOREPLICAS")
	old.want("config get "+fenceSetting, "999")
}

func TestAClustersFailoverIsFollowedButNoOtherCluster(t *testing.T) {
	t.Parallel()
	b, ours, theirs := newBench(t, 2), startCluster(t, rdbtest.Valkey, 4), startCluster(t, rdbtest.Valkey, 2)
	old, promoted, reused := ours[0], ours[2], ours[3]
	old.do("set {b}cart 1")
	for _, s := range ours[2:] {
		s.do("cluster replicate " + old.id())
		s.awaitMaster(old)
	}
	b.follow(named(ours[1])).kill()

	for _, s := range ours[:3] {
		_, _ = s.try("cluster forget " + reused.id()) // it may have heard from another
	}
	reused.kill()
	reused.args = append(reused.args, "--cluster-config-file", "other.conf", "--dbfilename", "other.rdb", "--cluster-port", "16580")
	reused.start()
	theirs[0].do("set {b}payroll 1", "cluster bumpepoch")
	reused.do("cluster meet " + theirs[0].host + " " + livePort)
	reused.awaitReply("cluster replicate "+theirs[0].id(), "OK")
	reused.awaitMaster(theirs[0])

	r := b.launch(&Follower{From: named(ours[1])})
	old.do("set {b}order 1")
	r.awaitKey("{b}order")
	promoted.awaitReply("dbsize", "2")
	promoted.do("cluster failover takeover")
	old.awaitMaster(promoted)
	promoted.awaitReply("set {b}later 1", "OK")
	r.awaitKey("{b}later")
	r.copied()
	must(t, b.cutOver(named(ours[1]), false))
	b.want("exists {b}cart {b}order {b}payroll", ":2")
	promoted.want("set {b}late 1", "NOREPLICAS")
	theirs[0].do("set {b}payroll 2")
}

func TestAReplicaThatHasLostItsLinkIsFencedOrStopsACutOver(t *testing.T) {
	for name, astray := range map[string]bool{"it points to the master": false, "it points nowhere": true} {
		t.Run(name, func(t *testing.T) {
			b, r, master, replica := followedPair(t)
			host, port, _ := net.SplitHostPort(master.addr)
			if astray {
				port = "1"
			}
			replica.do("config set masteruser gone masterauth stale", "replicaof no one", "replicaof "+host+" "+port)
			r.awaitPlan("no heir", func(p Part) bool { return len(p.Heirs) == 0 })
			if err := b.cutOver(named(master), false); astray {
				wantError(t, err, "--retired "+replica.addr)
			} else {
				must(t, err)
				replica.do("replicaof no one")
				replica.want("set cart 2", "NOREPLICAS")
			}
		})
	}
}
