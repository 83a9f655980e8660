package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// checkpoints is how often one backup records its progress, at most. Each record lists every shard.
const checkpoints = 100

// copier is reader.copyShard.
type copier func(context.Context, cluster.ShardID, encoder, *Options) (Copied, error)

// Write backs up a running cluster. Each shard is copied as of one moment, which
// is after the manifest's Started. A backup that fails has no manifest. With resume,
// the shards that the last unfinished backup in that place had copied are kept.
func Write(ctx context.Context, from Source, to Storage, resume bool, o Options) (*Manifest, error) {
	m, err := o.startManifest(ctx, from.Cluster.Spec(), to, resume)
	if err != nil {
		return nil, err
	}
	r, err := newReader(from, o.Rate)
	if err != nil {
		return nil, err
	}
	defer r.close()
	if err := m.fill(ctx, r.copyShard, to, &o); err != nil {
		return nil, fmt.Errorf("%w\nNo backup was made. To keep the shards that were copied, run the same command with --resume", err)
	}
	return m, nil
}

// startManifest gives even a resumed backup an ID of its own, since the earlier one may still be running.
func (o *Options) startManifest(ctx context.Context, spec cluster.Spec, to Storage, resume bool) (*Manifest, error) {
	now := time.Now().UTC()
	m := &Manifest{
		ID:      fmt.Sprintf("%s-%08x", now.Format("20060102T150405Z"), rand.Uint32()),
		Cluster: spec, Started: now, Shards: make([]ShardFile, spec.Shards),
	}
	if err := o.checkVacant(ctx, to); err != nil || !resume {
		return m, err
	}
	switch earlier, err := o.readManifest(ctx, to, progressName); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case earlier.Cluster != spec:
		return nil, fmt.Errorf("the unfinished backup in %s is of another cluster, and cannot be resumed", to)
	default:
		m.Started, m.Shards = earlier.Started, earlier.Shards
		for i := range m.Shards {
			m.Shards[i].Run = cmp.Or(m.Shards[i].Run, earlier.ID)
		}
	}
	return m, nil
}

// fill copies the shards that the manifest lacks, and then writes it.
func (m *Manifest) fill(ctx context.Context, copyShard copier, to Storage, o *Options) error {
	var mu sync.Mutex // over progress and copied
	progress, copied := *m, 0
	progress.Shards = slices.Clone(m.Shards)
	record := func(ctx context.Context, shard cluster.ShardID) error {
		mu.Lock()
		defer mu.Unlock()
		progress.Shards[shard] = m.Shards[shard]
		if copied++; copied%(len(m.Shards)/checkpoints+1) != 0 {
			return nil
		}
		return progress.write(ctx, to, progressName, o)
	}
	err := o.eachShard(ctx, "copied", len(m.Shards), func(s spool) (worker, error) {
		w, err := newShardWriter(s)
		return func(ctx context.Context, shard cluster.ShardID) (Contents, error) {
			if file := &m.Shards[shard]; file.SHA256 != "" {
				if found, err := o.exists(ctx, to, m.fileName(shard)); found || err != nil {
					return file.Contents, err
				}
			}
			c, err := copyShard(ctx, shard, w, o)
			if err != nil {
				return Contents{}, err
			}
			file, content, err := w.finish()
			if err != nil {
				return Contents{}, local(err)
			}
			file.Copied = c
			m.Shards[shard] = file
			if err := o.put(ctx, to, m.fileName(shard), content); err != nil {
				return Contents{}, err
			}
			return c.Contents, record(ctx, shard)
		}, err
	})
	if err == nil {
		err = o.checkVacant(ctx, to)
	}
	if err != nil {
		return err
	}
	m.Finished = time.Now().UTC()
	return m.write(ctx, to, manifestName, o)
}

func (o *Options) checkVacant(ctx context.Context, to Storage) error {
	if found, err := o.exists(ctx, to, manifestName); err != nil {
		return fmt.Errorf("look for an earlier backup in %s: %w", to, err)
	} else if found {
		return fmt.Errorf("%s already holds a backup: give each backup a place of its own", to)
	}
	return nil
}
