package bench

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/loadgen/fakeredis"
)

// runOn preloads a store, switches on its fault, and runs a load until some hundred requests have been timed.
func runOn(t *testing.T, valueBytes int, load Load, command string, fault fakeredis.Hook) Result {
	t.Helper()
	var faulty atomic.Bool
	server := fakeredis.Start(t, "secret", func(words []string, apply func(...string) []byte) []byte {
		if faulty.Load() && words[0] == command {
			return fault(words, apply)
		}
		return apply(words...)
	})
	b, err := New(Redis([]string{server.Addr}, "secret"), Data{Prefix: "k", Keys: 20, ValueBytes: valueBytes})
	if err == nil {
		err = b.Preload(t.Context(), 2, 4)
	}
	if err != nil {
		t.Fatal(err)
	}
	faulty.Store(true)
	for load.Duration = 100 * time.Millisecond; ; load.Duration *= 2 {
		result, err := b.Run(t.Context(), load)
		if err != nil {
			t.Fatal(err)
		}
		if result.All.Count >= 100 && result.PerSecond > 0 && (load.HotConnections == 0 || result.HotPerSecond > 0) {
			return result
		}
	}
}

func TestCorrectStore(t *testing.T) {
	for name, c := range map[string]struct {
		valueBytes int
		load       Load
	}{
		"closed":                     {100, Load{Connections: 8, Pipeline: 8, ReadShare: 0.7}},
		"open, with a hot key":       {100, Load{Connections: 8, Pipeline: 2, ReadShare: 0.7, Rate: 3000, HotConnections: 3}},
		"more than the sockets hold": {1 << 20, Load{Connections: 1, Pipeline: 50, ReadShare: 0.5}},
	} {
		if r := runOn(t, c.valueBytes, c.load, "", nil); r.Errors+r.Wrong > 0 || r.Reads.Count == 0 || r.Writes.Count == 0 {
			t.Errorf("%s: %v", name, r)
		}
	}
}

func TestWrongAnswers(t *testing.T) {
	reply := func(text string) fakeredis.Hook {
		return func([]string, func(...string) []byte) []byte { return []byte(text) }
	}
	for _, c := range []struct {
		command string
		fault   fakeredis.Hook
		want    string
	}{
		{"SET", reply("+OK\r\n"), "stale"},
		{"GET", reply("$-1\r\n"), "missing"},
		{"GET", func(_ []string, apply func(...string) []byte) []byte { return apply("GET", "k0") }, "none that this run wrote"},
		{"INCR", reply(":1\r\n"), "repeat or skip"},
		{"INCR", func(words []string, apply func(...string) []byte) []byte { apply(words...); return apply(words...) }, "repeat or skip"},
		{"SET", reply("-NOTAPPLIED busy\r\n"), "NOTAPPLIED"},
	} {
		r := runOn(t, 100, Load{Connections: 2, Pipeline: 2, ReadShare: 0.5, HotConnections: 1}, c.command, c.fault)
		if r.Errors+r.Wrong == 0 || !strings.Contains(r.Problem, c.want) {
			t.Errorf("want %q, got %v", c.want, r)
		}
	}
}
