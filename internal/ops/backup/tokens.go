package backup

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// withTokens runs the writing of a restore so that no token vouches for a change that may be missing: see command.ErrTokenInDoubt.
// The backup's tokens hold only if all the keys come from it. The cluster's hold only if it has keys, and keeps them.
func (r *restore) withTokens(ctx context.Context, write func() error) error {
	exact := r.allTokens && (r.foundEmpty || (r.resumed && r.note.rule == Refuse))
	if r.doubtsTokens = !exact; r.foundEmpty {
		if err := r.doubtOwnTokens(ctx); err != nil {
			return err
		}
	}
	if err := write(); err != nil || r.foundEmpty || r.existing != Overwrite {
		return err
	}
	return r.doubtOwnTokens(ctx) // only now, since a request may have run on a key just before that was replaced
}

// doubtOwnTokens puts in doubt every token that the cluster has among the restore's hashes.
func (r *restore) doubtOwnTokens(ctx context.Context) error {
	if format := r.to.Format(); format < cluster.Format7 {
		if format >= cluster.Format6 && !r.foundEmpty {
			r.tell("Some nodes run an older release, so a repeated ONCE may be confirmed though this restore has undone it.")
		}
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(r.Parallel, 1))
	for _, hashes := range r.Hashes.orAll() {
		for whole := range r.to.Map().Over(hashes) {
			group.Go(func() error {
				return cluster.Cover(r.to.Map, whole.HashRange, func(shard cluster.Range) error { return r.doubtIn(ctx, shard, hashes) })
			})
		}
	}
	return group.Wait()
}

func (r *restore) doubtIn(ctx context.Context, shard cluster.Range, hashes cluster.HashRange) error {
	for left := hashes.Span(); len(left.Lo) > 0; {
		var next []byte
		if err := r.do(ctx, func(k command.Keyspace) (err error) {
			next, err = k.DoubtTokens(shard.HashRange, left)
			return err
		}); err != nil {
			return fmt.Errorf("put the request tokens of shard %d in doubt: %w", shard.Shard, err)
		}
		left.Lo = next
	}
	return nil
}
