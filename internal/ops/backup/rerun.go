package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// This file decides whether a restore or import may begin, and whether it goes on from a run that was interrupted.
// The job's note in the cluster names the marks that the shards keep of what they have been sent.

const (
	// renewEvery spaces the writes of a job's note, which is also how it learns of a flush.
	renewEvery = 10 * time.Second
	// resealEvery spaces the renewals of its seals, which last for command.NoteLife.
	resealEvery = 24 * time.Hour
	// clockMargin is how far the cluster's time may be ahead of this machine's. If it is further,
	// an expired key can pass for a deleted one.
	clockMargin = time.Minute
	// receiptsFormat is the first in which a job that overwrites left receipts.
	receiptsFormat cluster.Format = 4
)

// ErrCannotResume means that to go on from an interrupted run might undo what others have written since.
var ErrCannotResume = errors.New("an earlier run was interrupted, and this one cannot go on from there")

var (
	errUnmarked   = fmt.Errorf("%w: the cluster has no record of which keys it wrote", ErrCannotResume)
	errKeyGone    = fmt.Errorf("%w: keys that it wrote have been deleted", ErrCannotResume)
	errKeyChanged = fmt.Errorf("%w: keys that it wrote have been changed", ErrCannotResume)
)

// note is what a job keeps in the cluster.
type note struct {
	// id names the source. It is empty if no job is unfinished.
	id   string
	rule Existing
	// marks is the Job of its streams, or zero if the shards keep none. The first was written after began, in Unix seconds.
	marks uint64
	began int64
	// format is the cluster's at that time. It is zero in the note of an older release.
	format cluster.Format
}

func (n note) String() string {
	return fmt.Sprintf("%s\n%s %d %d %d", n.id, n.rule, n.marks, n.began, n.format)
}

// traceable reports whether the shards can tell all that the job's rule needs to know of the keys that it wrote.
func (n note) traceable(rule Existing) bool {
	return n.marks != 0 && (rule != Overwrite || n.format >= receiptsFormat)
}

func parseNote(text string) (n note) {
	n.id, text, _ = strings.Cut(text, "\n")
	if _, err := fmt.Sscan(text+" 0", &n.rule, &n.marks, &n.began, &n.format); err != nil || time.Since(time.Unix(n.began, 0)) > command.NoteLife {
		n.marks = 0
	}
	return n
}

// admit applies the rule for existing keys. It returns the note of an interrupted run to go on from, if there is one.
func (r *restore) admit(ctx context.Context) (*note, error) {
	var keys int64
	var text string
	var counted bool
	err := r.do(ctx, func(k command.Keyspace) (err error) {
		text, err = r.readNote(k)
		if counted = err == nil && (r.existing != Overwrite || text != "" || r.allTokens); counted {
			keys, err = k.Count()
		}
		return err
	})
	r.foundEmpty = counted && keys == 0
	switch earlier := parseNote(text); {
	case err != nil:
		return nil, fmt.Errorf("see whether the cluster is empty: %w", err)
	case keys == 0:
		return nil, nil
	case earlier.id == r.note.id && !r.Afresh:
		// A run that is not taken over skips what its marks cover. So only runs that do the same to each key share those.
		if (r.existing == Overwrite) == (earlier.rule == Overwrite) {
			return &earlier, nil
		} else if r.existing == Keep {
			return nil, nil
		}
		return nil, fmt.Errorf("%w: it had --existing=%s, and this one has --existing=%s", ErrCannotResume, cmp.Or(earlier.rule, Refuse), r.existing)
	case r.existing != Refuse:
		return nil, nil
	case earlier.id != "" && earlier.id != r.note.id:
		return nil, fmt.Errorf("%w: it holds %d keys, and a restore of another backup, %.64q, did not finish", ErrNotEmpty, keys, earlier.id)
	}
	return nil, fmt.Errorf("%w: it holds %d keys", ErrNotEmpty, keys)
}

// readNote returns the note of an unfinished run of this job, or else that of the last job.
func (r *restore) readNote(k command.Keyspace) (string, error) {
	last, err := ingest.RestoreNote(k)
	if err != nil || parseNote(last).id == r.note.id {
		return last, err
	}
	own, err := ingest.JobNote(k, r.note.id)
	return cmp.Or(own, last), err
}

// claimEmpty admits a job that must be the first to write, and has seen no key. It returns the era in which it was admitted.
func (r *restore) claimEmpty(ctx context.Context) (era ingest.Era, err error) {
	var rival string
	var keys int64
	err = r.do(ctx, func(k command.Keyspace) (err error) {
		// Another may have begun and ended since this one looked.
		if era, rival, err = ingest.Claim(k, r.note.id); err == nil && rival == "" {
			keys, err = k.Count()
		}
		return err
	})
	switch {
	case err != nil:
		return 0, fmt.Errorf("see whether the cluster is empty: %w", err)
	case rival != "":
		return 0, fmt.Errorf("%w: a restore of another backup, %.64q, has begun and not finished", ErrNotEmpty, rival)
	case keys > 0:
		return 0, errors.Join(fmt.Errorf("%w: it holds %d keys", ErrNotEmpty, keys), r.release(ctx))
	}
	return era, nil
}

// release gives up the claim of this job, or of an earlier run of it.
func (r *restore) release(ctx context.Context) error {
	return r.do(ctx, func(k command.Keyspace) error { return ingest.Release(k, r.note.id) })
}

