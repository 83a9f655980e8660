package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A shard that `recover` has recreated, or rebuilt without its bad blocks, serves without some keys, and earlier backups may have the last copy of those.
// So until it is refilled, or the operator gives them up, no backup is whole: none displaces those earlier ones.

var errNotRefilled = errors.New("restore the lost keys from an earlier backup, and then take a new one. If they have come back another way, or to do without them, pass --accept-data-loss once")

// recovered has the last recovery of some shards.
type recovered map[cluster.HashRange]cluster.ReplicaID

// findRecovered returns those of some shards that have ever been recovered.
func (r *restore) findRecovered(ctx context.Context, wanted func(cluster.HashRange, cluster.ReplicaID) bool) (recovered, error) {
	var mu sync.Mutex
	found := recovered{}
	return found, r.inEveryShard(ctx, stepsAtOnce, func(k command.Keyspace, shard cluster.Range) error {
		if !r.Hashes.overlap(shard.HashRange) {
			return nil
		}
		v, err := k.Ask(shard.HashRange, false, ingest.RecoveryArgs())
		if err == nil && v.Int != 0 && wanted(shard.HashRange, cluster.ReplicaID(v.Int)) {
			mu.Lock()
			defer mu.Unlock()
			found[shard.HashRange] = cluster.ReplicaID(v.Int)
		}
		return err
	})
}

// noteRefilled records that some shards await no more keys among the restore's hashes.
func (r *restore) noteRefilled(ctx context.Context, shards recovered) error {
	for hashes, recovery := range shards {
		err := r.do(ctx, func(k command.Keyspace) error {
			return cluster.Cover(k.Map, hashes, func(shard cluster.Range) error {
				switch {
				case r.Hashes.cover(shard.HashRange):
					return ingest.NoteRefilled(k, shard.HashRange, recovery)
				case r.to.Format() >= cluster.Format9:
					return ingest.NoteRegained(k, shard.HashRange, recovery, shard.Clip(r.Hashes))
				}
				return nil
			})
		})
		if err != nil {
			return fmt.Errorf("record that a recovered shard has its keys again: %w", err)
		}
	}
	return nil
}

// refills reports whether a restore brings all that a shard of this cluster had among the restore's hashes, at the time of its backup.
func (r *restore) refills(m *Manifest, hashes cluster.HashRange, recovery cluster.ReplicaID) bool {
	for i, file := range m.Shards {
		if (!file.saved() || file.Emptied || !m.predates(&file, recovery)) && m.Cluster.Hashes(m.shardAt(i), file.Depth).Overlaps(hashes) {
			return false
		}
	}
	return m.Cluster.ID == r.to.Spec().ID && len(r.Match) == 0
}

// noteAwaited takes the rows of a shard from which some recovery has taken keys.
func (c *Copied) noteAwaited(copied rows.Reader, shard cluster.HashRange) {
	awaited := keyspace.Awaited(copied, shard)
	c.Emptied = len(awaited) > 0
	c.Lost = Hashes(awaited).String()
}

// emptied returns the hashes whose lost keys the shards still awaited when they were copied.
func (m *Manifest) emptied() (h Hashes) {
	for i, file := range m.Shards {
		if !file.Emptied {
			continue
		}
		lost, err := ParseHashes(file.Lost)
		if err != nil {
			lost = Hashes{m.Cluster.Hashes(m.shardAt(i), file.Depth)}
		}
		h = append(h, lost...)
	}
	return h
}

// AcceptLosses gives up all keys that recoveries have taken so far.
func AcceptLosses(ctx context.Context, in Cluster, o Options) error {
	r := newRestore(in, Keep, o)
	shards, err := r.findRecovered(ctx, func(cluster.HashRange, cluster.ReplicaID) bool { return true })
	if err != nil {
		return err
	}
	return r.noteRefilled(ctx, shards)
}
