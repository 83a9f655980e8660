package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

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
	r.name(m.ID)
	// This look saves waiting for a refusal. A later one is the one that counts.
	if _, err := r.admit(ctx); err != nil {
		return r.tally, err
	}
	if err := m.Verify(ctx, from, o); err != nil {
		return r.tally, err
	}
	over := func(pass string, send sender, script func(context.Context, *command.Entry) error) error {
		return o.eachShard(ctx, pass, len(m.Shards), func(s spool) (worker, error) {
			return func(ctx context.Context, shard cluster.ShardID) (Contents, error) {
				b, position := batch{owners: to.Map(), send: send}, uint64(0)
				err := m.readShard(ctx, from, shard, s, &o, func(e command.Entry) error {
					if e.Offset == 0 {
						position++
					}
					if e.Kind == command.ScriptEntry {
						return script(ctx, &e)
					} else if !r.takes(&e) {
						return nil
					}
					return b.add(ctx, item{e, uint64(shard), position})
				})
				if err != nil {
					return Contents{}, err
				}
				return m.Shards[shard].Contents, b.flush(ctx)
			}, nil
		})
	}
	overKeys := func(pass string, send sender) error {
		return over(pass, send, func(context.Context, *command.Entry) error { return nil })
	}
	if err := r.begin(ctx, overKeys); err != nil {
		return r.tally, err
	}
	err := over("restored", r.write, r.loadScript)
	return r.tally, r.finish(ctx, "restore", err)
}

type restore struct {
	Options
	to       Cluster
	existing Existing
	pace     pacer

	note     note
	renewals rate.Sometimes
	era      command.Era
	run      uint64
	resumed  bool
	// sealed is when all its seals were last renewed.
	sealed time.Time

	mu    sync.Mutex
	tally command.Tally
	// skipped counts the keys that an earlier run had sent. The tally has them as kept.
	skipped int64
	streams map[streamKey]*stream
	seals   map[cluster.ShardID]command.Era
	// refusals counts the keys and scripts that were refused. The later entries of abandoned keys are not sent.
	refusals  int
	abandoned map[keyName]bool
}

type keyName struct {
	db   command.DB
	name string
}

func newRestore(to Cluster, existing Existing, o Options) *restore {
	return &restore{
		Options: o, to: to, existing: existing, pace: o.pacer(), renewals: rate.Sometimes{Interval: renewEvery},
		streams: map[streamKey]*stream{}, seals: map[cluster.ShardID]command.Era{}, abandoned: map[keyName]bool{},
	}
}

// name gives the job its id. That tells the parts of one source apart, so that finishing one does not pass for finishing another.
func (r *restore) name(source string) {
	if r.note = (note{id: source, rule: r.existing}); len(r.Match) > 0 {
		r.note.id = fmt.Sprintf("%s matching %q", source, r.Match)
	}
}

// takes reports whether an entry of a backup is to be written. A token vouches for keys that a pattern may leave out.
func (r *restore) takes(e *command.Entry) bool {
	if e.Kind == command.TokenEntry {
		return len(r.Match) == 0 && r.to.Format() >= cluster.Format6
	}
	return r.matches(e.Name)
}

// do runs a step that is safe to repeat, until it gets an answer.
func (r *restore) do(ctx context.Context, step func(command.Keyspace) error) error {
	keyspace := command.Keyspace{Map: r.to.Map(), Ask: func(shard cluster.ShardID, write bool, args command.Args) (resp.Value, error) {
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

// finish ends a job whose writing has ended with err, and says what the operator can do next.
// After refusals the note stays, so that the same job is admitted again.
func (r *restore) finish(ctx context.Context, job string, err error) error {
	if err == nil {
		err = r.checkSeals(ctx)
	}
	if err == nil {
		err = r.release(ctx)
	}
	if err == nil && r.refusals > 0 {
		err = r.writeNote(ctx, r.note.String())
	} else if err == nil {
		err = r.writeNote(ctx, "")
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

// write is a sender. It leaves out what an earlier run has sent, unless some of that was refused.
func (r *restore) write(ctx context.Context, shard cluster.ShardID, items []item) error {
	s, sent, rest, err := r.split(ctx, shard, items)
	if err == nil {
		err = r.renew(ctx)
	}
	if err == nil && s.earlier.Refused > 0 {
		sent, err = nil, r.send(ctx, s, sent)
	}
	if err != nil {
		return err
	}
	r.mu.Lock()
	for i := range sent {
		if !sent[i].More && sent[i].IsKey() {
			r.skipped++
			r.tally.Kept++
		}
	}
	r.mu.Unlock()
	return r.send(ctx, s, rest)
}

// send writes items of a stream. A refusal undoes its whole request, so they then go one by one.
func (r *restore) send(ctx context.Context, s *stream, items []item) error {
	r.mu.Lock()
	items = slices.DeleteFunc(items, func(e item) bool { return e.Offset > 0 && r.abandoned[keyName{e.DB, string(e.Name)}] })
	r.mu.Unlock()
	load := command.Load{Overwrite: r.existing == Overwrite, Run: r.run, Stream: s.Stream}
	for i := range items {
		if it := &items[i]; !it.More && it.position > s.earlier.Position {
			load.Mark = command.Mark{Position: it.position, Refused: s.refused}
		}
	}
	var t command.Tally
	err := r.do(ctx, func(k command.Keyspace) (err error) {
		t, err = k.Restore(s.shard, entriesOf(items), load)
		return err
	})
	switch _, refused := errors.AsType[resp.Error](err); {
	case refused && len(items) == 1:
		s.refused++
		return r.refuse(&items[0].Entry, err)
	case refused:
		for one := range slices.Chunk(items, 1) {
			if err := r.send(ctx, s, one); err != nil {
				return err
			}
		}
		return nil
	case err != nil:
		return fmt.Errorf("write to shard %d: %w", s.shard, err)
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

// item is an entry with its place in the source: the part that it is in, and there its key's position, which is above zero.
type item struct {
	command.Entry
	part, position uint64
}

func entriesOf(items []item) []command.Entry {
	entries := make([]command.Entry, len(items))
	for i := range items {
		entries[i] = items[i].Entry
	}
	return entries
}

// sender takes the next items of one part for one shard, which weigh at most command.RestoreWeight if there are several.
type sender func(ctx context.Context, shard cluster.ShardID, items []item) error

// batch gathers keys for one shard. A file is in hash order, so it meets the
// shards of any cluster one after another.
type batch struct {
	owners cluster.Map
	send   sender
	shard  cluster.ShardID
	keys   []item
	weight int
}

func (b *batch) add(ctx context.Context, e item) error {
	shard, weight := b.owners.ShardOf(e.Hash()), e.Weight()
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
