package hotspots

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// sampleBytes of requests and replies make one sample, which goes to the key whose bytes complete it.
const sampleBytes = 128 << 10

// Weigher counts the bytes of a node's requests and replies by key. It finds a large key that is read often,
// though not often enough for a Sampler.
type Weigher struct {
	keys  summary
	began time.Duration
	// bytes are those towards the next sample.
	bytes int
}

// Add takes a request's or a reply's bytes, and returns how many samples they complete. It is all that most requests pay.
func (w *Weigher) Add(bytes int) (samples int) {
	w.bytes += bytes
	samples = w.bytes / sampleBytes
	w.bytes %= sampleBytes
	return samples
}

// Count gives a key the samples that Add has returned.
func (w *Weigher) Count(shard cluster.ShardID, db uint8, name []byte, samples int) {
	if w.keys == nil {
		w.keys = summary{}
	}
	key := keyOf(shard, db, name)
	for range samples {
		w.keys.count(key)
	}
}

// Take returns the heaviest keys in bytes a second, once in each window.
func (w *Weigher) Take(now time.Duration) []wire.KeyFigure {
	elapsed := now - w.began
	if elapsed < window {
		return nil
	}
	keys := w.keys.greatest(sampleBytes, elapsed)
	w.keys, w.began = nil, now
	return keys
}
