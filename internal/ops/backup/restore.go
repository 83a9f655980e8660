package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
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
	return m.verify(ctx, from, &o, false)
}

// VerifyOn is Verify by the nodes of any cluster, where they can do it.
func (m *Manifest) VerifyOn(ctx context.Context, from Storage, on Cluster, o Options) error {
	return m.withReaders(ctx, from, on, o, func(o *Options) error { return m.verify(ctx, from, o, false) })
}

func (m *Manifest) verify(ctx context.Context, from Storage, o *Options, hasty bool) error {
	return m.eachPart(ctx, "verified", o, func(ctx context.Context, p *part, hashes cluster.HashRange) error {
		var near cluster.ShardID
		if o.crew != nil {
			near = o.crew.cluster.Map().ShardOf(hashes.First)
		}
		return o.verifyNear(ctx, from, p, near, hasty)
	})
}

// verifyNear has a voter of some shard do it, if there is a crew.
func (o *Options) verifyNear(ctx context.Context, from Storage, p *part, shard cluster.ShardID, hasty bool) error {
	if o.crew == nil {
		return o.verify(ctx, from, p)
	}
	_, err := o.crew.runNear(ctx, shard, func() *task { return &task{Hasty: hasty, Part: p} }, listener{})
	return err
}

// eachPart makes a pass over the shards that have a file, and some of the hashes that are wanted.
func (m *Manifest) eachPart(ctx context.Context, pass string, o *Options, do func(context.Context, *part, cluster.HashRange) error) error {
	return o.eachShard(ctx, pass, m.shardIDs(), func(ctx context.Context, shard cluster.ShardID, _ adder) (Contents, error) {
		p := m.part(shard)
		hashes := m.Cluster.Hashes(shard, p.Depth)
		if !p.saved() || !o.Hashes.overlap(hashes) {
			return Contents{}, errLeftOut
		}
		return p.Contents, do(ctx, p, hashes)
	})
}

// withReaders runs a job with a crew, if a cluster's nodes can read the backup.
func (m *Manifest) withReaders(ctx context.Context, from Storage, on Cluster, o Options, job func(*Options) error) error {
	some := slices.IndexFunc(m.Shards, func(f ShardFile) bool { return f.saved() })
	if o.Fleet == nil || some < 0 {
		return job(&o)
	}
	nodes, err := newMachines(Source{Cluster: on, Seeds: o.Fleet.Seeds, SecretFile: o.Fleet.SecretFile})
	if err != nil {
		return err
	}
	defer nodes.close()
	p := m.part(cluster.ShardID(some))
	return job(o.withFleet(ctx, nodes, from, reachOrder{Name: fileName(p.Run, p.Shard)}))
}

// Restore verifies a whole backup, and only then writes it into a cluster of any shape.
func (m *Manifest) Restore(ctx context.Context, from Storage, to Cluster, existing Existing, o Options) (command.Tally, error) {
	r := newRestore(to, existing, o)
	r.name(m.ID)
	total, _ := m.Total()
	r.allTokens = total.Tokens > 0 && len(o.Match)+len(o.Hashes) == 0 && m.CheckWhole() == nil
	if err := r.noteForerunner(ctx); err != nil {
		return r.tally, err
	}
	// This look saves waiting for a refusal. A later one is the one that counts.
	if _, err := r.admit(ctx); err != nil {
		return r.tally, err
	}
	if err := r.checkFromBefore(ctx, m); err != nil {
		return r.tally, err
	}
	// A token's request may have changed keys of any hash. Only the backup's own cluster has those of the other shards.
	withTokens := func(o Options) *Options {
		if total.Tokens > 0 && m.Cluster.ID != to.Spec().ID {
			o.Hashes = nil
		}
		return &o
	}
	over := func(name string, what pass, o *Options) error {
		return m.eachPart(ctx, name, o, func(ctx context.Context, p *part, hashes cluster.HashRange) error {
			if what == tokensPass && p.Tokens == 0 {
				return nil
			} else if r.crew != nil {
				return r.delegate(ctx, p, hashes, what)
			}
			return r.load(ctx, from, p, what)
		})
	}
	err := m.withReaders(ctx, from, to, o, func(o *Options) error {
		r.Options = *o
		if err := m.verify(ctx, from, withTokens(*o), r.hasty()); err != nil {
			return err
		}
		if err := r.begin(ctx, func() error { return over("compared", comparePass, o) }); err != nil {
			return err
		}
		var err error
		r.refilled, err = r.findRecovered(ctx, func(hashes cluster.HashRange, recovery cluster.ReplicaID) bool { return r.refills(m, hashes, recovery) })
		if err == nil && total.Tokens > 0 {
			err = over("prepared", tokensPass, withTokens(*o))
		}
		if err == nil {
			err = r.writeKeys(ctx, func() error { return over("restored", keysPass, o) })
		}
		if err == nil && r.existing == Refuse {
			err = r.do(ctx, m.SetEvents)
		}
		return r.finish(ctx, "restore", err)
	})
	return r.tally, err
}

