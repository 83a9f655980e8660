package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// To restore to a time, a base and the feed's changes up to then are first made into one more backup, in a temporary place.
// That is then restored as any other is, with all the same rules. journal/restore-until.md has the reasons.

// Moment is a time that a place can give, with the base to begin from.
type Moment struct {
	Time time.Time
	Base *Manifest
	// Folder is the base's, within the place.
	Folder Storage
	place  Storage
}

// FindMoment checks that a place's feed reaches a time, and finds the last base that was finished by then.
// The zero time stands for the latest that the feed reaches.
func FindMoment(ctx context.Context, place Storage, at time.Time, o Options) (*Moment, error) {
	through, err := o.awaitFeed(ctx, place, at)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", place, err)
	}
	if at.IsZero() {
		at = time.UnixMilli(int64(through))
	}
	m := &Moment{Time: at.Truncate(time.Millisecond), place: place}
	if m.date() > through {
		return nil, fmt.Errorf("the feed reaches only %s. Name that time or an earlier one, or pass --until latest", feed.Date(through))
	}
	var earliest time.Time
	m.Base, m.Folder, err = o.newestBase(ctx, place, func(base *Manifest) bool {
		earliest = base.Finished
		return !base.Finished.After(m.Time)
	})
	switch {
	case err != nil || m.Base != nil:
		return m, err
	case earliest.IsZero():
		return nil, errors.New("the feed has no whole base yet. `spotkv backup --follow` takes one as soon as it has begun")
	}
	return nil, fmt.Errorf("no base is as old as that: the earliest time that can be restored is %s", feed.Date(cluster.Millis(earliest.UnixMilli()+1)))
}

// longestLag is how long after a time a feed may still be on its way there.
const longestLag = 20 * time.Second

