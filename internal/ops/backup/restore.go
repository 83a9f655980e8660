package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// ErrNotEmpty means that a restore was refused because the cluster holds keys.
var ErrNotEmpty = errors.New("the cluster is not empty")

// ErrRefused means that a restore or import wrote all that the cluster would take, and that was not all.
var ErrRefused = errors.New("some keys are missing")

// Existing says what a restore does about keys that the cluster holds already.
type Existing string

const (
	// Refuse restores only into an empty cluster, or one in which a restore of the
	// same backup was interrupted. It changes no key that exists.
	Refuse Existing = "refuse"
	// Keep adds the keys that the cluster lacks.
	Keep Existing = "keep"
	// Overwrite also replaces the keys that both have.
	Overwrite Existing = "overwrite"
)

// Verify reads every file of a backup, and checks it against the manifest.
func (m *Manifest) Verify(ctx context.Context, from Storage, o Options) error {
	return o.eachShard(ctx, "verified", len(m.Shards), func(s spool) (worker, error) {
		return func(ctx context.Context, shard cluster.ShardID) (Contents, error) {
			return m.Shards[shard].Contents, m.readShard(ctx, from, shard, s, &o, func(command.Entry) error { return ctx.Err() })
		}, nil
	})
}

// Restore verifies a whole backup, and only then writes it into a cluster of any shape.
func (m *Manifest) Restore(ctx context.Context, from Storage, to Cluster, existing Existing, o Options) (command.Tally, error) {
	r := newRestore(to, existing, o)
	id := r.jobID(m.ID)
	admit := func() error {
		_, err := r.admit(ctx, id)
		return err
	}
	// The first look saves waiting for a refusal, and the second is the one that counts.
	if err := admit(); err != nil {
		return r.tally, err
	}
	if err := m.Verify(ctx, from, o); err != nil {
		return r.tally, err
	}
	if err := admit(); err != nil {
		return r.tally, err
	}
	if err := r.start(ctx, id); err != nil {
		return r.tally, err
	}
	err := o.eachShard(ctx, "restored", len(m.Shards), func(s spool) (worker, error) {
		return func(ctx context.Context, shard cluster.ShardID) (Contents, error) {
			b := batch{spec: to.Spec(), send: r.write}
			err := m.readShard(ctx, from, shard, s, &o, func(e command.Entry) error {
				if e.Kind == command.ScriptEntry {
					return r.loadScript(ctx, &e)
				} else if !o.matches(e.Name) {
					return nil
				}
				return b.add(ctx, e)
			})
			if err != nil {
				return Contents{}, err
			}
			return m.Shards[shard].Contents, b.flush(ctx)
		}, nil
	})
	return r.tally, r.finish(ctx, "restore", id, err)
}

type restore struct {
	Options
	to       Cluster
	existing Existing
	pace     pacer

	mu    sync.Mutex
	tally command.Tally
	// refusals counts the keys and scripts that were refused. The later entries of abandoned keys are not sent.
	refusals  int
	abandoned map[keyName]bool
}

type keyName struct {
	db   command.DB
	name string
}

func newRestore(to Cluster, existing Existing, o Options) *restore {
	return &restore{Options: o, to: to, existing: existing, pace: o.pacer(), abandoned: map[keyName]bool{}}
}

// jobID tells the parts of one source apart, so that finishing one does not pass for finishing another.
func (r *restore) jobID(source string) string {
	if len(r.Match) == 0 {
		return source
	}
	return fmt.Sprintf("%s matching %q", source, r.Match)
}

// do runs a step that is safe to repeat, until it gets an answer.
func (r *restore) do(ctx context.Context, step func(command.Keyspace) error) error {
	keyspace := command.Keyspace{Spec: r.to.Spec(), Ask: func(shard cluster.ShardID, write bool, args command.Args) (resp.Value, error) {
		if write {
			if err := r.pace.wait(ctx, command.EncodedLen(args)); err != nil {
				return resp.Value{}, err
			}
		}
		v, err := ask(ctx, r.to, shard, write, args)
		return v, err
	}}
	return r.retry(ctx, unanswered, func() error { return step(keyspace) })
}

// placeMark separates a job's id from how far it got, in the note that it leaves in the cluster.
const placeMark = "\n"

// admit applies the rule for existing keys. If the same job was interrupted, it returns
// the place that it noted. Keys from before that place may have been deleted since.
func (r *restore) admit(ctx context.Context, id string) (place string, err error) {
	var keys int64
	var note string
	err = r.do(ctx, func(k command.Keyspace) (err error) {
		if note, err = k.RestoreNote(); err == nil && (r.existing == Refuse || note != "") {
			keys, err = k.Count()
		}
		return err
	})
	switch unfinished, place, _ := strings.Cut(note, placeMark); {
	case err != nil:
		return "", fmt.Errorf("see whether the cluster is empty: %w", err)
	case keys > 0 && unfinished == id:
		return place, nil
	case keys == 0 || r.existing != Refuse:
		return "", nil
	case unfinished != "":
		return "", fmt.Errorf("%w: it holds %d keys, and a restore of another backup, %.64q, did not finish", ErrNotEmpty, keys, unfinished)
	}
	return "", fmt.Errorf("%w: it holds %d keys", ErrNotEmpty, keys)
}

