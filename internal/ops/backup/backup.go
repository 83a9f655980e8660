package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Write backs up a running cluster. Each shard is copied as of one moment, which
// is after the call. A backup that fails has no manifest.
func Write(ctx context.Context, from Source, to Storage, o Options) (*Manifest, error) {
	if err := checkVacant(ctx, to); err != nil {
		return nil, err
	}
	r, err := newReader(from, o.Rate)
	if err != nil {
		return nil, err
	}
	defer r.close()
	spec, now := from.Cluster.Spec(), time.Now().UTC()
	m := &Manifest{
		ID:      fmt.Sprintf("%s-%08x", now.Format("20060102T150405Z"), rand.Uint32()),
		Cluster: spec, Started: now, Shards: make([]ShardFile, spec.Shards),
	}
	err = o.eachShard(ctx, "copied", len(m.Shards), func(s spool) (worker, error) {
		w, err := newShardWriter(s)
		return func(ctx context.Context, shard cluster.ShardID) (Contents, error) {
			var index uint64
			err := o.retry(ctx, func(err error) bool { return !isLocal(err) }, func() (err error) {
				index, err = r.copyShard(ctx, shard, w)
				return err
			})
			if err != nil {
				return Contents{}, fmt.Errorf("copy shard %d: %w", shard, err)
			}
			return w.contents, m.store(ctx, to, shard, index, w)
		}, err
	})
	if err == nil {
		err = checkVacant(ctx, to)
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nNo backup was made. Anything under %s/%s can be deleted", err, to, m.ID)
	}
	m.Finished = time.Now().UTC()
	if err := m.write(ctx, to); err != nil {
		return nil, fmt.Errorf("write %s: %w", manifestName, err)
	}
	return m, nil
}

func (m *Manifest) store(ctx context.Context, to Storage, shard cluster.ShardID, index uint64, w *shardWriter) error {
	file, content, err := w.finish()
	if err != nil {
		return local(err)
	}
	file.Index = index
	m.Shards[shard] = file
	if err := to.Put(ctx, m.fileName(shard), content); err != nil {
		return fmt.Errorf("write %s: %w", m.fileName(shard), err)
	}
	return nil
}

func checkVacant(ctx context.Context, to Storage) error {
	file, err := to.Open(ctx, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("look for an earlier backup in %s: %w", to, err)
	}
	defer file.Close()
	return fmt.Errorf("%s already holds a backup: give each backup a place of its own", to)
}
