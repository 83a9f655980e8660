package hotspots

import (
	"maps"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// hotFor is how long a node's hottest keys stand. It says nothing when it has none.
	hotFor = window + 2*wire.ReportInterval
	// largeFor is how long a key's size stands after its last write, in case its deletion was missed.
	largeFor = time.Hour
	// largeKept is more than Listed, so that others are there to follow keys that are deleted.
	largeKept = 10 * Listed
)

// Board is what a cell's nodes have reported.
type Board struct {
	hot, heavy rates
	large      map[wire.Key]dated[int64]
}

type dated[T any] struct {
	value T
	at    time.Duration
}

// Observe takes a node's report.
func (b *Board) Observe(now time.Duration, from cluster.NodeID, r *wire.Report) {
	if len(r.HotKeys)+len(r.HeavyKeys)+len(r.Resized) == 0 {
		return
	}
	if b.hot == nil {
		b.hot, b.heavy, b.large = rates{}, rates{}, map[wire.Key]dated[int64]{}
	}
	b.hot.note(now, from, r.HotKeys)
	b.heavy.note(now, from, r.HeavyKeys)
	for _, k := range r.Resized {
		if b.large[k.Key] = (dated[int64]{k.Figure, now}); k.Figure < eval.LargeKeyBytes {
			delete(b.large, k.Key)
		}
	}
	if b.expire(now); len(b.large) > 2*largeKept {
		for _, k := range b.largest(len(b.large))[largeKept:] {
			delete(b.large, k.Key)
		}
	}
}

func (b *Board) expire(now time.Duration) {
	b.hot.expire(now)
	b.heavy.expire(now)
	maps.DeleteFunc(b.large, func(_ wire.Key, d dated[int64]) bool { return now-d.at > largeFor })
}

func (b *Board) largest(n int) (keys []wire.KeyFigure) {
	for key, d := range b.large {
		keys = append(keys, wire.KeyFigure{Key: key, Figure: d.value})
	}
	return Greatest(keys, n)
}

// Keys returns the hottest keys and the largest.
func (b *Board) Keys(now time.Duration) (hottest, largest []wire.KeyFigure) {
	b.expire(now)
	return b.hot.greatest(), b.largest(Listed)
}

// Heaviest returns the keys with the most bytes a second at one node.
func (b *Board) Heaviest(now time.Duration) []wire.KeyFigure {
	b.expire(now)
	return b.heavy.greatest()
}

// rates has each node's last list of keys.
type rates map[cluster.NodeID]dated[[]wire.KeyFigure]

func (r rates) note(now time.Duration, from cluster.NodeID, keys []wire.KeyFigure) {
	if len(keys) > 0 {
		r[from] = dated[[]wire.KeyFigure]{keys, now}
	}
}

func (r rates) expire(now time.Duration) {
	maps.DeleteFunc(r, func(_ cluster.NodeID, d dated[[]wire.KeyFigure]) bool { return now-d.at > hotFor })
}

func (r rates) greatest() []wire.KeyFigure {
	most := map[wire.Key]int64{}
	for _, d := range r {
		for _, k := range d.value {
			// Two nodes name a key after its leader has moved. Their windows differ, so a sum could double it.
			most[k.Key] = max(most[k.Key], k.Figure)
		}
	}
	return Greatest(list(most), Listed)
}
