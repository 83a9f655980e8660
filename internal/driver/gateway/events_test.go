package gateway

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// eventsOf runs a command, and returns each key's events in order. Marks are keys of every shard, whose events follow.
func eventsOf(p, subscriber *peer, args, marks []string) (events []string) {
	_ = subscriber.SetDeadline(time.Now().Add(patient))
	p.do(args...)
	for _, word := range args[1:min(len(args), 9)] {
		p.do("type", word) // a command across shards is answered before its keys' locks end, and a read waits for that
	}
	for _, mark := range marks {
		p.do("set", mark, "1")
	}
	for left := len(marks); left > 0; {
		m := subscriber.read()
		if channel, event := string(m.Items[2].Text), string(m.Items[3].Text); !strings.Contains(channel, ":mark") {
			events = append(events, channel+"="+event)
		} else if event == "set" {
			left--
		}
	}
	slices.SortStableFunc(events, func(a, b string) int {
		return strings.Compare(a[:strings.LastIndex(a, "=")], b[:strings.LastIndex(b, "=")])
	})
	return events
}

func TestKeyspaceEventsMatchValkey(t *testing.T) {
	addr, _ := start(t, commandtest.NewCluster(2), Options{})
	servers, marks := []*peer{startValkey(t), dial(t, addr)}, []string{"mark1", "mark2", "mark3", "mark4"}
	var subscribers []*peer
	for _, p := range servers {
		p.send("config set notify-keyspace-events Kng$lshzxt", "config get notify-keyspace-events")
		p.expect("+OK", "*[$notify-keyspace-events $g$lshzxtnK]")
		subscribers = append(subscribers, p.another())
		subscribers[len(subscribers)-1].do("psubscribe", "*")
	}
	random, differing := rand.New(rand.NewPCG(*firstSeed, 0)), map[string]bool{}
	for range 250 * *seeds {
		args := draw(random, true)
		if spec := command.Lookup([]byte(args[0])); spec == nil || !spec.Has(command.Write) || strings.Contains(strings.Join(args, " "), "publish") || !repeatable(args) {
			continue
		}
		for i := range args {
			args[i] = strings.ReplaceAll(args[i], "{t}", "(t)")
		}
		want, got := eventsOf(servers[0], subscribers[0], args, marks), eventsOf(servers[1], subscribers[1], args, marks)
		changedNothing := len(got) == 0 && (args[0] == "ltrim" || args[0] == "hsetex") // which Valkey tells of all the same
		if !slices.Equal(want, got) && !changedNothing && !differing[args[0]] {
			differing[args[0]] = true
			t.Errorf("%.20q: got %q, want %q", args[:min(len(args), 9)], got, want)
		}
	}
}
