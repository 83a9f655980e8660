package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// trialName is an empty file by which a node shows that it can write to the place.
const trialName = "trial"

// copier is a reader. The copies are of one cut only once it has confirmed them.
type copier interface {
	// expected is a guess at the shards.
	expected() cluster.Map
	copyShard(context.Context, cluster.ShardID, encoder) (Copied, error)
	storeShard(context.Context, Storage, filing, *Options) (ShardFile, error)
	confirm(context.Context, *Options) error
}

// Write backs up a running cluster. Each shard is copied as of one moment, which
// is after the manifest's Started, and each transaction whole or not at all.
// A backup that fails has no manifest. One that could
// copy only some shards fails with ErrPartial. With resume, the shards that the last
// unfinished backup in that place had copied are kept.
func Write(ctx context.Context, from Source, to Storage, resume bool, o Options) (*Manifest, error) {
	if err := o.beginTie(ctx, from.Cluster, to); err != nil {
		return nil, err
	}
	to, bases, err := o.findPlace(ctx, to, from.Cluster.Spec(), resume)
	if err != nil {
		return nil, err
	}
	if o.Incremental {
		defer o.keepRunning(ctx, to)()
	}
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
		m.Place, m.bases = to.String(), bases
		return m.fill(ctx, r, to, o.withFleet(ctx, r.machines, to, reachOrder{Name: trialName, Write: true}))
	})
	switch {
	case errors.Is(err, errRebuilt):
		return nil, fmt.Errorf("%w\nThis backup cannot be completed. Restore what was lost from an earlier one, and then take a new one, without --resume", err)
	case errors.Is(err, errFollowing):
		return nil, fmt.Errorf("%w\nBack up that store, or this cluster after its cut-over. For one backup all the same, pass --accept-data-loss", err)
	case errors.Is(err, errNotRefilled):
		return nil, err
	case errors.Is(err, ErrPartial):
		return nil, fmt.Errorf("%w\nTo complete it, run the same command with --resume. To use it as it is, restore with --partial", err)
	case err != nil:
		return nil, fmt.Errorf("%w\nNo backup was made. To keep the shards that were copied, run the same command with --resume", err)
	}
	return m, nil
}

// findPlace returns where in a place the backup goes, and in a series the files that each shard may borrow from.
func (o *Options) findPlace(ctx context.Context, to Storage, spec cluster.Spec, resume bool) (Storage, map[cluster.ShardID][]Base, error) {
	if o.Incremental {
		s, err := o.beginSeries(ctx, to, spec.ID)
		if err != nil {
			return nil, nil, err
		}
		return s.next(ctx, spec, resume)
	}
	switch found, err := o.exists(ctx, to, seriesName); {
	case err != nil:
		return nil, nil, fmt.Errorf("look for an earlier backup in %s: %w", to, err)
	case found:
		return nil, nil, fmt.Errorf("%s holds a series of backups: pass --incremental to add one, or name another place", to)
	}
	return to, nil, nil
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
	p := newProgress(m, from.expected(), to, o)
	err := o.eachShard(ctx, "copied", m.shardIDs(), func(ctx context.Context, shard cluster.ShardID, add adder) (Contents, error) {
		file, try := p.of(shard)
		if file.saved() && !file.Undecided && !file.Emptied {
			if err := o.verifyNear(ctx, to, m.part(shard), shard, false); !errors.Is(err, ErrDamaged) {
				return file.Contents, err
			}
			p.discard(shard)
		}
		if err := try.wait(ctx); err != nil {
			return Contents{}, err
		}
		file, failure := from.storeShard(ctx, to, filing{Shard: shard, Bases: m.bases[shard], run: func() string { return try.nextRun(m.ID) }}, o)
		switch {
		case file.Following && !o.WhileFollowing:
			return Contents{}, errFollowing
		case failure == nil:
		case errors.Is(failure, errBornLate):
			return Contents{}, errLeftOut
		case isFinal(failure) || ctx.Err() != nil:
			return Contents{}, cmp.Or(ctx.Err(), failure)
		case !file.Undecided:
			return Contents{}, p.putOff(shard, failure)
		}
		if file.Unrecovered = file.Recovery == 0; file.Run == m.ID {
			file.Run = ""
		}
		add(m.Cluster.Children(shard, 0, file.Depth))
		if err := p.record(ctx, shard, file); err != nil || failure == nil {
			return file.Contents, err
		}
		return Contents{}, p.putOff(shard, failure) // the file serves a partial backup, if no better one follows
	})
	if m.setShards(p.files); err == nil && p.lastFailure == nil {
		if err = from.confirm(ctx, o); err == nil && m.Missing() != nil {
			err = errCutLost
		}
	}
	if err == nil {
		err = m.finish(ctx, to, p.lastFailure, o)
	}
	if err == nil {
		p.list.Shards, p.list.Done, p.list.Finished = m.Shards, true, time.Time{}
		_ = p.list.write(ctx, to, progressName, o) // the backup is whole without it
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
	if err := o.checkUnpruned(ctx, to); err != nil {
		return err
	}
	if m.Finished = time.Now().UTC(); failure == nil && m.emptied() == nil {
		if err := o.finishTie(ctx, m); err != nil {
			return err
		}
		m.Cut = nil
		if err := m.publish(ctx, to, o); err != nil {
			return err
		}
		return o.checkUnpruned(ctx, to)
	}
	if err := m.write(ctx, to, progressName, o); err != nil {
		return err
	} else if failure == nil {
		return fmt.Errorf("%w: %w", m.CheckWhole(), errNotRefilled)
	}
	return fmt.Errorf("%w. On the last of them it %w", m.CheckWhole(), failure)
}
