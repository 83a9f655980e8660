package backup

import (
	"context"
	"errors"
	"time"
)

// firstRetry is the pause after a scheduled backup fails. It doubles with each further failure, up to the interval.
// While a feed's readers wait for a base, it doubles only up to longestAwaitedRetry.
const firstRetry, longestAwaitedRetry = time.Minute, 4 * time.Minute

// ErrNotNow is the result of a Take that has left the backup to another process. It is no failure.
var ErrNotNow = errors.New("the backup is not this process's to take")

// Schedule takes backups at intervals. It goes by the backups that exist, so a restart neither skips one nor adds one.
type Schedule struct {
	Every time.Duration
	// Covered returns what CoveredUntil does, for the place of the backups.
	Covered func(context.Context) (time.Time, error)
	// Take takes one backup.
	Take func(context.Context) error
	// Wake is set for the bases of a feed. It has it ask Covered again at once, unless it is waiting after a failure.
	Wake <-chan struct{}
	// Failed is told of each failure, and of the pause before the next try.
	Failed func(err error, pause time.Duration)
}

// Run returns when the context ends.
func (s Schedule) Run(ctx context.Context) {
	var retry time.Duration
	for {
		pause, awaited, err := s.catchUp(ctx)
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, ErrNotNow):
			retry, pause = 0, min(s.Every, firstRetry)
		case err != nil:
			retry = min(max(2*retry, firstRetry), s.Every)
			if awaited {
				retry = min(retry, longestAwaitedRetry)
			}
			pause = retry
			s.Failed(err, pause)
		default:
			retry = 0
		}
		wake := s.Wake
		if retry > 0 {
			wake = nil
		}
		select {
		case <-ctx.Done():
			return
		case <-wake:
		case <-time.After(pause):
		}
	}
}

// catchUp takes a backup if one is due, and returns the time until the next is. It also reports whether a feed lacks a base.
func (s Schedule) catchUp(ctx context.Context) (pause time.Duration, awaited bool, err error) {
	covered, err := s.Covered(ctx)
	if err != nil {
		return 0, false, err
	}
	// A backup from the future has a wrong date, and must not put off the next.
	age := time.Since(covered)
	if age >= 0 && age < s.Every {
		return s.Every - age, false, nil
	}
	began := time.Now()
	failure := s.Take(ctx)
	covered, err = s.Covered(ctx)
	return s.Every - time.Since(began), s.Wake != nil && covered.IsZero(), errors.Join(failure, err)
}

// CoveredUntil returns the time before which every acknowledged write is in a series' newest whole backup.
// That is the zero time if the place has none.
func CoveredUntil(ctx context.Context, place Storage, o Options) (time.Time, error) {
	s, err := o.openSeries(ctx, place)
	if errors.Is(err, errNoSeries) {
		return time.Time{}, nil
	}
	if err != nil {
		return time.Time{}, err
	}
	_, whole, err := s.survey(ctx, 1)
	if err != nil || len(whole) == 0 {
		return time.Time{}, err
	}
	m, err := s.soundManifest(ctx, s.folder(whole[0]))
	if m == nil { // a damaged backup covers nothing, and the next one must still be taken
		return time.Time{}, err
	}
	return m.Started, nil
}