// start leaves the job's first note.
func (r *restore) start(ctx context.Context, note string) error {
	if err := r.do(ctx, func(k command.Keyspace) error { return k.SetRestoreNote(note) }); err != nil {
		return fmt.Errorf("record the job in the cluster: %w", err)
	}
	return nil
}

// note replaces it, and fails with command.ErrFlushed after a flush.
func (r *restore) note(ctx context.Context, note string) error {
	return r.do(ctx, func(k command.Keyspace) error { return k.UpdateRestoreNote(note) })
}

// finish ends a job whose writing has ended with err, and says what the operator can do next.
// After refusals the note stays, so that the same job is admitted again, and starts from its beginning.
func (r *restore) finish(ctx context.Context, job, id string, err error) error {
	if r.refusals == 0 {
		id = ""
	}
	if err == nil {
		err = r.note(ctx, id)
	}
	switch {
	case errors.Is(err, command.ErrFlushed):
		return fmt.Errorf("the cluster was flushed during the %s, so keys are missing. Empty it, and run the same command again", job)
	case err != nil:
		return fmt.Errorf("%w\nThe %s is incomplete. Run the same command again to finish it", err, job)
	case r.refusals > 0:
		return fmt.Errorf("%w: the cluster refused %d, which are listed above. The %s wrote all the rest", ErrRefused, r.refusals, job)
	}
	return nil
}

// refuse takes note of an entry that got an error reply, and returns any other error.
func (r *restore) refuse(e *command.Entry, err error) error {
	reply, refused := errors.AsType[resp.Error](err)
	if !refused {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.refusals++; e.More {
		r.abandoned[keyName{e.DB, string(e.Name)}] = true
	}
	what := fmt.Sprintf("%.128q in database %d", e.Name, e.DB)
	if e.Kind == command.ScriptEntry {
		what = fmt.Sprintf("the script %.40s", e.Name)
	}
	if r.Refused != nil {
		r.Refused(fmt.Errorf("%s: %w", what, reply))
	}
	return nil
}

// write is a sender. A refusal undoes its whole request, so the entries then go one by one.
func (r *restore) write(ctx context.Context, shard cluster.ShardID, entries []command.Entry) error {
	r.mu.Lock()
	entries = slices.DeleteFunc(entries, func(e command.Entry) bool { return e.Offset > 0 && r.abandoned[keyName{e.DB, string(e.Name)}] })
	r.mu.Unlock()
	var t command.Tally
	err := r.do(ctx, func(k command.Keyspace) (err error) {
		t, err = k.Restore(shard, entries, r.existing == Overwrite)
		return err
	})
	switch _, refused := errors.AsType[resp.Error](err); {
	case refused && len(entries) == 1:
		return r.refuse(&entries[0], err)
	case refused:
		for one := range slices.Chunk(entries, 1) {
			if err := r.write(ctx, shard, one); err != nil {
				return err
			}
		}
		return nil
	case err != nil:
		return fmt.Errorf("write to shard %d: %w", shard, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tally.Add(t)
	return nil
}

func (r *restore) loadScript(ctx context.Context, e *command.Entry) error {
	err := r.do(ctx, func(k command.Keyspace) error {
		_, err := k.LoadScript(e.Values[0])
		return err
	})
	if err = r.refuse(e, err); err != nil {
		return fmt.Errorf("load script %.40q: %w", e.Name, err)
	}
	return nil
}

// sender takes entries of one shard, which weigh at most command.RestoreWeight if there are several.
type sender func(ctx context.Context, shard cluster.ShardID, entries []command.Entry) error

// batch gathers keys for one shard. A file is in hash order, so it meets the
// shards of any cluster one after another.
type batch struct {
	spec   cluster.Spec
	send   sender
	shard  cluster.ShardID
	keys   []command.Entry
	weight int
}

func (b *batch) add(ctx context.Context, e command.Entry) error {
	shard, weight := b.spec.ShardOf(cluster.Hash(e.Name)), e.Weight()
	if shard != b.shard || b.weight+weight > command.RestoreWeight {
		if err := b.flush(ctx); err != nil {
			return err
		}
	}
	b.shard, b.keys, b.weight = shard, append(b.keys, e), b.weight+weight
	return nil
}

func (b *batch) flush(ctx context.Context) error {
	keys := b.keys
	if b.keys, b.weight = nil, 0; len(keys) == 0 {
		return nil
	}
	return b.send(ctx, b.shard, keys)
}