// begin admits the job and records it. If it is to go on from an earlier run, compare first gives all the keys to expect.
func (r *restore) begin(ctx context.Context, compare func() error) error {
	earlier, err := r.admit(ctx)
	if err != nil {
		return err
	}
	var claimed ingest.Era
	if earlier != nil {
		r.note = *earlier
	} else if r.existing == Refuse {
		if claimed, err = r.claimEmpty(ctx); err != nil {
			return err
		}
	}
	if err := r.takeOver(ctx); err != nil {
		return err
	}
	// From here on no flush goes unnoticed.
	err = r.do(ctx, func(k command.Keyspace) (err error) {
		r.era, err = ingest.SetRestoreNote(k, r.note.String())
		return err
	})
	if err != nil {
		return fmt.Errorf("record the job in the cluster: %w", err)
	} else if claimed != 0 && claimed != r.era { // a flush has taken the claim
		return r.begin(ctx, compare)
	}
	if r.resumed = earlier != nil; r.resumed && !r.note.traceable(r.existing) {
		err = errUnmarked
	} else if r.resumed {
		err = compare()
	}
	if errors.Is(err, ErrCannotResume) && r.existing == Keep { // which asks for every key that the cluster lacks
		r.resumed, r.streams, err = false, map[streamKey]*stream{}, nil
	}
	if err != nil {
		return err
	}
	if !r.resumed {
		r.note.rule, r.note.marks, r.note.began, r.note.format = r.existing, 0, time.Now().Unix(), r.to.Format()
	}
	r.note.marks = cmp.Or(r.note.marks, r.run)
	return r.renew(ctx)
}

// renew writes the note and the seals if that is due, and fails with ingest.ErrFlushed after a flush.
func (r *restore) renew(ctx context.Context) (err error) {
	r.renewals.Do(func() {
		if err = r.checkLatest(ctx); err == nil {
			err = r.writeNote(ctx, r.note.String())
		}
		if err == nil && time.Since(r.sealed) > resealEvery {
			err = r.checkSeals(ctx)
		}
	})
	return err
}

func (r *restore) writeNote(ctx context.Context, text string) error {
	return r.do(ctx, func(k command.Keyspace) error { return ingest.UpdateRestoreNote(k, r.note.id, text, r.era) })
}

// enter comes before a run's first use of a shard.
func (r *restore) enter(ctx context.Context, shard cluster.HashRange) error {
	if err := r.checkRecovery(ctx, shard); err != nil {
		return err
	}
	return r.seal(ctx, shard)
}

// seal seals a shard, and fails with ingest.ErrFlushed if a flush has touched it since this run first did so.
func (r *restore) seal(ctx context.Context, shard cluster.HashRange) error {
	return r.do(ctx, func(k command.Keyspace) error {
		era, err := ingest.Seal(k, shard)
		if err != nil {
			return err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.seals[shard.First] = cmp.Or(r.seals[shard.First], era); r.seals[shard.First] != era {
			return ingest.ErrFlushed
		}
		return nil
	})
}

// checkSeals fails with ingest.ErrFlushed if a flush has touched any shard that this run has used.
func (r *restore) checkSeals(ctx context.Context) error {
	r.mu.Lock()
	shards := slices.Sorted(maps.Keys(r.seals))
	r.mu.Unlock()
	r.sealed = time.Now().Round(0) // lifetimes go by the wall clock
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(r.Parallel, 1))
	for _, shard := range shards {
		group.Go(func() error { return r.seal(ctx, cluster.Point(shard)) })
	}
	return group.Wait()
}

// expect is a sender that writes nothing. It fails with ErrCannotResume unless the keys that were sent earlier are as they were left.
func (r *restore) expect(ctx context.Context, items []item) error {
	return r.byShard(ctx, items, func(ctx context.Context, s *stream, items []item) ([]item, error) {
		return items, r.expectIn(ctx, s, items)
	})
}

func (r *restore) expectIn(ctx context.Context, s *stream, items []item) error {
	sent, _ := s.part(items)
	fate, err := r.fateOf(ctx, s, sent)
	switch s.missing += fate.Missing; {
	case err != nil:
		return fmt.Errorf("see what an earlier run has written to shard %d: %w", s.shard.Shard, err)
	case s.missing > int64(s.earlier.Refused):
		return errKeyGone
	case fate.Changed > 0 && r.existing == Overwrite:
		return errKeyChanged
	}
	return nil
}

// fateOf looks up the keys of a stream's next items, each at the first of its entries that is not about to expire.
func (r *restore) fateOf(ctx context.Context, s *stream, items []item) (fate ingest.Fate, err error) {
	var lasting []command.Entry
	by := cluster.Millis(time.Now().Add(clockMargin).UnixMilli())
	for i := range items {
		it := &items[i]
		if it.Offset == 0 {
			s.sought = false
		}
		if end := it.End(); it.IsKey() && !s.sought && (end == 0 || end > by) {
			lasting, s.sought = append(lasting, it.Entry), true
		}
	}
	err = r.do(ctx, func(k command.Keyspace) (err error) {
		if fate, err = ingest.FateOf(k, s.shard.HashRange, s.Stream, lasting); err == nil && fate.Changed > 0 && r.existing == Overwrite && s.shard.Depth > 0 {
			fate.Changed, err = r.changedSinceAnyStream(k, s, lasting)
		}
		return err
	})
	return fate, err
}
