package backup

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// Shards split while they are restored to. A stream is for one shard at one depth, so a split ends it, and its mark stays
// as it was, in the lower half. Each half's stream goes on from that mark. So a split has nothing to copy.

type streamKey struct {
	shard cluster.ShardID
	depth cluster.Depth
	part  uint64
}

// stream is the keys of one part of the source for one range. One goroutine has it at a time.
type stream struct {
	ingest.Stream
	key   streamKey
	shard cluster.Range
	// earlier is how far interrupted runs, or its forebears, had got. Missing counts the keys up to there that the shard lacks.
	earlier ingest.Mark
	missing int64
	refused uint64
	// sought means that fateOf has looked up the key of the last entry that it was given.
	sought bool
}

// part parts the items that were sent earlier from the rest.
func (s *stream) part(items []item) (sent, rest []item) {
	at := slices.IndexFunc(items, func(it item) bool { return it.position == 0 || it.position > s.earlier.Position })
	if at < 0 {
		at = len(items)
	}
	return items[:at], items[at:]
}

// byShard hands some items of one part to their shards' streams, in order. What is left when a shard has split goes to its halves.
func (r *restore) byShard(ctx context.Context, items []item, use func(context.Context, *stream, []item) (left []item, err error)) error {
	for len(items) > 0 {
		shard, others := *r.to.Map().At(items[0].Hash()), []item(nil)
		own := slices.DeleteFunc(items, func(it item) bool {
			if shard.Has(it.Hash()) {
				return false
			}
			others = append(others, it)
			return true
		})
		s, err := r.streamTo(ctx, shard, own[0].part)
		if err == nil {
			own, err = use(ctx, s, own)
		}
		if items = others; errors.Is(err, cluster.ErrSplit) {
			items = slices.Concat(own, others)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// lineage yields the stream with a key, and then those that it goes on from, each with the address of its mark.
func (r *restore) lineage(key streamKey) iter.Seq2[streamKey, cluster.HashRange] {
	return func(yield func(streamKey, cluster.HashRange) bool) {
		spec := r.to.Spec()
		for at := spec.Hashes(key.shard, key.depth); yield(key, at) && key.depth > 0; at = cluster.Point(spec.Hashes(key.shard, key.depth).First) {
			if key.depth == spec.BornAt(key.shard) {
				key.shard = spec.Parent(key.shard)
			}
			key.depth--
		}
	}
}

// nameOf returns what the shards call a stream.
func (r *restore) nameOf(key streamKey) ingest.Stream {
	return ingest.Stream{Job: r.note.marks, Part: key.part + uint64(key.depth)*cluster.MaxShards}
}

func (r *restore) begun(key streamKey) *stream {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.streams[key]
}

// streamTo returns a part's stream to a shard, and begins it if need be.
func (r *restore) streamTo(ctx context.Context, shard cluster.Range, part uint64) (*stream, error) {
	key := streamKey{shard.Shard, shard.Depth, part}
	if s := r.begun(key); s != nil {
		return s, nil
	}
	s := &stream{Stream: r.nameOf(key), key: key, shard: shard}
	if !r.delegated {
		if err := r.enter(ctx, shard.HashRange); err != nil {
			return nil, err
		}
	}
	for key, at := range r.lineage(key) {
		forebear := r.begun(key)
		if forebear != nil {
			s.refused = max(s.refused, forebear.refused)
		}
		if s.earlier.Position > 0 || (forebear == nil && !r.resumed && !r.again) {
			continue
		}
		if err := r.do(ctx, func(k command.Keyspace) (err error) {
			s.earlier, err = ingest.MarkOf(k, at, r.nameOf(key))
			return err
		}); err != nil {
			return nil, err
		}
	}
	if !r.resumed { // which would offer those keys again
		s.refused = max(s.refused, s.earlier.Refused)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.streams[key] = s
	return s, nil
}

// changedSinceAnyStream is ingest.Fate.Changed for a stream together with its forebears, whose receipts are in other shards.
func (r *restore) changedSinceAnyStream(k command.Keyspace, s *stream, entries []command.Entry) (int64, error) {
	stamps, err := ingest.StampsOf(k, s.shard.HashRange, entries)
	for key, at := range r.lineage(s.key) {
		if err == nil && len(stamps) > 0 {
			stamps, err = ingest.NotOf(k, at, r.nameOf(key), stamps)
		}
	}
	return int64(len(stamps)), err
}
