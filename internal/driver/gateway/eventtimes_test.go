package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// eventsAcrossCells returns the events of some commands on the keys A and B, whose shards' times differ by a skew.
func eventsAcrossCells(t *testing.T, skew time.Duration, commands string) (events []string) {
	backend := commandtest.NewCluster(2)
	keys := make([]string, 2)
	for i := 0; slices.Contains(keys, ""); i++ {
		key := fmt.Sprint("k", i)
		keys[backend.Map().ShardOf(cluster.Hash([]byte(key)))] = key
	}
	backend.Shard(1).Skew = skew
	withClients(t, backend, Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		p, sub := dial(), dial()
		p.do("config", "set", "notify-keyspace-events", "KA")
		sub.do("psubscribe", "__keyspace*")
		for line := range strings.SplitSeq(strings.NewReplacer("A", keys[0], "B", keys[1]).Replace(commands), ";") {
			if words := strings.Fields(line); words[0] == "sleep" {
				time.Sleep(50 * time.Millisecond)
			} else {
				events = append(events, eventsOf(p, sub, words, []string{"mark1", "mark2", "mark3", "mark4"})...)
			}
		}
	})
	return events
}

func TestEventsAcrossCellsGoByEachKeysOwnTime(t *testing.T) {
	const live, lapsed = ";expire A 1800;expire B 1800;", ";pexpire A 20;sleep;"
	for _, commands := range []string{
		"rpush A 1 2;rpush B 3" + live + "lmove A B left left",
		"sadd A 1 2;sadd B 3" + live + "smove A B 1",
		"set A 1;set B 2" + live + "copy B A replace",
		"set A 1;set B 2" + live + "rename B A",
		"set A 1;set B 2" + lapsed + "copy B A",
		"sadd A 1;sadd B 2" + lapsed + "sunionstore A B",
		"xadd B 1 f v;xgroup create B g 0;xgroup createconsumer B g c;copy B A",
	} {
		want := eventsAcrossCells(t, 0, commands)
		for _, skew := range []time.Duration{time.Hour, -time.Hour} {
			if got := eventsAcrossCells(t, skew, commands); !slices.Equal(got, want) {
				t.Errorf("%s, %v apart: got %q, want %q", commands, skew, got, want)
			}
		}
	}
}