// SetEvents gives a new cluster the backup's notify-keyspace-events, unless it has been given its own.
func (m *Manifest) SetEvents(k command.Keyspace) error {
	first := slices.IndexFunc(m.Shards, func(f ShardFile) bool { return f.saved() })
	if first < 0 || m.Shards[first].Events == 0 {
		return nil
	}
	if own, err := k.EventKinds(); err != nil || own != 0 {
		return err
	}
	return k.SetEventKinds(m.Shards[first].Events)
}

type restore struct {
	Options
	to       Cluster
	existing Existing
	pace     paceFunc
	// batchWeight is batch.limit.
	batchWeight int
	// delegated means that this is a node, with one part to do, and again is loadOrder.Again.
	delegated, again bool
	// allTokens means that the source has tokens, and all of it is wanted. foundEmpty means that admit has looked, and seen no key.
	allTokens, foundEmpty bool
	lease                 tenancy
	// refilled has the recovered shards that get all their keys.
	refilled recovered

	note     note
	renewals rate.Sometimes
	era      ingest.Era
	run      uint64
	resumed  bool
	// forerunner is the run of its kin that it first found, or zero.
	forerunner uint64
	// recoveries has, by range of hashes, the one that the run first saw there.
	recoveries sync.Map
	// sealed is when all its seals were last renewed.
	sealed time.Time

	mu    sync.Mutex
	tally command.Tally
	// skipped counts the keys that an earlier run had sent. The tally has them as kept.
	skipped int64
	streams map[streamKey]*stream
	// seals are by their shards' first hashes.
	seals map[uint64]ingest.Era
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
		Options: o, to: to, existing: existing, pace: o.pacer().wait, renewals: rate.Sometimes{Interval: renewEvery},
		streams: map[streamKey]*stream{}, seals: map[uint64]ingest.Era{}, abandoned: map[keyName]bool{},
	}
}

// name gives the job its id. That tells the parts of one source apart, so that finishing one does not pass for finishing another.
func (r *restore) name(source string) {
	if r.note = (note{id: source, rule: r.existing}); len(r.Match) > 0 {
		r.note.id = fmt.Sprintf("%s matching %q", source, r.Match)
	}
	if len(r.Hashes) > 0 {
		r.note.id += " in part " + checksum([]byte(r.Hashes.String()))
	}
}

// takes reports whether an entry of a backup is to be written.
func (r *restore) takes(e *command.Entry) bool {
	if len(r.Hashes) > 0 && !r.Hashes.overlap(cluster.Point(e.Hash())) {
		return e.Kind == command.TokenEntry
	}
	return !e.IsKey() || r.matches(e.Name)
}

// writeKeys takes a lease first, unless the job may turn out to add no key, and so to leave the cluster's tokens alone.
func (r *restore) writeKeys(ctx context.Context, write func() error) error {
	if r.existing != Keep || r.foundEmpty || r.resumed || r.crew != nil {
		if _, err := r.takeLease(ctx, 0); err != nil && !errors.Is(err, errLapsed) {
			return err
		}
	}
	return write()
}

