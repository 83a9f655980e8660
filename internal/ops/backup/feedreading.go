package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// This file is the one reader of a feed, for `changes`, restores, second regions and exports. It makes sure that the segments
// continue what its caller has had, leaves out the changes that the caller's base has, and spells all dates by the same leads.
// What to do at a gap is left to the caller.

const (
	// pollInterval is how often a reader looks for the next segment. After every pollsPerCheck it makes sure that one can come.
	pollInterval, pollsPerCheck = 200 * time.Millisecond, 25
	// silentFor is how long no segment may come before the reader says so.
	silentFor = 30 * time.Second
)

// ErrBaseGone means that the base with which a reading began has been pruned, while segments may still repeat its changes.
var ErrBaseGone = errors.New("has been pruned")

// Bookmark is a position in one history of a feed. Checkpoints, followers' plans and exports store it.
type Bookmark struct {
	// Segment is the next to be read.
	Segment uint64 `json:"segment" cbor:"Segment"`
	// Digest is that of the segment before it. Release 0.10 has stored none.
	Digest string `json:"digest,omitempty" cbor:"Digest,omitempty"`
	// Begun is the next segment's own digest, if some of its changes may have been taken already.
	Begun string `json:"begun,omitempty" cbor:"Begun,omitempty"`
	// Base is the folder of the base that the reading began with, for as long as a segment may have changes that it has too.
	Base string `json:"base,omitempty" cbor:"Base"`
	// Through is the date before which every acknowledged write has been read.
	Through cluster.Millis `json:"through_ms,omitempty" cbor:"Through"`
	// Leads are those by which the reading spells dates. If they are nil, it takes the first that it meets.
	Leads *clock.Leads `json:"leads,omitempty" cbor:"Leads,omitempty"`
}

// Check fails with feed.ErrForked if a place has not the history that the bookmark is in, and with feed.ErrPruned if it begins later.
func (b *Bookmark) Check(ctx context.Context, place Storage, o Options) error {
	_, err := b.chain(ctx, place, &o)
	return err
}

func (b *Bookmark) chain(ctx context.Context, place Storage, o *Options) (*feed.Chain, error) {
	chain := feed.After(place, b.Segment-1, b.Digest)
	return chain, o.retry(ctx, isPassing, func() error {
		err := chain.Check(ctx)
		if err == nil && b.Begun != "" {
			err = feed.After(place, b.Segment, b.Begun).Check(ctx)
		}
		return err
	})
}

// FeedReading says what to read of a feed.
type FeedReading struct {
	Place Storage
	From  Bookmark
	// Base is the manifest of From.Base. If it is nil, it is read from the place.
	Base *Manifest
	// Written is a segment that the place is known to have. None up to there is waited for.
	Written uint64
	// Present has the segments after Written keep their own leads, so that dates are always by the latest that are known.
	Present bool
	Options Options
}

// Stretch is a segment as a reading gives it.
type Stretch struct {
	feed.Segment
	// After is the position that follows it.
	After Bookmark
	// base is nil once no change can be in the base.
	base *Manifest
}

// InBase reports whether the reading's base has what a change did to the keys of a hash.
func (s *Stretch) InBase(c *change.Change, hash uint64) bool {
	return s.base != nil && s.base.Has(c, hash)
}

// EachRecord visits the records of a step that the reading's base lacks.
func (s *Stretch) EachRecord(step feed.Step, visit func(*change.Record) error) (err error) {
	for i := 0; i < len(step) && err == nil; i++ {
		err = step[i].EachRecord(func(r *change.Record) error {
			if s.InBase(&step[i], r.Hash) {
				return nil
			}
			return visit(r)
		})
	}
	return err
}

// Start sends the segments as they are written, and fetches the next while the last is used. It goes on until the context ends.
// Once it has closed its channel, failure says why. After the feed's end that is feed.ErrEnded.
func (r FeedReading) Start(ctx context.Context) (_ <-chan *Stretch, failure func() error) {
	stretches := make(chan *Stretch)
	var err error
	go func() {
		defer close(stretches)
		err = r.run(ctx, stretches)
	}()
	return stretches, func() error { return err }
}

