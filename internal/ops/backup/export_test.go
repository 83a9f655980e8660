package backup

import (
	"context"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// AddBase is for the tests of what reads a feed. The base began after a segment, and has the changes up to an index.
func AddBase(t testing.TB, place Storage, spec cluster.Spec, segment, index uint64, tie *Tie, entries []command.Entry) {
	to, _, err := seriesOptions.findPlace(t.Context(), place, spec, false)
	if err != nil {
		t.Fatal(err)
	}
	defer seriesOptions.keepRunning(t.Context(), to)()
	spec.Shards = sampleSpec.Shards
	m := newManifest(spec)
	m.Segment, m.Tie = segment, tie
	err = m.fill(t.Context(), copyFunc(func(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
		copied, err := copyOf(entries)(ctx, shard, w)
		copied.Index = index
		return copied, err
	}), to, &seriesOptions)
	if err != nil {
		t.Fatal(err)
	}
}
