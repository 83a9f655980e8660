package gateway

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/driver/credentials"
	"github.com/spotkv/spotkv/internal/redis/acl"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/conn"
	"github.com/spotkv/spotkv/internal/redis/script"
)

const (
	shopsRules = "on >p ~shop:* %R~prices:* &shop.* &__key* +@all -incrby"
	noKey      = "-NOPERM No permissions to access a key"
	noKeyInLua = "-ERR ACL failure in script: No permissions to access a key"
)

// office is a gateway with the users shop and default, which has every right and needs no password.
type office struct {
	*testing.T
	dial  func() *peer
	path  string
	users *credentials.Users
}

func inOffice(t *testing.T, shards *commandtest.Cluster, run func(*office)) {
	inBubble(t, func(t *testing.T) {
		o := &office{T: t, path: filepath.Join(t.TempDir(), "users")}
		o.users, _ = credentials.LoadUsers(o.path, nil)
		o.give(shopsRules)
		var stop func()
		o.dial, stop = servePipesOver(t, shards, Options{Users: o.users, AllowFlush: true})
		defer time.Sleep(time.Minute) // in which the watches lapse
		defer stop()
		run(o)
	})
}

func (o *office) give(rules string) {
	if err := os.WriteFile(o.path, []byte("user default on nopass ~* &* +@all\nuser shop "+rules), 0o600); err != nil {
		o.Fatal(err)
	} else if err := o.users.Reload(); err != nil {
		o.Fatal(err)
	}
}

func (o *office) shop() *peer { return o.talk(o.dial(), "auth shop p", "+OK") }

// talk takes commands, each followed by its reply.
func (o *office) talk(p *peer, turns ...string) *peer {
	o.Helper()
	for ; len(turns) > 0; turns = turns[2:] {
		p.send(turns[0])
		p.expect(turns[1])
	}
	return p
}

func TestAUserGetsOnlyItsOwn(t *testing.T) {
	inOffice(t, commandtest.NewCluster(4), func(o *office) {
		owner := o.talk(o.dial(), "mset a 1 b 2 c 3 d 4 e 5 f 6 g 7", "+OK")
		shop := o.talk(o.shop(), "randomkey", "nil", "set shop:1 v", "+OK", "acl whoami", "$shop",
			"get a", noKey, "mget shop:1 a", noKey, "rename shop:1 a", noKey, "get prices:1", "nil", "set prices:1 0", noKey,
			"once t del a", noKey, "blpop a 0", noKey, "flushall", noKey, "hotspots", noKey, "slowlog get", noKey,
			"incrby shop:n 1", "-NOPERM User shop has no permissions to run the 'incrby' command",
			"publish news x", "-NOPERM No permissions to access a channel", "psubscribe *", "-NOPERM",
			"keys *", "*[$shop:1]", "scan 0 count 1000", "*[$0 *[$shop:1]]",
			"multi", "+OK", "del shop:1", "+QUEUED", "del a", noKey, "exec", "-EXECABORT", "watch a", noKey)
		for range 10 {
			o.talk(shop, "randomkey", "$shop:1")
		}
		o.talk(owner, "dbsize", "8")
		if log := owner.do("acl", "log", "2").String(); !strings.Contains(log, `"context" $"multi" $"object" $"a" $"username" $"shop"`) {
			o.Errorf("the log is %s", log)
		}
		o.talk(shop, "reset", "+RESET", "acl whoami", "$default")
		if used := (*o.users.Current())["shop"].Load.Total(); used.Denials != 14 || used.Commands != 34 || used.RequestBytes == 0 || used.ReplyBytes == 0 {
			o.Errorf("its load is %+v", used)
		}
	})
}

