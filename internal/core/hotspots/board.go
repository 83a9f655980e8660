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
	hot   map[cluster.NodeID]dated[[]wire.KeyFigure]
	large map[wire.Key]dated[int64]
}

type dated[T any] struct {
	value T
	at    time.Duration
}

// Observe takes a node's report.
func (b *Board) Observe(now time.Duration, from cluster.NodeID, r *wire.Report) {
	if len(r.HotKeys)+len(r.Resized) == 0 {
		return
	}
	if b.hot == nil {
		b.hot, b.large = map[cluster.NodeID]dated[[]wire.KeyFigure]{}, map[wire.Key]dated[int64]{}
	}
	if len(r.HotKeys) > 0 {
		b.hot[from] = dated[[]wire.KeyFigure]{r.HotKeys, now}
	}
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
	maps.DeleteFunc(b.hot, func(_ cluster.NodeID, d dated[[]wire.KeyFigure]) bool { return now-d.at > hotFor })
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
	rates := map[wire.Key]int64{}
	for _, d := range b.hot {
		for _, k := range d.value {
			// Two nodes name a key after its leader has moved. Their windows differ, so a sum could double it.
			rates[k.Key] = max(rates[k.Key], k.Figure)
		}
	}
	return Greatest(list(rates), Listed), b.largest(Listed)
}
