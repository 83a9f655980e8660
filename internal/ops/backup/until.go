package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// To restore to a time, a base and the feed's changes up to then are first made into one more backup, in a temporary place.
// That is then restored as any other is, with all the same rules. journal/restore-until.md has the reasons.

// Moment is a time that a place can give, with the base to begin from.
type Moment struct {
	// Time is by the cluster's clock as of the feed's last segment, and so are the dates of all that the moment has.
	Time time.Time
	Base *Manifest
	// Folder is the base's, within the place.
	Folder Storage
	place  Storage
	// last is the feed's last segment when the moment was found. whole means that it is as far as the feed is complete.
	last  *feed.Header
	whole bool
	// partial means that it goes further, with every change that no gap has touched. It is then no moment.
	partial bool
}

var errNoBaseYet = errors.New("the feed has no whole base yet. `spotkv backup --follow` takes one as soon as it has begun")

// FindMoment checks that a place's feed reaches a time, and finds the last base that was finished by then.
func FindMoment(ctx context.Context, place Storage, at time.Time, o Options) (*Moment, error) {
	m := &Moment{Time: at.Truncate(time.Millisecond), place: place}
	age := time.Since(at) // which decides only whether to wait
	last, _, err := o.awaitFeed(ctx, place, func(h *feed.Header) bool { return h.Through >= m.date() || age < -longestLag || age > longestLag })
	if err != nil {
		return nil, fmt.Errorf("%s: %w", place, err)
	}
	if m.date() > last.Through {
		return nil, fmt.Errorf("the feed reaches only %s. Name that time or an earlier one, or pass --until latest", feed.Date(last.Through))
	}
	m.last = last
	if _, fall := last.Leads.StepsTo(last.Leads.Lenient()); fall.Sub(0) >= time.Second {
		o.tell("The cluster's clocks were lately set back by %v. Earlier times count by its clock as it is since, as `spotkv changes` shows them.", fall.Sub(0))
	}
	var earliest cluster.Millis
	m.Base, m.Folder, err = o.newestBase(ctx, place, func(base *Manifest) bool {
		earliest = base.finishedBy(last.Leads)
		return earliest <= m.date()
	})
	switch {
	case err != nil || m.Base != nil:
		return m, err
	case earliest == 0:
		return nil, errNoBaseYet
	}
	return nil, fmt.Errorf("no base is as old as that: the earliest time that can be restored is %s", feed.Date(earliest))
}

// LatestMoment returns the last one up to which a place's feed is complete. If its only good base is later than that, it has that base.
func LatestMoment(ctx context.Context, place Storage, o Options) (*Moment, error) {
	base, folder, err := o.newestBase(ctx, place, func(*Manifest) bool { return true })
	if err != nil {
		return nil, err
	}
	last, err := LastSegment(ctx, place, o)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", place, err)
	case base == nil:
		return nil, errNoBaseYet
	case base.Segment > last.Number:
		return nil, fmt.Errorf("%w: %s is missing, and later ones are there", ErrDamaged, feed.Name(last.Number+1))
	}
	if base.finishedBy(last.Leads) > last.Through { // it may have a later write without an earlier one
		older, itsFolder, err := o.newestBase(ctx, place, func(m *Manifest) bool { return m.finishedBy(last.Leads) <= last.Through })
		if err == nil && older != nil && older.Segment >= last.GapIn {
			base, folder = older, itsFolder
		}
	}
	through := max(last.Through, base.Bookmark(folder, last.Leads).Through)
	return &Moment{Time: time.UnixMilli(int64(through)), Base: base, Folder: folder, place: place, last: last, whole: true}, nil
}

// AllShipped returns what stands in for a moment where the feed is complete only up to an earlier one, as when a shard was down.
// It has the newest base, and each later request that a feed.Sieve passes. So each transaction is whole, and each key has a prefix of its changes.
func AllShipped(ctx context.Context, place Storage, o Options) (*Moment, error) {
	m, err := LatestMoment(ctx, place, o)
	if err != nil {
		return nil, err
	}
	m.partial = true
	return m, nil
}

// LeavesOut returns how much later than the moment the feed was last added to.
func (m *Moment) LeavesOut() time.Duration { return m.last.Cut().Earliest().Sub(m.date()) }

