package node

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAFirstCopyWaitsForNoSecond(t *testing.T) {
	fetcher := &stuckFetcher{}
	n := fetchingNode(t, fetcher)
	order := func(safe int) {
		n.fetches.queue, n.fetches.next = append(n.fetches.queue, &fetch{
			Fetch: wire.Fetch{Replica: 9, Urgency: wire.Urgency{Safe: safe}, Sources: []cluster.NodeID{2}}, ordered: n.now.Mono,
		}), 0
		n.fetches.tick()
	}
	for range maxFetches + 1 {
		order(1)
	}
	if order(0); len(fetcher.sources) != maxFetches+1 {
		t.Errorf("%d copies have started, want %d", len(fetcher.sources), maxFetches+1)
	}
}
