package follow

import (
	"cmp"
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
		var base *foundBase
		if errors.Is(err, errAtGap) {
			base, err = r.awaitBaseBeyondGap(ctx)
		} else {
			base, err = awaitBase(ctx, r.From, r.id, r.current().Bookmark, err, r.options())
		}
		if errors.Is(err, errNoBase) && len(r.current().Gaps) > 0 {
			return nil
		}
		if err == nil && base != nil {
			err = r.loadBase(ctx, base)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadBase replaces all of the cluster's keys, tokens and scripts.
func (r *Region) loadBase(ctx context.Context, base *foundBase) error {
	folder := base.folder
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
	r.update(func(p *feedPlan, _ *RegionStatus) { *p = feedPlan{ID: p.ID, Saves: p.Saves, setbacks: p.setbacks} })
	if err := r.save(ctx); err != nil {
		return err
	}
	last, err := lastHeader(ctx, r.From, o)
	if err != nil {
		return err
	}
	if err := r.tieClocks(ctx); err != nil {
		return err
	}
	now, err := r.readClock(ctx)
	if err != nil {
		return err
	}
	s, leads := r.newSink(position), leadsToLoadBy(last, now.Earliest())
	err = s.replace(ctx, ingest.Wiped{DB: ingest.Everything, Slots: new(ingest.SlotSet)}, func() error {
		return backup.EachShard(ctx, folder, base.Manifest, o, func(ctx context.Context, read func(func(command.Entry) error) error) error {
			return loadShard(ctx, r.newSink(s.position), func(visit func(command.Entry) error) error { return read(base.Redating(leads, visit)) })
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
		p.Bookmark, p.Position, status.Loading = base.Bookmark(folder, leads), s.position, nil
	})
	return r.save(ctx)
}

// tieClocks fixes the leads by which the cluster reads the source's dates, unless that is done.
func (r *Region) tieClocks(ctx context.Context) error {
	now, err := r.readClock(ctx)
	if err == nil {
		r.update(func(p *feedPlan, _ *RegionStatus) { p.OwnLeads = cmp.Or(p.OwnLeads, now.Leads()) })
	}
	return err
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
	s := newSink(r.To, ingest.Author{Runner: r.pact.Runner, Part: ofChanges}, position)
	s.leads = r.current().OwnLeads
	return s
}

// applySegments returns nil after the feed's end.
func (r *Region) applySegments(ctx context.Context) error {
	p := r.current()
	if p.Segment == 0 {
		return errNeedsBase
	}
	if err := r.tieClocks(ctx); err != nil {
		return err
	}
	// While one segment is written, the next is made into changes, and the one after that is fetched and decoded.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	segments, failure := readSegments(ctx, r.From, p.Bookmark, r.options())
	rounds := make(chan round)
	go r.prepareRounds(ctx, p.Position, segments, rounds)
	for round := range rounds {
		if err := r.applyRound(ctx, &round); err != nil || round.End {
			return err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	err := failure()
	if errors.Is(err, feed.ErrForked) {
		r.update(func(p *feedPlan, _ *RegionStatus) {
			p.Gaps = []feed.Gap{{Hashes: cluster.AllHashes, Since: p.Through, Until: p.Through, Why: feed.ErrForked.Error()}}
		})
	}
	return err
}

// round is a segment that has been made into changes.
type round struct {
	feed.Header
	after   backup.Bookmark
	sink    *sink
	changes int
	failure error
}

// prepareRounds goes on from a position. It closes its output when its input or the context ends.
func (r *Region) prepareRounds(ctx context.Context, position uint64, segments <-chan *backup.Stretch, to chan<- round) {
	defer close(to)
	for segment := range segments {
		next := round{Header: segment.Header, after: segment.After, sink: r.newSink(position)}
		for i := 0; i < len(segment.Steps) && next.failure == nil && len(segment.Gaps) == 0; i++ {
			next.changes += len(segment.Steps[i])
			next.failure = segment.EachRecord(segment.Steps[i], next.sink.addRecord)
		}
		position = next.sink.position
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
		r.update(func(p *feedPlan, _ *RegionStatus) {
			if p.Beyond == nil {
				p.Gaps = round.Gaps[:min(len(round.Gaps), mostGapsKept)]
			}
		})
		return errAtGap
	}
	err := round.failure
	if err == nil && round.changes > 0 {
		err = r.noteBegun(ctx, round)
	}
	if err == nil {
		err = round.sink.flush(ctx)
	}
	if err != nil {
		return fmt.Errorf("segment %d: %w", round.Number, err)
	}
	r.update(func(p *feedPlan, status *RegionStatus) {
		p.Bookmark, p.Position, p.Gaps = round.after, round.sink.position, nil
		p.Ended, p.Forced = round.End, round.Forced
		status.Changes += int64(round.changes)
	})
	return nil
}

// noteBegun saves which segment the next positions stand for. In a place that has gone back, another may get its number.
func (r *Region) noteBegun(ctx context.Context, round *round) error {
	r.update(func(p *feedPlan, _ *RegionStatus) { p.Begun = round.after.Digest })
	return r.save(ctx)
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
		if s.leads != nil { // which only a cluster in format 9 has
			args = ingest.Admitted(args)
		}
		s.add(ingest.ChangeBy(command.DB(r.DB), r.Key, args))
	}
	return err
}
