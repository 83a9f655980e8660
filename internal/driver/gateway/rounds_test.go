package gateway

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// roundsOfPipelines returns how many calls' time passes while each of some gateways serves the same pipeline of writes.
func roundsOfPipelines(t *testing.T, shards, gateways int, name string) (rounds int) {
	const round, depth = 10 * time.Millisecond, 32
	inBubble(t, func(t *testing.T) {
		backend := distant{commandtest.NewCluster(shards), func(router.Call) time.Duration { return round }}
		var peers []*peer
		for range gateways {
			dial, stop := servePipesOver(t, backend, Options{})
			defer stop()
			peers = append(peers, dial().block("client setname "+name))
			peers[len(peers)-1].expect("+OK")
		}
		var group sync.WaitGroup
		began := time.Now()
		for _, p := range peers {
			group.Go(func() {
				p.send(numbered(depth, "set k%d v")...)
				p.expect(slices.Repeat([]string{"+OK"}, depth)...)
			})
		}
		group.Wait()
		rounds = int(time.Since(began) / round)
		time.Sleep(time.Minute) // for the calls that release keys
	})
	return rounds
}

func TestOpenBugOrderedPipelinesTakeMoreRounds(t *testing.T) {
	for name, c := range map[string]struct{ shards, gateways int }{"over many shards": {1024, 1}, "on keys that gateways share": {16, 4}} {
		t.Run(name, func(t *testing.T) {
			ordered, unordered := roundsOfPipelines(t, c.shards, c.gateways, "plain"), roundsOfPipelines(t, c.shards, c.gateways, "unordered")
			if unordered != 1 {
				t.Fatalf("an unordered pipeline took %d rounds", unordered)
			} else if ordered > unordered {
				t.Skipf("expected to fail: an ordered pipeline took %d rounds, and an unordered one took one (journal/trains.md)", ordered)
			}
			t.Error("the bug no longer shows: make this an ordinary test")
		})
	}
}
