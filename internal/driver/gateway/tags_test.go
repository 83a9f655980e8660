package gateway

import (
	"slices"
	"sync"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// tagNoter notes the tags whose fences its reads would wait for.
type tagNoter struct {
	Backend
	mu   sync.Mutex
	tags []uint64
}

func (b *tagNoter) Submit(calls ...router.Call) {
	b.mu.Lock()
	for _, call := range calls {
		if call.Fencing == router.AllTags {
			b.tags = append(b.tags, call.Tags...)
		} else if call.Tag != 0 {
			b.tags = append(b.tags, call.Tag)
		}
	}
	b.mu.Unlock()
	b.Backend.Submit(calls...)
}

func TestAReadOfSeveralTagsNamesThemAll(t *testing.T) {
	for _, shards := range []int{1, 2} {
		backend := &tagNoter{Backend: commandtest.NewCluster(shards)}
		addr, _ := start(t, backend, Options{})
		keys := []string{"a", "a", "b", "c", "d", "e", "f", "g"}
		dial(t, addr).do(append([]string{"mget"}, keys...)...)
		backend.mu.Lock()
		for _, key := range keys {
			if !slices.Contains(backend.tags, cluster.Hash([]byte(key))) {
				t.Errorf("with %d shards, no read named %s", shards, key)
			}
		}
		backend.mu.Unlock()
	}
}
