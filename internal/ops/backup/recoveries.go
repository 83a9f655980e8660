package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// A recovery may take saved writes from a shard, which then serves on as before. So a job that spans one cannot
// count on what it saw earlier. It goes by cluster.Config.Recovery, which the shards tell.

var errRebuilt = errors.New("the shard has been rebuilt by `spotkv recover` since this began, and may have lost writes")

func askRecovery(ctx context.Context, c Cluster, shard cluster.HashRange) (cluster.ReplicaID, error) {
	v, err := ask(ctx, c, shard, false, ingest.RecoveryArgs())
	return cluster.ReplicaID(v.Int), err
}

// Recoveries says which had been made when a cut was drawn.
type Recoveries struct {
	Known []cluster.ReplicaID `json:"known,omitempty"`
	// Silent has the shards that did not say. A copy of one is as good as that of a backup which began when it returned.
	Silent []cluster.HashRange `json:"silent,omitempty"`
}

func (r *Recoveries) note(shard cluster.HashRange, recovery cluster.ReplicaID, err error) {
	switch {
	case errors.Is(err, cluster.ErrSplit):
	case err != nil:
		r.Silent = append(r.Silent, shard)
	case recovery != 0 && !slices.Contains(r.Known, recovery):
		r.Known = append(r.Known, recovery)
	}
}

// lack reports whether a shard's recovery came later. If they are nil, nothing is known.
func (r *Recoveries) lack(spec cluster.Spec, shard cluster.ShardID, config *cluster.Config) bool {
	return r != nil && config.Recovery() != 0 && !slices.Contains(r.Known, config.Recovery()) &&
		!slices.ContainsFunc(r.Silent, spec.Hashes(shard, config.Depth).Overlaps)
}

// eachRecovery gives use the recovery of each shard that has some hashes.
func (r *restore) eachRecovery(ctx context.Context, hashes cluster.HashRange, use func(cluster.Range, cluster.ReplicaID) error) error {
	return r.do(ctx, func(k command.Keyspace) error {
		return cluster.Cover(k.Map, hashes, func(shard cluster.Range) error {
			recovery, err := askRecovery(ctx, r.to, shard.HashRange)
			if err != nil {
				return err
			}
			return use(shard, recovery)
		})
	})
}

// checkRecovery fails with errRebuilt if any of some hashes have been recovered since it was first given them.
func (r *restore) checkRecovery(ctx context.Context, hashes cluster.HashRange) error {
	return r.eachRecovery(ctx, hashes, func(shard cluster.Range, now cluster.ReplicaID) error {
		if first, _ := r.recoveries.LoadOrStore(hashes, now); first != now {
			return fmt.Errorf("shard %d: %w", shard.Shard, errRebuilt)
		}
		return nil
	})
}

// checkRecoveries is checkRecovery for all that it has been given.
func (r *restore) checkRecoveries(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(r.Parallel, 1))
	for hashes := range r.recoveries.Range {
		group.Go(func() error { return r.checkRecovery(ctx, hashes.(cluster.HashRange)) })
	}
	return group.Wait()
}

// predates reports whether a file shows that it was copied before its shard's last recovery, if there is one.
// One of release 0.8 must do so both by its date and by its place in the log.
func (m *Manifest) predates(file *ShardFile, recovery cluster.ReplicaID) bool {
	if recovery == 0 {
		return true
	} else if file.Recovery != 0 || file.Unrecovered {
		return file.Recovery != recovery
	}
	floor := uint64(max(recovery, cluster.RecoveryLeap) - cluster.RecoveryLeap)
	return !m.Finished.IsZero() && cluster.RecoveryFloor(cluster.Millis(m.Finished.UnixMilli())) < floor && file.Index < floor/replica.VersionsPerIndex
}

// checkFromBefore refuses to fill recreated shards from a backup that copied them after they were recreated.
func (r *restore) checkFromBefore(ctx context.Context, m *Manifest) error {
	if len(r.Hashes) == 0 || m.Cluster.ID != r.to.Spec().ID {
		return nil
	}
	for i, file := range m.Shards {
		hashes := m.Cluster.Hashes(m.shardAt(i), file.Depth)
		if !file.saved() || !r.Hashes.overlap(hashes) {
			continue
		}
		if err := r.eachRecovery(ctx, hashes, func(shard cluster.Range, now cluster.ReplicaID) error {
			if m.predates(&file, now) || !r.Hashes.overlap(shard.HashRange) {
				return nil
			}
			return fmt.Errorf("this backup copied shard %d after `spotkv recover` had rebuilt it, or does not show otherwise, so it may lack the lost keys. "+
				"Nothing was changed: name an earlier backup. `spotkv prune --dry-run` lists those of a series", shard.Shard)
		}); err != nil {
			return err
		}
	}
	return nil
}
