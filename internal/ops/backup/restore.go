package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// ErrNotEmpty means that a restore was refused because the cluster holds keys.
var ErrNotEmpty = errors.New("the cluster is not empty")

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
	if err := r.setNote(ctx, id); err != nil {
		return r.tally, err
	}
	err := o.eachShard(ctx, "restored", len(m.Shards), func(s spool) (worker, error) {
		return func(ctx context.Context, shard cluster.ShardID) (Contents, error) {
			b := batch{restore: r}
			err := m.readShard(ctx, from, shard, s, &o, func(e command.Entry) error {
				if e.Kind != command.ScriptEntry && !o.matches(e.Name) {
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
	if err == nil {
		err = r.setNote(ctx, "")
	}
	if err != nil {
		err = fmt.Errorf("%w\nThe restore is incomplete. Run the same command again to finish it", err)
	}
	return r.tally, err
}

type restore struct {
	Options
	to       Cluster
	existing Existing
	pace     pacer

	mu    sync.Mutex
	tally command.Tally
}

func newRestore(to Cluster, existing Existing, o Options) *restore {
	return &restore{Options: o, to: to, existing: existing, pace: o.pacer()}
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
		v, _, err := ask(ctx, r.to, shard, write, args)
		return v, err
	}}
	return r.retry(ctx, unanswered, func() error { return step(keyspace) })
}

// placeMark separates a job's id from how far it got, in the note that it leaves in the cluster.
const placeMark = "\n"

// admit applies the rule for existing keys. If the same job was interrupted, it returns
// the place that it noted, unless the cluster has been emptied since.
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

func (r *restore) setNote(ctx context.Context, note string) error {
	if err := r.do(ctx, func(k command.Keyspace) error { return k.SetRestoreNote(note) }); err != nil {
		return fmt.Errorf("record the restore's state in the cluster: %w", err)
	}
	return nil
}

// batch gathers keys for one shard. A file is in hash order, so it meets the
// shards of any cluster one after another.
type batch struct {
	*restore
	shard  cluster.ShardID
	keys   []command.Entry
	weight int
}

func (b *batch) add(ctx context.Context, e command.Entry) error {
	if e.Kind == command.ScriptEntry {
		err := b.do(ctx, func(k command.Keyspace) error {
			_, err := k.LoadScript(e.Values[0])
			return err
		})
		if err != nil {
			return fmt.Errorf("load script %.40q: %w", e.Name, err)
		}
		return nil
	}
	shard, weight := b.to.Spec().ShardOf(cluster.Hash(e.Name)), e.Weight()
	if shard != b.shard || b.weight+weight > command.RestoreWeight {
		if err := b.flush(ctx); err != nil {
			return err
		}
	}
	b.shard, b.keys, b.weight = shard, append(b.keys, e), b.weight+weight
	return nil
}

func (b *batch) flush(ctx context.Context) error {
	if len(b.keys) == 0 {
		return nil
	}
	var t command.Tally
	err := b.do(ctx, func(k command.Keyspace) (err error) {
		t, err = k.Restore(b.shard, b.keys, b.existing == Overwrite)
		return err
	})
	if err != nil {
		return fmt.Errorf("write to shard %d: %w", b.shard, err)
	}
	b.keys, b.weight = nil, 0
	b.mu.Lock()
	defer b.mu.Unlock()
	b.tally.Add(t)
	return nil
}
