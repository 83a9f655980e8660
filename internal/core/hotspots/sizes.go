package hotspots

import (
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// sizesPerReport bounds the keys whose sizes one report carries.
const sizesPerReport = 16

// Sizes gathers the large keys that a node's leaders have written since its last report.
type Sizes struct{ changed []resized }

type resized struct {
	wire.KeyFigure
	// peak is the most that it has been. It ranks the news, so that a large key's deletion is told too.
	peak int64
}

// Note takes what one write did.
func (s *Sizes) Note(shard cluster.ShardID, changes []eval.Resize) {
	for _, c := range changes {
		news := resized{wire.KeyFigure{Key: keyOf(shard, c.DB, c.Key), Figure: c.After}, max(c.Before, c.After)}
		if at := slices.IndexFunc(s.changed, func(r resized) bool { return r.Key == news.Key }); at >= 0 {
			news.peak = max(news.peak, s.changed[at].peak)
			s.changed = slices.Delete(s.changed, at, at+1)
		}
		at, _ := slices.BinarySearchFunc(s.changed, news.peak, func(r resized, peak int64) int { return cmp.Compare(peak, r.peak) })
		s.changed = slices.Insert(s.changed, at, news)
		s.changed = s.changed[:min(len(s.changed), sizesPerReport)]
	}
}

// Take returns the keys with their present bytes, which are zero for a deleted one.
func (s *Sizes) Take() (keys []wire.KeyFigure) {
	for _, r := range s.changed {
		keys = append(keys, r.KeyFigure)
	}
	s.changed = nil
	return keys
}