func (r *FeedReading) run(ctx context.Context, to chan<- *Stretch) error {
	chain, err := r.From.chain(ctx, r.Place, &r.Options)
	if err == nil {
		err = r.findBase(ctx)
	}
	for err == nil {
		var segment *feed.Segment
		segment, err = r.await(ctx, chain)
		if err != nil {
			return err
		}
		stretch, err := r.pass(segment, chain.Digest())
		if err != nil {
			return fmt.Errorf("segment %d: %w", segment.Number, err)
		}
		select {
		case to <- stretch:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func (r *FeedReading) findBase(ctx context.Context) (err error) {
	if r.From.Base == "" || r.Base != nil {
		return nil
	}
	r.Base, err = ReadManifest(ctx, r.Place.Folder(r.From.Base), r.Options)
	if errors.Is(err, ErrNoBackup) || (err == nil && r.Base.Segment >= r.From.Segment) { // a later one may have the same folder
		return fmt.Errorf("the base %s %w", r.From.Base, ErrBaseGone)
	}
	return err
}

// await returns the next segment once it is there.
func (r *FeedReading) await(ctx context.Context, chain *feed.Chain) (*feed.Segment, error) {
	for polls := 1; ; polls++ {
		var segment *feed.Segment
		err := r.Options.retry(ctx, isPassing, func() (err error) {
			segment, err = chain.Read(ctx, cluster.AllHashes)
			if errors.Is(err, feed.ErrNotYet) && (polls%pollsPerCheck == 0 || chain.Next() <= r.Written) {
				return cmp.Or(r.checkCanCome(ctx, chain), err)
			}
			return err
		})
		if !errors.Is(err, feed.ErrNotYet) {
			return segment, err
		}
		if polls == int(silentFor/pollInterval) {
			r.Options.tell("No segment has come for %v. Is `spotkv backup --follow` running?", silentFor)
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// checkCanCome fails if the next segment, which is not there, never will be.
func (r *FeedReading) checkCanCome(ctx context.Context, chain *feed.Chain) error {
	if err := chain.Check(ctx); err != nil {
		return err
	}
	if chain.Next() <= r.Written {
		return fmt.Errorf("%w: %s is missing", ErrDamaged, feed.Name(chain.Next()))
	}
	return feed.CheckLast(ctx, r.Place, chain.Next()-1)
}

// pass moves the reading past a segment.
func (r *FeedReading) pass(segment *feed.Segment, digest string) (*Stretch, error) {
	at := &r.From
	if segment.Leads != nil && (at.Leads == nil || (r.Present && segment.Number > r.Written)) {
		at.Leads = segment.Leads
	}
	stretch := &Stretch{Segment: feed.Segment{Header: *segment.By(at.Leads), Steps: segment.Steps}, base: r.Base}
	for _, step := range segment.Steps {
		for i := range step {
			if r.isPastBaseAndGap(&segment.Header, &step[i]) {
				step[i].Index = math.MaxUint64
			}
			if err := redate(&step[i], at.Leads); err != nil {
				return nil, err
			}
		}
	}
	at.Segment, at.Digest, at.Begun = segment.Number+1, digest, ""
	at.Through = min(max(at.Through, stretch.Through), max(stretch.Through, stretch.Latest))
	if r.Base != nil && !r.Base.mayOverlapAfter(&segment.Header) {
		r.Base, at.Base = nil, ""
	}
	stretch.After = *at
	return stretch, nil
}

// isPastBaseAndGap reports whether a change follows a gap since the base, and was made after that base was finished.
// Its shard may have gone back, so that neither its index nor its number says that the base lacks it.
func (r *FeedReading) isPastBaseAndGap(h *feed.Header, c *change.Change) bool {
	if r.Base == nil || r.Base.Tie == nil || h.GapIn <= r.Base.Segment {
		return false
	}
	date := h.Leads.Spell(c.Shard, clock.Reading{Date: c.Date, Lead: c.Lead, HasLead: c.HasLead})
	return date > r.Base.finishedBy(h.Leads).Add(time.Second)
}

// redate spells a change's own date and its expiries by some leads.
func redate(c *change.Change, leads *clock.Leads) (err error) {
	c.Date = leads.Spell(c.Shard, clock.Reading{Date: c.Date, Lead: c.Lead, HasLead: c.HasLead})
	lead, known := leads.Of(c.Shard)
	if known && c.HasLead && lead != c.Lead {
		c.Records, err = command.RedatedRecords(c, lead-c.Lead)
	}
	return err
}

// LastSegment returns the header of a feed's latest segment.
func LastSegment(ctx context.Context, place Storage, o Options) (last *feed.Header, err error) {
	err = o.retry(ctx, isPassing, func() (err error) {
		last, err = feed.Last(ctx, place)
		return err
	})
	return last, err
}

// Now finds where a feed has every write that was acknowledged before a command began. It needs no clock but the feed's:
// the segment after the next is cut later than that, so its Latest is a date that had not come when the command began.
type Now struct {
	// cutLater is that segment's number. header is the first from there on whose shipper knew the time.
	cutLater uint64
	header   *feed.Header
}

// NowAfter takes the segment that was the last when the command began, or later.
func NowAfter(last *feed.Header) *Now { return &Now{cutLater: last.Number + 2} }

// ReachedBy is given each later segment in turn, and reports whether the feed up to there has all those writes.
func (n *Now) ReachedBy(h *feed.Header) bool {
	if n.header == nil && h.Number >= n.cutLater && !h.Untimed {
		n.header = new(*h)
	}
	return n.header != nil && h.Passes(n.header.Cut())
}
