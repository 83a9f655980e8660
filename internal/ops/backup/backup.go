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

// copier is a reader. The copies are of one cut only once it has confirmed them.
type copier interface {
	copyShard(context.Context, cluster.ShardID, encoder) (Copied, error)
	confirm(context.Context, *Options) error
}

// Write backs up a running cluster. Each shard is copied as of one moment, which
// is after the manifest's Started, and each transaction whole or not at all.
// A backup that fails has no manifest. One that could
// copy only some shards fails with ErrPartial. With resume, the shards that the last
// unfinished backup in that place had copied are kept.
func Write(ctx context.Context, from Source, to Storage, resume bool, o Options) (*Manifest, error) {
	m, err := o.startManifest(ctx, from.Cluster.Spec(), to, resume)
	if err != nil {
		return nil, err
	}
	err = o.atOneCut(ctx, from, m.Cut, true, func(r *reader) error {
		if m.Cut != r.cut {
			if err := m.setAside(ctx, to, &o); err != nil {
				return err
			}
			m = newManifest(m.Cluster)
			m.Cut, m.Started = r.cut, r.began
		}
		return m.fill(ctx, r, to, &o)
	})
	if errors.Is(err, ErrPartial) {
		return nil, fmt.Errorf("%w\nTo complete it, run the same command with --resume. To use it as it is, restore with --partial", err)
	} else if err != nil {
		return nil, fmt.Errorf("%w\nNo backup was made. To keep the shards that were copied, run the same command with --resume", err)
	}
	return m, nil
}

func newManifest(spec cluster.Spec) *Manifest {
	now := time.Now().UTC()
	return &Manifest{
		ID:      fmt.Sprintf("%s-%08x", now.Format("20060102T150405Z"), rand.Uint32()),
		Cluster: spec, Started: now, Shards: make([]ShardFile, spec.Shards), Cut: &Cut{},
	}
}

// startManifest gives even a resumed backup an ID of its own, since the earlier one may still be running.
func (o *Options) startManifest(ctx context.Context, spec cluster.Spec, to Storage, resume bool) (*Manifest, error) {
	m := newManifest(spec)
	if err := o.checkVacant(ctx, to); err != nil {
		return nil, err
	}
	switch earlier, err := o.readManifest(ctx, to, progressName); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, ErrDamaged) && !resume:
	case err != nil:
		return nil, err
	case !resume && !earlier.Finished.IsZero():
		return nil, fmt.Errorf("%s holds a partial backup, which may be the last copy of some shards: pass --resume to complete it, or name another place", to)
	case earlier.Done:
	case !resume:
		// If this run fails before its first record, to resume it must not be to resume the earlier one.
		if err := earlier.setAside(ctx, to, o); err != nil {
			return nil, err
		}
		return m, m.write(ctx, to, progressName, o)
	case earlier.Cluster != spec:
		return nil, fmt.Errorf("the unfinished backup in %s is of another cluster, and cannot be resumed", to)
	default:
		m.Started, m.Finished, m.Shards, m.Cut = earlier.Started, earlier.Finished, earlier.Shards, cmp.Or(earlier.Cut, m.Cut)
		for i := range m.Shards {
			if earlier.Cut == nil && m.Shards[i].saved() { // by a release that copies no shard that has been in a transaction
				m.Cut.noteUntold(cluster.ShardID(i), 0)
			}
			m.Shards[i].Run = cmp.Or(m.Shards[i].Run, earlier.ID)
		}
	}
	return m, nil
}

