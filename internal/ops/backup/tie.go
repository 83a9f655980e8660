package backup

import (
	"context"
	"errors"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Tie joins a base to one history of one feed, and to the cluster's clock. Its manifest's own times are by the clock of the program that wrote it.
type Tie struct {
	// Digest and Rank are those of the manifest's Segment.
	Digest string `json:"digest"`
	Rank   uint64 `json:"rank"`
	// The base has every write that was acknowledged before Started, and none that was made after Finished.
	Started  cluster.Millis `json:"started_ms"`
	Finished cluster.Millis `json:"finished_ms"`
	// Leads are those by which the base has Started, and every date in its files. LastLeads are those of Finished.
	Leads     *clock.Leads `json:"leads,omitempty"`
	LastLeads *clock.Leads `json:"last_leads,omitempty"`
}

// tying is what a base knows of its Tie while it is written.
type tying struct {
	cluster Cluster
	segment uint64
	tie     Tie
}

func (t *tying) leads() *clock.Leads {
	if t == nil {
		return nil
	}
	return t.tie.Leads
}

// ReadClock returns a moment during the call, by a cluster's clock.
func ReadClock(ctx context.Context, c clock.Cluster, o Options) (now clock.Time, err error) {
	err = o.retry(ctx, func(error) bool { return true }, func() (err error) {
		now, err = clock.Read(ctx, c)
		return err
	})
	return now, err
}

// beginTie comes before a base's cut. A base that begins now has all the changes up to the feed's last segment.
func (o *Options) beginTie(ctx context.Context, c Cluster, place Storage) error {
	if !o.AsBase {
		return nil
	}
	last, err := LastSegment(ctx, place, *o)
	if err != nil {
		return err
	}
	if last.End {
		return ErrNotNow
	}
	chain := feed.At(place, last.Number+1)
	if err := o.retry(ctx, isPassing, func() error { return chain.Check(ctx) }); err != nil {
		return err
	}
	now, err := ReadClock(ctx, c, *o)
	if err != nil {
		return err
	}
	o.tying = &tying{cluster: c, segment: last.Number, tie: Tie{Digest: chain.Digest(), Rank: last.Rank(), Started: now.Earliest(), Leads: now.Leads()}}
	return nil
}

// finishTie follows the last copy of a whole backup.
func (o *Options) finishTie(ctx context.Context, m *Manifest) error {
	if o.tying == nil {
		return nil
	}
	now, err := ReadClock(ctx, o.tying.cluster, *o)
	if err != nil {
		return err
	}
	m.Segment, m.Tie = o.tying.segment, new(o.tying.tie)
	m.Tie.Finished, m.Tie.LastLeads = now.Latest(), now.Leads()
	return nil
}

// Tied returns a base's Tie, or as much of one as release 0.10 has written.
func (m *Manifest) Tied() Tie {
	if m.Tie != nil {
		return *m.Tie
	}
	return Tie{Rank: m.Segment, Started: cluster.Millis(m.Started.UnixMilli()), Finished: cluster.Millis(m.Finished.UnixMilli() + 1)}
}

func (m *Manifest) finishedBy(leads *clock.Leads) cluster.Millis {
	_, finished := m.Tied().LastLeads.Respell(m.Tied().Finished, leads)
	return finished
}

// isBaseIn reports whether a manifest, which may be nil, is that of a base of the feed which a place now has.
func (o *Options) isBaseIn(ctx context.Context, place Storage, m *Manifest) (isBase bool, err error) {
	if m == nil || m.Segment == 0 {
		return false, nil
	}
	err = o.retry(ctx, isPassing, func() error {
		if err := feed.After(place, m.Segment, m.Tied().Digest).Check(ctx); err != nil || m.Tie != nil {
			isBase = err == nil
			return err
		}
		// Release 0.10 names no digest. But it has dated its segments and its bases by one clock, and a feed begins before its bases.
		first, err := feed.First(ctx, place)
		if err != nil {
			return err
		}
		h, err := feed.At(place, first).ReadHeader(ctx)
		isBase = err == nil && h.Serial == 0 && h.Through <= m.Tied().Finished.Add(time.Minute)
		return err
	})
	if errors.Is(err, feed.ErrForked) || errors.Is(err, feed.ErrPruned) || errors.Is(err, feed.ErrNotYet) {
		return false, nil
	}
	return isBase, err
}

// Bookmark returns the position after a base, which is in some folder, for a reading that spells its dates by some leads.
func (m *Manifest) Bookmark(folder Storage, leads *clock.Leads) Bookmark {
	tie := m.Tied()
	started, _ := tie.Leads.Respell(tie.Started, leads)
	return Bookmark{Segment: m.Segment + 1, Digest: tie.Digest, Base: FolderName(folder), Through: started, Leads: leads}
}

// Redating returns a visit of a base's entries that first spells their dates by some leads.
func (m *Manifest) Redating(leads *clock.Leads, visit func(command.Entry) error) func(command.Entry) error {
	own := m.Tied().Leads
	if least, most := own.StepsTo(leads); least == 0 && most == 0 {
		return visit
	}
	return func(e command.Entry) error {
		e.Redate(own.StepTo(leads, m.Cluster.RootAt(e.Hash())))
		return visit(e)
	}
}

// mayOverlapAfter reports whether a base may have changes that come after some segment. Each of those, and some part of each of its
// transactions, is dated before it was finished, and so holds up the feed's Through until it is in a segment. The rest is slack for the clocks.
func (m *Manifest) mayOverlapAfter(h *feed.Header) bool {
	slack := time.Minute
	if m.Tied().Leads == nil || h.Leads == nil {
		slack = time.Hour
	}
	return h.Through <= m.finishedBy(h.Leads).Add(slack)
}
