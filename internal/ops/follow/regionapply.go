package follow

import (
	"context"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// A feed's records get their positions by counting from the plan's. So every run gives a record the same one, and no shard takes it twice.

const (
	// baseShardsAtOnce of a base's shards are loaded together, each in rounds of baseRoundWeight.
	baseShardsAtOnce, baseRoundWeight = 32, 1 << 20
	// mostGapsKept bounds the gaps in the plan.
	mostGapsKept = 20
)

// applyToEnd returns nil once the feed has ended, and the cluster has all that it can get. That is all unless the plan has Gaps.
func (r *Region) applyToEnd(ctx context.Context) error {
	for !r.current().Ended {
		err := r.applySegments(ctx)
		if !errors.Is(err, errNeedsBase) {
			return err
		}
		base, folder, err := awaitBase(ctx, r.From, r.current().Segment, r.options())
		if errors.Is(err, errNoBase) && len(r.current().Gaps) > 0 {
			return nil
		}
		if err == nil {
			err = r.loadBase(ctx, base, folder)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadBase replaces all of the cluster's keys, tokens and scripts.
func (r *Region) loadBase(ctx context.Context, base *backup.Manifest, folder backup.Storage) error {
	r.To.tellf("Loading the base %s.", folder)
	o := r.options()
	o.Progress = func(p backup.Progress) { r.update(func(_ *feedPlan, s *RegionStatus) { s.Loading = &p }) }
	keys, err := r.To.keyspace(ctx, 0).Count()
	if err == nil && keys > 0 {
		err = base.Verify(ctx, folder, o)
	}
	if err != nil {
		return err
	}
	// A run that was killed may have taken some shards past the plan's position.
	position, err := r.To.highestPosition(ctx, ofChanges)
	if err != nil {
		return err
	}
	r.update(func(p *feedPlan, _ *RegionStatus) { *p = feedPlan{ID: p.ID, Saves: p.Saves, Recoveries: p.Recoveries} })
	if err := r.save(ctx); err != nil {
		return err
	}
	s := r.newSink(position)
	err = s.replace(ctx, ingest.Wiped{DB: ingest.Everything, Slots: new(ingest.SlotSet)}, func() error {
		return backup.EachShard(ctx, folder, base, o, func(ctx context.Context, read func(func(command.Entry) error) error) error {
			return loadShard(ctx, r.newSink(s.position), read)
		})
	})
	if err == nil {
		err = r.To.noteRefilled(ctx, r.current().Recoveries)
	}
	if err == nil {
		err = base.SetEvents(r.To.writableKeyspace(ctx))
	}
	if err != nil {
		return err
	}
	r.update(func(p *feedPlan, status *RegionStatus) {
		p.Segment, p.Position, p.Base = base.Segment+1, s.position, backup.FolderName(folder)
		p.Through, status.Loading = cluster.Millis(base.Started.UnixMilli()), nil
	})
	return r.save(ctx)
}

// loadShard writes one shard of a base beside the others. All their changes are Partial, and so share one position:
// each replaces a whole key, so a repeat does no harm until the wipe that follows, which takes every shard past that position.
func loadShard(ctx context.Context, s *sink, read func(func(command.Entry) error) error) error {
	err := read(func(e command.Entry) error {
		if command.IsGatewaysToken(e.Kind, e.Name) {
			return nil
		}
		for c := range ingest.ChangesOf(&e) {
			c.Partial = true
			s.add(c)
		}
		if s.weight < baseRoundWeight {
			return nil
		}
		return s.flush(ctx)
	})
	if err != nil {
		return err
	}
	return s.flush(ctx)
}

func (r *Region) newSink(position uint64) *sink {
	return newSink(r.To, ingest.Author{Runner: r.pact.Runner, Part: ofChanges}, position)
}

// applySegments returns nil after the feed's end.
func (r *Region) applySegments(ctx context.Context) error {
	p := r.current()
	base, err := overlappingBase(ctx, r.From, p.Segment, p.Base, r.options())
	if errors.Is(err, errNeedsBase) {
		r.update(func(p *feedPlan, _ *RegionStatus) { p.Segment = 0 })
	}
	if err != nil {
		return err
	}
	// While one segment is written, the next is made into changes, and the one after that is fetched and decoded.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	segments, failure := readSegments(ctx, r.From, p.Segment, r.options())
	rounds := make(chan round)
	go prepareRounds(ctx, r.newSink(p.Position), base, segments, rounds)
	for round := range rounds {
		if err := r.applyRound(ctx, &round); err != nil || round.End {
			return err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return failure()
}

// round is a segment that has been made into changes.
type round struct {
	feed.Header
	sink    *sink
	changes int
	// pastBase means that no later segment has a change that the base has too.
	pastBase bool
	failure  error
}

// prepareRounds goes on from an empty sink, and leaves out what a base has, unless that is nil. It closes its output when its input or the context ends.
func prepareRounds(ctx context.Context, start *sink, base *backup.Manifest, segments <-chan *feed.Segment, to chan<- round) {
	defer close(to)
	position := start.position
	for segment := range segments {
		next := round{Header: segment.Header, sink: newSink(start.to, start.author, position)}
		for i := 0; i < len(segment.Steps) && next.failure == nil && len(segment.Gaps) == 0; i++ {
			next.changes += len(segment.Steps[i])
			next.failure = eachLacking(segment.Steps[i], base, next.sink.addRecord)
		}
		if base != nil && !base.MayOverlapAfter(&segment.Header) {
			base = nil
		}
		position, next.pastBase = next.sink.position, base == nil
		select {
		case to <- next:
		case <-ctx.Done():
			return
		}
	}
}

// applyRound applies nothing of a segment with a gap.
func (r *Region) applyRound(ctx context.Context, round *round) error {
	if len(round.Gaps) > 0 {
		r.To.tellf("Segment %d has a gap: %v.", round.Number, round.Gaps[0])
		r.update(func(p *feedPlan, _ *RegionStatus) { p.Gaps = round.Gaps[:min(len(round.Gaps), mostGapsKept)] })
		return errNeedsBase
	}
	err := round.failure
	if err == nil {
		err = round.sink.flush(ctx)
	}
	if err != nil {
		return fmt.Errorf("segment %d: %w", round.Number, err)
	}
	r.update(func(p *feedPlan, status *RegionStatus) {
		p.Segment, p.Position, p.Through = round.Number+1, round.sink.position, max(p.Through, round.Through)
		p.Ended, p.Forced = round.End, round.Forced
		if round.pastBase {
			p.Base = ""
		}
		status.Changes += int64(round.changes)
	})
	return nil
}

func (s *sink) addRecord(r *change.Record) error {
	if command.IsGatewaysToken(command.EntryKind(r.Type), r.Key) {
		return nil
	}
	if r.Kind == change.Entire {
		e, err := command.DecodeEntry(r.Body)
		if err == nil && e.Weight() <= command.RestoreWeight {
			s.add(ingest.ChangeOfEntry(&e, r.Body))
		} else if err == nil {
			s.put(&e)
		}
		return err
	}
	s.add(ingest.ChangeOfRecord(*r))
	commands, err := command.CommandsAfter(r)
	for _, args := range commands {
		s.add(ingest.ChangeBy(command.DB(r.DB), r.Key, args))
	}
	return err
}