// awaitFeed returns the date that a feed reaches. It first waits for a time that has only just passed.
func (o *Options) awaitFeed(ctx context.Context, place Storage, at time.Time) (cluster.Millis, error) {
	for {
		var last *feed.Header
		err := o.retry(ctx, isPassing, func() (err error) {
			last, err = feed.Last(ctx, place)
			return err
		})
		if err != nil {
			return 0, err
		}
		age := time.Since(at)
		if int64(last.Through) >= at.UnixMilli() || last.End || age < 0 || age > longestLag {
			return last.Through, nil
		}
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}

func (m *Moment) date() cluster.Millis { return cluster.Millis(m.Time.UnixMilli()) }

// Write makes a backup of the moment in an empty place. It is the same each time, so a restore of it can be resumed.
// It returns that backup's manifest, which it does not store, and how many requests it has added to the base.
func (m *Moment) Write(ctx context.Context, to Storage, o Options) (_ *Manifest, requests int, err error) {
	records, requests, err := m.cut(ctx, &o, nil)
	if err != nil {
		return nil, 0, err
	}
	defer records.Close()
	made, err := m.write(ctx, to, "until", &o, func(ctx context.Context, shard cluster.ShardID, emit func(*command.Entry) error) error {
		replay, err := m.replayShard(ctx, shard, records, &o)
		if err != nil {
			return err
		}
		return replay.Export(emit)
	})
	return made, requests, err
}

// cut returns the records that the moment has and its base lacks, and the number of their requests. An undo is given the later ones.
func (m *Moment) cut(ctx context.Context, o *Options, undo *undoing) (*shardSpool, int, error) {
	records, err := newShardSpool(len(m.Base.Shards))
	if err != nil {
		return nil, 0, err
	}
	c := &cutter{Moment: m, hashes: o.Hashes, records: records, later: map[recordKey]bool{}, undo: undo}
	if err := c.readFeed(ctx, o); err != nil {
		records.Close()
		return nil, 0, err
	}
	return records, c.requests, nil
}

// shardExport gives the entries of one of a base's shards.
type shardExport func(ctx context.Context, shard cluster.ShardID, emit func(*command.Entry) error) error

// write makes a backup with the base's shards. Its purpose goes into its id.
func (m *Moment) write(ctx context.Context, to Storage, purpose string, o *Options, export shardExport) (*Manifest, error) {
	made := *m.Base
	made.ID, made.Started, made.Finished = fmt.Sprintf("%s-%s-%d", m.Base.ID, purpose, m.date()), m.Time, m.Time
	made.Shards = slices.Clone(m.Base.Shards)
	err := o.eachShard(ctx, "replayed", made.shardIDs(), func(ctx context.Context, shard cluster.ShardID, _ adder) (Contents, error) {
		at := m.Base.placeOf(shard)
		file, err := o.store(ctx, to, filing{Shard: shard, run: func() string { return made.ID }}, func(w encoder) (Copied, error) {
			copied := m.Base.Shards[at].Copied
			copied.Contents = Contents{}
			if err := w.begin(); err != nil {
				return copied, local(err)
			}
			err := export(ctx, shard, func(e *command.Entry) error {
				copied.add(contentsOf(e))
				return local(w.add(e))
			})
			return copied, err
		})
		if err != nil {
			return Contents{}, fmt.Errorf("shard %d: %w", shard, err)
		}
		made.Shards[at].Copied, made.Shards[at].Stored, made.Shards[at].Bases = file.Copied, file.Stored, nil
		return file.Contents, nil
	})
	return &made, err
}

// replayShard returns one of the base's shards with its records applied.
func (m *Moment) replayShard(ctx context.Context, shard cluster.ShardID, records *shardSpool, o *Options) (*command.Replay, error) {
	replay := command.NewReplay()
	err := o.read(ctx, m.Folder, m.Base.part(shard), func(e command.Entry) error { return errors.Join(ctx.Err(), replay.Add(&e)) })
	if err != nil {
		return nil, err
	}
	return replay, records.each(m.Base.placeOf(shard), func(chunk []byte) error {
		return errors.Join(ctx.Err(), (&change.Change{Records: chunk}).EachRecord(replay.Apply))
	})
}

// cutter picks the requests that belong to a moment.
//
// A segment's steps are not in the order of their dates, so no prefix has just those up to a time. It takes each step that was made
// by then, unless that follows one on the same key which was not. So it has whole transactions and each key's changes in order,
// whatever the clocks have said.
type cutter struct {
	*Moment
	// hashes, unless it is empty, has those that are wanted.
	hashes  Hashes
	records *shardSpool
	// later has the keys of the steps that were left out.
	later    map[recordKey]bool
	requests int
	// undo may be nil. For its sake the cutter reads on, and past means that the rest of the feed is after the moment.
	undo *undoing
	past bool
}

type recordKey struct {
	hash uint64
	db   uint8
	name string
}

func (c *cutter) readFeed(ctx context.Context, o *Options) error {
	chain := feed.At(c.place, c.Base.Segment+1)
	end := c.date()
	if c.undo != nil {
		end = max(end, c.undo.now)
	}
	for through := cluster.Millis(0); through < end; {
		c.past = through >= c.date()
		var segment *feed.Segment
		err := o.retry(ctx, isPassing, func() (err error) {
			segment, err = chain.Read(ctx, cluster.AllHashes)
			return err
		})
		if errors.Is(err, feed.ErrNotYet) {
			return fmt.Errorf("%w: %s is missing", ErrDamaged, feed.Name(chain.Next()))
		} else if err != nil {
			return err
		}
		if err := c.takeSegment(segment); err != nil {
			return err
		}
		through = segment.Through
	}
	return c.records.flush()
}

func (c *cutter) takeSegment(segment *feed.Segment) error {
	for _, gap := range segment.Gaps {
		if gap.Since < c.date() && c.hashes.overlap(gap.Hashes) {
			return fmt.Errorf("%v.\nName %s or an earlier time, or one after the next base", gap, feed.Date(gap.Since))
		}
	}
	if c.undo != nil {
		if err := c.undo.checkGaps(segment); err != nil {
			return err
		}
	}
	for _, step := range segment.Steps {
		if err := c.takeStep(step); err != nil {
			return fmt.Errorf("segment %d: %w", segment.Number, err)
		}
	}
	return nil
}

func (c *cutter) takeStep(step feed.Step) error {
	records, inBase, err := c.lacking(step)
	if err != nil || len(records) == 0 {
		return err
	}
	// A transaction has happened once any shard has committed it.
	date := slices.MinFunc(step, func(a, b change.Change) int { return cmp.Compare(a.Date, b.Date) }).Date
	switch later := c.past || date > c.date() || c.followsLater(records); {
	case later && inBase:
		return errors.New("the base has part of a transaction that is dated after that time, as the clocks differed. Name a later time")
	case later:
		c.leaveOut(records, date)
		return nil
	case !step.Whole() && len(c.hashes) == 0:
		return fmt.Errorf("a transaction lacks a part, which is in a gap. Name %s or an earlier time", feed.Date(date-1))
	}
	c.requests++
	for i := range records {
		if err := c.records.add(c.Base.placeAt(records[i].Hash), &records[i]); err != nil {
			return err
		}
	}
	return nil
}

func (c *cutter) leaveOut(records []change.Record, date cluster.Millis) {
	if c.undo != nil {
		c.undo.note(records, date)
	}
	for i := 0; i < len(records) && !c.past; i++ {
		for _, key := range changedKeys(&records[i]) {
			c.later[key] = true
		}
	}
}

// lacking returns the records of a step that the base lacks, and reports whether it has others.
func (c *cutter) lacking(step feed.Step) (records []change.Record, inBase bool, err error) {
	for i := 0; i < len(step) && err == nil; i++ {
		err = step[i].EachRecord(func(r *change.Record) error {
			switch {
			case r.Kind == change.Lost: // a gap stands for it
			case c.Base.Has(&step[i], r.Hash):
				inBase = true
			default:
				records = append(records, *r)
			}
			return nil
		})
	}
	return records, inBase, err
}

func (c *cutter) followsLater(records []change.Record) bool {
	return len(c.later) > 0 && slices.ContainsFunc(records, func(r change.Record) bool {
		return slices.ContainsFunc(changedKeys(&r), func(key recordKey) bool { return c.later[key] })
	})
}

// changedKeys returns the keys that a record changes.
func changedKeys(r *change.Record) []recordKey {
	keys := []recordKey{{r.Hash, r.DB, string(r.Key)}}
	if r.Kind == change.Renamed && len(r.Body) > 0 {
		keys = append(keys, recordKey{r.Hash, r.Body[0], string(r.Body[1:])})
	}
	return keys
}