func TestRightsHoldInScripts(t *testing.T) {
	const get = "return(redis.call('get',ARGV[1]))"
	for _, shards := range []int{1, 16} {
		inOffice(t, commandtest.NewCluster(shards), func(o *office) {
			o.talk(o.dial(), "mset {shop:1}x secret other secret prices:1 9", "+OK")
			shop := o.shop()
			for _, call := range []string{"eval " + get + " 0", "eval_ro " + get + " 1 shop:1", "evalsha " + script.SHA([]byte(get)) + " 3 shop:1 shop:2 shop:3"} {
				o.talk(shop, call+" prices:1", "$9", call+" other", noKeyInLua, call+" {shop:1}x", noKeyInLua)
				shop.send("set shop:7 v", call+" other", call+" {shop:1}x", "set shop:8 v")
				shop.expect("+OK", noKeyInLua, noKeyInLua, "+OK")
				o.talk(shop, "multi", "+OK", "set shop:9 v", "+QUEUED", call+" {shop:1}x", "+QUEUED")
				if reply := shop.do("exec").String(); !strings.Contains(reply, "ACL failure") {
					o.Errorf("in a transaction it got %s", reply)
				}
			}
			o.talk(shop, "once t eval "+get+" 1 shop:1 other", noKeyInLua,
				"eval return{redis.acl_check_cmd('get','shop:1'),redis.acl_check_cmd('get','other')} 0", "*[1 nil]",
				"eval redis.call('publish','news',1) 0", "-ERR ACL failure in script: No permissions to access a channel",
				"eval redis.call('incrby','shop:n',1) 0", "-ERR ACL failure in script: User shop has no permissions to run the 'incrby' command")
			if log := shop.do("acl", "log", "1").String(); !strings.Contains(log, `"lua" $"object" $"incrby"`) {
				o.Errorf("the log is %s", log)
			}
			if v := shop.do("eval", "#!rights default ~* +@all\n"+get, "0", "other"); v.Err() == nil {
				o.Errorf("a script that names its own rights got %v", v)
			}
		})
	}
}

func TestEachUserHasItsOwnTokens(t *testing.T) {
	inOffice(t, commandtest.NewCluster(4), func(o *office) {
		const incr = "once t eval return(redis.call('incr',KEYS[1])) 1 shop:n"
		shop, owner := o.talk(o.shop(), incr, "1", incr, "1"), o.talk(o.dial(), incr, "2")
		o.give(shopsRules + " ~more:*")
		o.talk(shop, incr, "1")
		stored := (&acl.User{Name: "shop"}).Token([]byte("t"))
		if v := owner.do(append([]string{"once", string(stored)}, strings.Fields(incr)[2:]...)...); v.Int != 3 {
			o.Errorf("the token as it is stored got %v", v)
		}
	})
}

func TestAChangeOfRightsReachesOpenConnections(t *testing.T) {
	inOffice(t, commandtest.NewCluster(4), func(o *office) {
		listen := func(channel string) *peer {
			return o.talk(o.shop(), "subscribe "+channel, fmt.Sprintf("*[$subscribe $%s 1]", channel))
		}
		queue := func(command string) *peer { return o.talk(o.shop(), "multi", "+OK", command, "+QUEUED") }
		idle, lostWait, keptWait := o.shop(), o.shop().block("blpop shop:lost 0"), o.shop().block("blpop shop:kept 0")
		lostTopic, keptTopic := listen("shop.lost"), listen("shop.kept")
		lostQueue, keptQueue, inLua := queue("get shop:lost"), queue("exists shop:kept"), queue("eval return(redis.acl_check_cmd('get','shop:lost')) 0")
		o.give("on >p ~shop:kept &shop.kept +@all")
		lostWait.expect(noKey)
		lostTopic.expectClosed()
		o.talk(idle, "get shop:lost", noKey)
		o.talk(lostQueue, "exec", "-EXECABORT")
		o.talk(keptQueue, "exec", "*[0]")
		o.talk(inLua, "exec", "*[nil]")
		o.talk(idle, "rpush shop:kept job", "1", "publish shop.kept x", "1")
		keptWait.expect("*[$shop:kept $job]")
		keptTopic.expect("*[$message $shop.kept $x]")

		keptWait.block("blpop shop:kept 0")
		o.give("off >p ~* &* +@all")
		keptWait.expect("-NOAUTH")
		keptTopic.expectClosed()
		o.talk(idle, "ping", "-NOAUTH").expectClosed()
		o.talk(o.dial(), "hello 3 auth shop p", "-WRONGPASS")
	})
}

