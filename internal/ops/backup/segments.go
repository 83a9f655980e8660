package backup

import (
	"context"
	"errors"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

const (
	// pollInterval is how often a reader looks for the next segment. After every pollsPerCheck it makes sure that none is missing.
	pollInterval, pollsPerCheck = 200 * time.Millisecond, 25
	// silentFor is how long no segment may come before the reader says so.
	silentFor = 30 * time.Second
)

// ReadSegments sends a feed's segments from a number on, as they are written. It returns only with an error,
// which is feed.ErrEnded once the feed's end has been received.
func ReadSegments(ctx context.Context, place Storage, first uint64, o Options, to chan<- *feed.Segment) error {
	chain := feed.At(place, first)
	for polls, since := 0, time.Now(); ; {
		var segment *feed.Segment
		err := o.retry(ctx, isPassing, func() (err error) {
			segment, err = chain.Read(ctx, cluster.AllHashes)
			if errors.Is(err, feed.ErrNotYet) && polls%pollsPerCheck == pollsPerCheck-1 {
				return feed.CheckNotMissing(ctx, place, chain.Next())
			}
			return err
		})
		if err != nil && !errors.Is(err, feed.ErrNotYet) {
			return err
		}
		var next chan<- *feed.Segment
		var again <-chan time.Time
		if segment != nil {
			next, polls, since = to, 0, time.Now()
		} else {
			again, polls = time.After(pollInterval), polls+1
		}
		if polls == int(silentFor/pollInterval) {
			o.tell("No segment has come since %s. Is `spotkv backup --follow` running?", since.UTC().Format(time.RFC3339))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case next <- segment:
		case <-again:
		}
	}
}
