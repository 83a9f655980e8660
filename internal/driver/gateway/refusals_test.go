package gateway

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/driver/credentials"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestKeysAreRefusedAfterAFailedSelect(t *testing.T) {
	addr, _ := start(t, commandtest.NewCluster(4), Options{AllowFlush: true, Users: credentials.UsersOf(credentials.Fixed("pw"))})
	for _, failing := range [][]string{
		{"auth pw", "select 99"}, {"auth pw", "select x"}, {"auth pw", "select"}, {"select 0", "auth pw"},
		{"auth pw", "multi", "select 99", "set k wrong", "exec"},
	} {
		p := dial(t, addr)
		p.send(failing...)
		for range failing {
			p.read()
		}
		for _, refused := range []string{"set k wrong", "get k", "watch k", "eval return 0", "scan 0", "dbsize", "randomkey", "flushdb"} {
			p.send(refused)
			p.expect("-ERR the last SELECT failed")
		}
		p.send("ping", "select 0", "exists k")
		p.expect("+PONG", "+OK", "0")
	}
}

func TestARefusedWatchDoomsItsTransaction(t *testing.T) {
	addr, _ := start(t, commandtest.NewCluster(4), Options{})
	for name, watch := range map[string][]string{
		"no key":         {"watch"},
		"a long key":     {"watch", strings.Repeat("k", command.MaxKeyBytes+1)},
		"too many words": append([]string{"watch"}, slices.Repeat([]string{"k"}, command.MaxArgs)...),
		"too many bytes": {"watch", "k", strings.Repeat("k", command.MaxRequestBytes)},
	} {
		t.Run(name, func(t *testing.T) {
			p := dial(t, addr)
			if p.do(watch...).Err() == nil {
				t.Fatal("the WATCH was accepted")
			}
			p.send("multi", "set k v", "exec", "exists k", "multi", "get k", "exec")
			p.expect("+OK", "+QUEUED", "-EXECABORT", "0", "+OK", "+QUEUED", "*[nil]")
		})
	}
}

func TestARefusedExecEndsItsTransaction(t *testing.T) {
	p := dial(t, target(t))
	p.send("multi", "set refused v", "exec now", "exists refused")
	p.expect("+OK", "+QUEUED", "-EXECABORT", "0")
}

func TestCountsLeaveOutExpiredKeys(t *testing.T) {
	addr, _ := start(t, commandtest.NewCluster(2), Options{AllowFlush: true})
	p := dial(t, addr)
	p.send("set gone v px 1")
	for p.read(); p.do("exists", "gone").Int == 1; {
		continue
	}
	p.send("dbsize", "randomkey", "keys *", "set a v", "set b v ex 1000", "dbsize")
	p.expect("0", "nil", "*[]", "+OK", "+OK", "2")
	if info := string(p.do("info", "keyspace").Text); !strings.Contains(info, "db0:keys=2,expires=1,") {
		t.Errorf("INFO says %q", info)
	}
}

func TestScanCursorsSurviveFourteenDigits(t *testing.T) {
	for _, shards := range []int{1, 7, 8, 1000} {
		addr, _ := start(t, commandtest.NewCluster(shards), Options{})
		p, left := dial(t, addr), map[string]bool{}
		for i := range 500 {
			key := "{" + strconv.Itoa(i/3) + "}" + strconv.Itoa(i)
			left[key] = p.do("set", key, "v").Err() == nil
		}
		for cursor, pages := "0", 0; cursor != "0" || pages == 0; pages++ {
			page := p.do("scan", cursor, "count", "2")
			if cursor = string(page.Items[0].Text); len(cursor) > 14 || pages > 2000 {
				t.Fatalf("%d shards: page %d has the cursor %s", shards, pages, cursor)
			}
			for _, key := range page.Items[1].Items {
				if !left[string(key.Text)] {
					t.Fatalf("%d shards: %s, at %x, came twice", shards, key.Text, cluster.Hash(key.Text))
				}
				delete(left, string(key.Text))
			}
		}
		if len(left) > 0 {
			t.Errorf("%d shards: %d keys were not listed", shards, len(left))
		}
	}
}