// fill copies the shards that the manifest lacks, and then writes it. A shard that cannot be
// copied waits behind the others, so that in an outage those that still serve are saved first.
func (m *Manifest) fill(ctx context.Context, from copier, to Storage, o *Options) error {
	var mu sync.Mutex // over progress, copied, aside, lastCopy and lastFailure
	var lastCopy time.Time
	progress, copied := *m, 0
	progress.Shards = slices.Clone(m.Shards)
	record := func(ctx context.Context, shard cluster.ShardID) error {
		mu.Lock()
		defer mu.Unlock()
		if progress.Shards[shard] = m.Shards[shard]; !m.Shards[shard].Undecided {
			lastCopy = time.Now()
		}
		if copied++; copied%(len(m.Shards)/checkpoints+1) != 0 {
			return nil
		}
		return progress.write(ctx, to, progressName, o)
	}
	// An undecided copy is the last there is, if its shard has since been lost and made anew. So its
	// replacement takes another name, and first the list that has it is set aside.
	var aside *Manifest
	asides := 0
	keepListed := func(ctx context.Context, shard cluster.ShardID) (run string, err error) {
		mu.Lock()
		defer mu.Unlock()
		if aside == nil || aside.Shards[shard] != progress.Shards[shard] {
			list := progress
			list.Shards = slices.Clone(progress.Shards)
			if err := list.write(ctx, to, fmt.Sprintf("undecided-%s-%d.json", m.ID, asides+1), o); err != nil {
				return "", err
			}
			aside, asides = &list, asides+1
		}
		return fmt.Sprintf("%s-%d", m.ID, asides), nil
	}
	var lastFailure error
	tries := make([]backoff, len(m.Shards))
	putOff := func(shard cluster.ShardID, err error) error {
		mu.Lock()
		defer mu.Unlock()
		if tries[shard].failedAt.Before(lastCopy) { // it has waited behind others, and may have served meanwhile
			tries[shard].failedAt = time.Time{}
		}
		if err = tries[shard].fail(o, err); err == nil {
			return errLater
		}
		lastFailure = err
		return errLeftOut
	}
	err := o.eachShard(ctx, "copied", len(m.Shards), func(s spool) (worker, error) {
		w, err := newShardWriter(s)
		return func(ctx context.Context, shard cluster.ShardID) (Contents, error) {
			if file := &m.Shards[shard]; file.saved() && !file.Undecided {
				if err := m.fetchShard(ctx, to, shard, s, o); !errors.Is(err, ErrDamaged) {
					return file.Contents, err
				}
				*file = ShardFile{}
			}
			if err := tries[shard].wait(ctx); err != nil {
				return Contents{}, err
			}
			c, failure := from.copyShard(ctx, shard, w)
			if failure != nil && (isFinal(failure) || ctx.Err() != nil) {
				return Contents{}, cmp.Or(ctx.Err(), failure)
			} else if failure != nil && !c.Undecided {
				return Contents{}, putOff(shard, failure)
			}
			file, content, err := w.finish()
			if err != nil {
				return Contents{}, local(err)
			}
			if file.Copied = c; m.Shards[shard].Undecided {
				if file.Run, err = keepListed(ctx, shard); err != nil {
					return Contents{}, err
				}
			}
			m.Shards[shard] = file
			if err := o.put(ctx, to, m.fileName(shard), content); err != nil {
				return Contents{}, err
			}
			if err := record(ctx, shard); err != nil || failure == nil {
				return c.Contents, err
			}
			return Contents{}, putOff(shard, failure) // the file serves a partial backup, if no better one follows
		}, err
	})
	if err == nil && lastFailure == nil {
		err = from.confirm(ctx, o)
	}
	if err == nil {
		err = m.finish(ctx, to, lastFailure, o)
	}
	if err == nil {
		progress.Done, progress.Finished = true, time.Time{}
		_ = progress.write(ctx, to, progressName, o) // the backup is whole without it
	}
	return err
}

// finish writes the manifest. If a failure has left shards out, it writes the record of progress instead.
func (m *Manifest) finish(ctx context.Context, to Storage, failure error, o *Options) error {
	if len(m.Missing()) == len(m.Shards) {
		return failure
	}
	if err := o.checkVacant(ctx, to); err != nil {
		return err
	}
	if m.Finished = time.Now().UTC(); failure == nil {
		m.Cut = nil
		return m.publish(ctx, to, o)
	}
	if err := m.write(ctx, to, progressName, o); err != nil {
		return err
	}
	return fmt.Errorf("%w. On the last of them it %w", m.CheckWhole(), failure)
}