// do runs a step that is safe to repeat, until it gets an answer.
func (r *restore) do(ctx context.Context, step func(command.Keyspace) error) error {
	keyspace := command.Keyspace{Map: r.to.Map, Ask: func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		if write {
			if err := r.pace(ctx, command.EncodedLen(args)); err != nil {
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
	if err == nil || errors.Is(err, ingest.ErrFlushed) { // as a shard that is recreated seems to be
		err = cmp.Or(r.checkRecoveries(ctx), err)
	}
	whole := err == nil && r.refusals == 0
	if err = cmp.Or(err, r.endLease(ctx, whole)); err == nil && whole {
		err = r.noteRefilled(ctx, r.refilled)
	}
	if err == nil {
		err = r.release(ctx)
	}
	if err == nil && r.refusals > 0 {
		err = r.writeNote(ctx, r.note.String())
	} else if err == nil {
		// The keys are all there. If this write was applied and only its reply lost, a rerun would be refused.
		if err = r.writeNote(ctx, ""); err != nil && !errors.Is(err, ingest.ErrFlushed) {
			r.tell("The %s is complete, but the cluster may still list it as unfinished: %v", job, err)
			err = nil
		}
	}
	switch {
	case errors.Is(err, errTakenOver):
		return fmt.Errorf("%w, so this %s has stopped. Go by that run's result", errTakenOver, job)
	case errors.Is(err, errRebuilt):
		return fmt.Errorf("%w\nThe %s is incomplete. Run it again with --afresh, and --existing=keep or --existing=overwrite", err, job)
	case errors.Is(err, ingest.ErrFlushed):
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
	if e.More {
		r.abandoned[keyName{e.DB, string(e.Name)}] = true
	}
	r.mu.Unlock()
	what := fmt.Sprintf("%.128q in database %d", e.Name, e.DB)
	if e.Kind == command.ScriptEntry {
		what = fmt.Sprintf("the script %.40s", e.Name)
	}
	r.noteRefusal(fmt.Errorf("%s: %w", what, reply))
	return nil
}

func (r *restore) noteRefusal(why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.refusals++; r.Refused != nil {
		r.Refused(why)
	}
}

// write is a sender.
func (r *restore) write(ctx context.Context, items []item) error {
	return r.byShard(ctx, items, r.writeTo)
}

// writeTo leaves out what has been sent before, unless an earlier run had some of that refused.
func (r *restore) writeTo(ctx context.Context, s *stream, items []item) (left []item, err error) {
	if !r.delegated {
		if err := r.renew(ctx); err != nil {
			return items, err
		}
	}
	sent, rest := s.part(items)
	if r.resumed && s.earlier.Refused > 0 {
		if sent, err = r.send(ctx, s, sent); err != nil {
			return slices.Concat(sent, rest), err
		}
	}
	r.mu.Lock()
	for i := range sent {
		switch {
		case sent[i].More || !sent[i].IsKey():
		case r.resumed:
			r.skipped++
			r.tally.Kept++
		default: // by another node, or just before a split
			r.tally.Written++
		}
	}
	r.mu.Unlock()
	return r.send(ctx, s, rest)
}

// send writes items of a stream, and after a failure returns those that are left. A refusal undoes its whole request, so they then go one by one.
func (r *restore) send(ctx context.Context, s *stream, items []item) ([]item, error) {
	r.mu.Lock()
	items = slices.DeleteFunc(items, func(e item) bool { return e.Offset > 0 && r.abandoned[keyName{e.DB, string(e.Name)}] })
	r.mu.Unlock()
	load := ingest.Load{Overwrite: r.existing == Overwrite, Erase: r.erase, Run: r.run, Stream: s.Stream}
	for i := range items {
		if it := &items[i]; !it.More && it.position > s.earlier.Position {
			load.Mark = ingest.Mark{Position: it.position, Refused: s.refused}
		}
	}
	var t command.Tally
	err := r.leased(ctx, func(lease uint64) error {
		load.Lease = lease
		return r.do(ctx, func(k command.Keyspace) (err error) {
			t, err = ingest.Restore(k, s.shard.HashRange, entriesOf(items), load)
			return err
		})
	})
	switch _, refused := errors.AsType[resp.Error](err); {
	case refused && len(items) == 1:
		s.refused++
		return nil, r.refuse(&items[0].Entry, err)
	case refused:
		for i := range items {
			if _, err := r.send(ctx, s, items[i:i+1]); err != nil {
				return items[i:], err
			}
		}
		return nil, nil
	case err != nil:
		return items, fmt.Errorf("write to shard %d: %w", s.shard.Shard, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tally.Add(t)
	return nil, nil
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
// A token has none, so it is sent by every run.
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

// sender takes the next items of one part for what was one shard, which weigh at most command.RestoreWeight if there are several.
type sender func(ctx context.Context, items []item) error

// batch gathers keys for one shard. A file is in hash order, so it meets the
// shards of any cluster one after another.
type batch struct {
	owners cluster.Map
	send   sender
	shard  cluster.ShardID
	keys   []item
	weight int
	// limit, unless it is zero, replaces command.RestoreWeight.
	limit int
}

func (b *batch) add(ctx context.Context, e item) error {
	shard, weight := b.owners.ShardOf(e.Hash()), e.Weight()
	if shard != b.shard || b.weight+weight > cmp.Or(b.limit, command.RestoreWeight) {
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
	return b.send(ctx, keys)
}
