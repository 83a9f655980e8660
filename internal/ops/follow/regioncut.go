package follow

import (
	"context"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// ErrWouldLose refuses a cut-over that cannot be sure to have every write of the source.
var ErrWouldLose = errors.New("the cluster may lack some of the source's writes")

// Loss is what a cut-over may lack: the writes that the source has acknowledged since a date.
type Loss struct {
	Since cluster.Millis
	// Gaps, if there are any, have kept the cluster from taking some later requests that the feed has. Held counts those, and Passed the others.
	Gaps         []feed.Gap
	Passed, Held int64
}

func (p *feedPlan) loss() *Loss {
	if p.Ended && !p.Forced {
		return nil
	}
	loss := &Loss{Since: p.Through, Gaps: p.Gaps}
	if p.Beyond != nil {
		loss.Passed, loss.Held = p.Beyond.Passed, p.Beyond.Held
	}
	return loss
}

func (p *feedPlan) taken() feed.Taken {
	taken := feed.Taken{Whole: p.Segment}
	if p.Beyond != nil {
		taken.Sifted = p.Beyond.Segment
	}
	return taken
}

// CutOver applies the feed up to its end, and opens the cluster. With acceptLoss it ends the feed itself, if the source has not.
// It takes over from any follower, and needs none. If it is cut short, a second call finishes the work. The result is nil if nothing is lost.
func (r *Region) CutOver(ctx context.Context, acceptLoss bool) (*Loss, error) {
	if err := r.identify(ctx); err != nil {
		return nil, err
	}
	for {
		pact, p, err := r.standing(ctx)
		switch {
		case err != nil:
			return nil, err
		case p != nil && p.Decided && pact.Stage != ingest.Retired:
			r.update(func(own *feedPlan, _ *RegionStatus) { *own = *p })
			if err := r.open(ctx, pact); err != nil {
				return nil, err
			}
			if err := r.takeOverEnd(ctx, true); err != nil { // which release 0.10 has not done when it decided
				return nil, err
			}
			return p.loss(), r.listUntaken(ctx, p)
		case pact.Stage != ingest.Following:
			return nil, ErrNotFollowing
		}
		last, err := lastHeader(ctx, r.From, r.options())
		switch {
		case err != nil:
			return nil, err
		case !last.End && !acceptLoss:
			return nil, fmt.Errorf("%w: the source has not ended its feed, which reaches %s", ErrWouldLose, feed.Date(last.Through))
		}
		err = r.lead(ctx, pact, func(ctx context.Context) error { return r.decide(ctx, acceptLoss) })
		if err != nil && !mayLeadAgain(err) {
			return nil, err
		}
		if errors.Is(err, ingest.ErrFollowEnded) {
			err = r.checkAbandoned(ctx)
		} else if err != nil {
			err = pause(ctx, beat) // two cut-overs at once would otherwise only ever replace each other
		}
		if err != nil {
			return nil, err
		}
	}
}

// listUntaken follows the opening. It writes the changes that gaps have kept from the cluster to the feed's remainder.
func (r *Region) listUntaken(ctx context.Context, p *feedPlan) error {
	if len(p.Gaps) == 0 {
		return nil
	}
	err := backup.Patiently(ctx, r.options(), func() error { return feed.CopyUntaken(ctx, r.From) })
	if err != nil {
		return fmt.Errorf("the cluster takes writes, but the changes that it lacks could not be listed, so run this again: %w", err)
	}
	return nil
}

// checkAbandoned fails if some shard has been opened without a decision.
func (r *Region) checkAbandoned(ctx context.Context) error {
	pacts, err := r.To.pacts(ctx)
	if err != nil {
		return err
	}
	home, p, err := r.standing(ctx)
	for _, pact := range pacts {
		if err == nil && pact.Job == home.Job && pact.Stage == ingest.Open && (p == nil || !p.Decided) {
			return ErrAbandoned
		}
	}
	return err
}

// ErrAbandoned means that some shards are open, though no cut-over has decided that.
var ErrAbandoned = errors.New("--abandon has opened some shards: run it again to open the rest")

// decide returns nil once the plan says that the cluster has all that it will get.
func (r *Region) decide(ctx context.Context, acceptLoss bool) error {
	if acceptLoss {
		if err := r.forceEnd(ctx); err != nil {
			return err
		}
	}
	if err := r.applyToEnd(ctx); err != nil {
		return err
	}
	p := r.current()
	if loss := p.loss(); loss != nil && !acceptLoss {
		return fmt.Errorf("%w: it has those up to %s, and the feed's end was not planned", ErrWouldLose, feed.Date(loss.Since))
	}
	if err := r.checkUnrecovered(ctx); err != nil {
		return err
	}
	if err := r.takeOverEnd(ctx, acceptLoss); err != nil {
		return err
	}
	r.update(func(p *feedPlan, _ *RegionStatus) { p.Decided = true })
	return r.save(ctx)
}

// takeOverEnd keeps the source from calling the cut-over off, and tells it how far the cluster has got.
// An end that has been called off counts as forced.
func (r *Region) takeOverEnd(ctx context.Context, acceptLoss bool) error {
	p := r.current()
	err := backup.Patiently(ctx, r.options(), func() error { return feed.TakeOver(ctx, r.From, p.taken()) })
	if (errors.Is(err, feed.ErrCalledOff) || errors.Is(err, feed.ErrContested)) && acceptLoss {
		r.update(func(p *feedPlan, _ *RegionStatus) { p.Forced = true })
		return nil
	}
	return err
}

// forceEnd leaves a feed alone that would give the cluster nothing.
func (r *Region) forceEnd(ctx context.Context) error {
	base, _, err := backup.NewestBase(ctx, r.From, r.options())
	if err == nil && base == nil && r.current().Segment == 0 {
		err = fmt.Errorf("%s has no whole base yet, so there is nothing to cut over to", r.From)
	}
	if err != nil {
		return err
	}
	return backup.Patiently(ctx, r.options(), func() error { return feed.ForceEnd(ctx, r.From) })
}

func (r *Region) open(ctx context.Context, pact ingest.Pact) error {
	if pact.Stage == ingest.Open {
		return nil
	}
	if err := r.To.open(ctx, pact); err != nil {
		return err
	}
	if err := r.checkUnrecovered(ctx); err != nil {
		return fmt.Errorf("the cluster is open, but may lack keys: %w", err)
	}
	return nil
}