func TestAUserHearsOnlyOfKeysThatItMayRead(t *testing.T) {
	inOffice(t, commandtest.NewCluster(1), func(o *office) {
		owner := o.talk(o.dial(), "config set notify-keyspace-events KE$", "+OK")
		shop := o.talk(o.shop(), "psubscribe __key*", "*[$psubscribe $__key* 1]")
		o.talk(owner, "set other 1", "+OK", "set shop:1 1", "+OK")
		shop.expect("*[$pmessage $__key* $__keyspace@0__:shop:1 $set]", "*[$pmessage $__key* $__keyevent@0__:set $shop:1]")
		o.talk(o.dial(), "subscribe __keyspace@0__:other", "*[$subscribe $__keyspace@0__:other 1]", "subscribe news", "*[$subscribe $news 2]", "subscribe shop.a", "*[$subscribe $shop.a 3]")
		o.talk(o.shop(), "pubsub channels", "*[$shop.a]")
	})
}

func TestARemovedUsersIdleConnectionsAreClosed(t *testing.T) {
	inOffice(t, commandtest.NewCluster(1), func(o *office) {
		removed, renewed := o.shop(), o.shop()
		o.give("on >q +@all")
		time.Sleep(time.Second)
		o.talk(renewed, "auth shop q", "+OK")
		time.Sleep(conn.ClientTimeout)
		for _, p := range []*peer{removed, renewed} {
			_ = p.SetDeadline(time.Now().Add(time.Second))
		}
		removed.expectClosed()
		o.talk(renewed, "ping", "+PONG")
	})
}

func TestAChangeOfRightsReachesEachCallOfAQueuedScript(t *testing.T) {
	inOffice(t, commandtest.NewCluster(4), func(o *office) {
		const script = "eval return(redis.acl_check_cmd('get','shop:lost')) 1 "
		queue := func(second string) *peer {
			return o.talk(o.shop(), "multi", "+OK", script+"shop:kept", "+QUEUED", script+second, "+QUEUED")
		}
		kept, lost := queue("shop:kept"), queue("shop:lost")
		o.give("on >p ~shop:kept +@all")
		o.talk(kept, script+"shop:kept", "+QUEUED", "exec", "*[nil nil nil]")
		o.talk(lost, "exec", "-EXECABORT")
	})
}

func TestAQueuedScriptIsRecheckedAsItWasSent(t *testing.T) {
	const source, all = "return(1)", "on >p ~shop:* +@all "
	sha := script.SHA([]byte(source))
	for _, c := range []struct{ command, before, after, want string }{
		{"evalsha " + sha, "-eval", "-eval", "*[1]"},
		{"evalsha " + sha, "-eval -evalsha +evalsha|" + sha, "-eval -evalsha +evalsha|" + sha, "*[1]"},
		{"evalsha_ro " + sha, "-eval_ro", "-eval_ro", "*[1]"},
		{"once token px 1000 evalsha " + sha, "-eval", "-eval", "*[1]"},
		{"eval " + source, "-evalsha", "-evalsha", "*[1]"},
		{"evalsha " + sha, "", "-evalsha", "-EXECABORT"},
		{"once token px 1000 evalsha " + sha, "", "-evalsha", "-EXECABORT"},
		{"eval " + source, "", "-eval", "-EXECABORT"},
	} {
		t.Run(c.command+c.after, func(t *testing.T) {
			inOffice(t, commandtest.NewCluster(1), func(o *office) {
				o.give(all + c.before)
				o.talk(o.dial(), "script load "+source, "$"+sha)
				p := o.talk(o.shop(), "multi", "+OK", c.command+" 1 shop:a", "+QUEUED")
				o.give(all + c.after)
				o.talk(p, "exec", c.want)
			})
		})
	}
}