// AwaitNow returns once a place's feed has every write that was acknowledged before the call. The result is a moment after the call began.
func AwaitNow(ctx context.Context, place Storage, o Options) (clock.Time, error) {
	var now *Now
	last, reached, err := o.awaitFeed(ctx, place, func(h *feed.Header) bool {
		if now == nil {
			now = NowAfter(h)
		}
		// A moment goes by dates, and one of those writes may have that of another leader, whose clock is a little ahead.
		return now.ReachedBy(h) && h.Passes(now.header.Cut().Add(cluster.Millis(0).Add(wire.DatingSlack)))
	})
	switch {
	case err != nil:
		return clock.Time{}, fmt.Errorf("%s: %w", place, err)
	case !reached:
		return clock.Time{}, errors.New(whyBehind(last))
	}
	return now.header.Cut(), nil
}

func whyBehind(last *feed.Header) string {
	if last.End {
		return fmt.Sprintf("the feed has ended with a cut-over at %s, and does not show what has been written since", feed.Date(last.Through))
	}
	return fmt.Sprintf("the feed reaches only %s. Is `spotkv backup --follow` running?", feed.Date(last.Through))
}

// longestLag is how long after a time a feed may still be on its way there.
const longestLag = 20 * time.Second

// awaitFeed gives a feed's last segment and each later one to isEnough, until that agrees, the feed ends, or longestLag has passed.
func (o *Options) awaitFeed(ctx context.Context, place Storage, isEnough func(*feed.Header) bool) (last *feed.Header, enough bool, err error) {
	last, err = LastSegment(ctx, place, *o)
	if err != nil {
		return nil, false, err
	}
	chain, began := feed.At(place, last.Number+1), time.Now()
	for enough = isEnough(last); !enough && !last.End && time.Since(began) < longestLag; {
		var next *feed.Header
		err := o.retry(ctx, isPassing, func() (err error) {
			next, err = chain.ReadHeader(ctx)
			return err
		})
		if errors.Is(err, feed.ErrNotYet) {
			err = sleep(ctx, pollInterval)
		} else if err == nil {
			last, enough = next, isEnough(next)
		}
		if err != nil {
			return nil, false, err
		}
	}
	return last, enough, nil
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
	purpose := "until"
	if m.whole { // a later segment may have more of the same moment
		purpose = fmt.Sprint("latest-", requests)
	}
	if m.partial {
		purpose = fmt.Sprint("partial-", requests)
	}
	made, err := m.write(ctx, to, purpose, &o, func(ctx context.Context, shard cluster.ShardID, emit func(*command.Entry) error) error {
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

// clocksAgree is how far apart the dates of cells with right clocks may be.
const clocksAgree = 100 * time.Millisecond

// hasDateOf reports whether a change was made by the moment. The latest one goes by a cell's own clock if that is ahead of the others.
func (m *Moment) hasDateOf(c change.Change) bool {
	if c.Date <= m.date() {
		return true
	}
	if !m.whole || len(m.last.Cells) == 0 {
		return false
	}
	own := m.last.Cells[m.Base.Cluster.FoundedIn(c.Shard)]
	return own.Latest.Sub(m.last.Cut().Earliest()) > clocksAgree && c.Date <= own.Through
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
	replay.Seen = m.date() + m.last.Leads.StepTo(m.last.Leads.Lenient(), shard)
	add := func(e command.Entry) error { return errors.Join(ctx.Err(), replay.Add(&e)) }
	err := o.read(ctx, m.Folder, m.Base.part(shard), m.Base.Redating(m.last.Leads.Lenient(), add))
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
	// followed and own are the dates of the latest steps that it has taken from a follower, and from the cluster while that was open.
	followed, own cluster.Millis
	// sieve takes the place of the dates for a partial moment.
	sieve feed.Sieve
}

type recordKey struct {
	hash uint64
	db   uint8
	name string
}

func (c *cutter) readFeed(ctx context.Context, o *Options) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	written := c.last.Number
	if c.undo != nil {
		written = max(written, c.undo.last)
	}
	at := c.Base.Bookmark(c.Folder, c.last.Leads.Lenient())
	stretches, failure := FeedReading{Place: c.place, From: at, Base: c.Base, Written: written, Options: *o}.Start(ctx)
	c.past = at.Segment > c.last.Number
	for next := at.Segment; next <= written && (!c.past || c.undo != nil); next++ {
		stretch, more := <-stretches
		if !more {
			return failure()
		}
		take := c.takeSegment
		if c.partial {
			take = c.takeUntouched
		}
		if err := take(stretch); err != nil {
			return err
		}
		c.past = c.past || next == c.last.Number || (!c.whole && stretch.Through > c.date())
	}
	if c.followed > c.own {
		return fmt.Errorf("%w\nThat was so until %s or later. Restore from that store's feed, or name a time after this cluster's first own write", errFollowing, feed.Date(c.followed))
	}
	return c.records.flush()
}

func (c *cutter) takeSegment(stretch *Stretch) error {
	for _, gap := range stretch.Gaps {
		if !c.hashes.overlap(gap.Hashes) {
			continue
		}
		if gap.Since < c.date() {
			return fmt.Errorf("%v.\nName %s or an earlier time, or one after the next base. Or pass --until latest --partial", gap, feed.Date(gap.Since))
		}
	}
	if c.undo != nil {
		if err := c.undo.checkGaps(stretch.Gaps); err != nil {
			return err
		}
	}
	for _, step := range stretch.Steps {
		if err := c.takeStep(stretch, step); err != nil {
			return fmt.Errorf("segment %d: %w", stretch.Number, err)
		}
	}
	return nil
}

// takeUntouched takes a segment's steps whatever their dates, but for those that a gap has touched.
func (c *cutter) takeUntouched(stretch *Stretch) error {
	rest := feed.Segment{Header: stretch.Header}
	for _, step := range stretch.Steps {
		records, inBase, err := lacking(stretch, step)
		if err != nil {
			return err
		}
		if len(records) > 0 || !inBase {
			rest.Steps = append(rest.Steps, step)
		}
	}
	passed, _, err := c.sieve.Sift(&rest)
	for i := 0; i < len(passed) && err == nil; i++ {
		var records []change.Record
		records, _, err = lacking(stretch, passed[i])
		if err == nil && len(records) > 0 {
			err = c.keep(passed[i], records)
		}
	}
	return err
}

func (c *cutter) takeStep(stretch *Stretch, step feed.Step) error {
	records, inBase, err := lacking(stretch, step)
	if err != nil || len(records) == 0 {
		return err
	}
	later := c.past || ((!c.whole || !inBase) && (!slices.ContainsFunc(step, c.hasDateOf) || c.followsLater(records)))
	switch {
	case later && inBase:
		return errors.New("the base has part of a transaction that is dated after that time, as the clocks differed. Name a later time")
	case later:
		c.leaveOut(step, records)
		return nil
	case !step.Whole() && len(c.hashes) == 0:
		return fmt.Errorf("a transaction lacks a part, which is in a gap. Name %s or an earlier time", feed.Date(step.Date()-1))
	}
	return c.keep(step, records)
}

// keep adds the records of a step that the base lacks.
func (c *cutter) keep(step feed.Step, records []change.Record) error {
	c.requests++
	if step[0].Followed {
		c.followed = max(c.followed, step.Date())
	} else if slices.ContainsFunc(records, isOfKey) {
		c.own = max(c.own, step.Date())
	}
	for i := range records {
		if records[i].Kind == change.Lost || !c.hashes.overlap(cluster.Point(records[i].Hash)) { // other hashes may have gaps
			continue
		}
		if err := c.records.add(c.Base.placeAt(records[i].Hash), &records[i]); err != nil {
			return err
		}
	}
	return nil
}

// isOfKey reports whether a record is of no token or script. Only a follower changes keys in a shard that is shut.
func isOfKey(r change.Record) bool { return (&command.Entry{Kind: command.EntryKind(r.Type)}).IsKey() }

func (c *cutter) leaveOut(step feed.Step, records []change.Record) {
	if c.undo != nil && c.undo.precedes(step) {
		c.undo.note(records, step.Date())
	}
	for i := 0; i < len(records) && !c.past; i++ {
		for _, key := range changedKeys(&records[i]) {
			c.later[key] = true
		}
	}
}

// lacking returns the records of a step that the base lacks, and reports whether it has others.
func lacking(stretch *Stretch, step feed.Step) (records []change.Record, inBase bool, err error) {
	for i := 0; i < len(step) && err == nil; i++ {
		err = step[i].EachRecord(func(r *change.Record) error {
			switch {
			case r.Kind == change.Lost && string(r.Body) != change.WhyValuesLost: // a gap stands for it
			case stretch.InBase(&step[i], r.Hash):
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
