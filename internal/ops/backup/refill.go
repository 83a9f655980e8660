package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// A shard that `recover` has recreated serves without its keys, and earlier backups may have the last copy of those.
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

func (r *restore) noteRefilled(ctx context.Context, shards recovered) error {
	for hashes, recovery := range shards {
		if err := r.do(ctx, func(k command.Keyspace) error {
			return cluster.Cover(k.Map, hashes, func(shard cluster.Range) error { return ingest.NoteRefilled(k, shard.HashRange, recovery) })
		}); err != nil {
			return fmt.Errorf("record that a recreated shard awaits no keys: %w", err)
		}
	}
	return nil
}

// refills reports whether a restore brings all that some hashes of this cluster had at the time of its backup.
func (r *restore) refills(m *Manifest, hashes cluster.HashRange, recovery cluster.ReplicaID) bool {
	for i, file := range m.Shards {
		if (!file.saved() || file.Emptied || !m.predates(&file, recovery)) && m.Cluster.Hashes(m.shardAt(i), file.Depth).Overlaps(hashes) {
			return false
		}
	}
	return m.Cluster.ID == r.to.Spec().ID && len(r.Match) == 0 && r.Hashes.cover(hashes)
}

// emptied returns the hashes of the shards that were copied before they were refilled.
func (m *Manifest) emptied() (h Hashes) {
	for i, file := range m.Shards {
		if file.Emptied {
			h = append(h, m.Cluster.Hashes(m.shardAt(i), file.Depth))
		}
	}
	return h
}

// AcceptLosses gives up the keys of every shard that has been recreated so far.
func AcceptLosses(ctx context.Context, in Cluster, o Options) error {
	r := newRestore(in, Keep, o)
	shards, err := r.findRecovered(ctx, func(cluster.HashRange, cluster.ReplicaID) bool { return true })
	if err != nil {
		return err
	}
	return r.noteRefilled(ctx, shards)
}
