package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/base/change"
)

// After a planned end either the follower takes over, or the cut-over is called off and the feed's own cluster takes writes again.
// Each first creates the end's verdict. That is one file, so only one of them succeeds.

// The two verdicts. The first is followed by the number of the first segment that the follower lacks, or of the end.
const takenOver, calledOff = "taken over before segment ", "called off"

func verdictName(end uint64) string { return fmt.Sprintf("feed/verdict-%016d", end) }

// The failures of the side that comes second.
var (
	ErrTakenOver = errors.New("another store has taken over this cluster's writes")
	ErrCalledOff = errors.New("the cut-over has been called off, so the source takes writes that its feed lacks")
)

// Ending names the segment with which a feed has ended, or is about to end.
type Ending struct {
	Feed change.FeedID
	// Place is the name by which the shipper knows the feed's place.
	Place   string
	Segment uint64
	// Forced is as in that segment's Header.
	Forced bool
}

// TakeOver makes sure that a feed's end is never called off. It is safe to repeat.
// Lacking is the first segment that the follower has not applied, or zero if it has them all.
func TakeOver(ctx context.Context, place Place, lacking uint64) error {
	last, err := Last(ctx, place)
	if err != nil {
		return err
	}
	if !last.End {
		return errors.New("the feed has not ended")
	}
	verdict, err := settle(ctx, place, last.Number, fmt.Sprint(takenOver, min(cmp.Or(lacking, last.Number), last.Number)))
	if err == nil && verdict == calledOff {
		return ErrCalledOff
	}
	return err
}

// Lacking returns the first segment that the follower which has forced an end has not applied, or else the end's own number.
// It fails with ErrNotYet while that is not known.
func Lacking(ctx context.Context, place Place, end *Header) (uint64, error) {
	verdict, err := readSmall(ctx, place, verdictName(end.Number))
	absent := errors.Is(err, fs.ErrNotExist)
	switch {
	case verdict == calledOff || (absent && end.GapIn <= 1): // only a gap stops a follower before the end
		return end.Number, nil
	case absent:
		return 0, ErrNotYet
	case err != nil:
		return 0, err
	}
	return strconv.ParseUint(strings.TrimPrefix(verdict, takenOver), 10, 64)
}

// CallOff makes sure that no follower takes an end for the last of its cluster's writes. It is safe to repeat.
func CallOff(ctx context.Context, place Place, end *Ending) error {
	if end.Forced {
		return ErrTakenOver
	}
	_, id, err := Identify(ctx, place)
	if err != nil {
		return err
	}
	if id != end.Feed {
		return errors.New("the place has another feed than the one that the cut-over has ended")
	}
	last, err := Last(ctx, place)
	if err != nil {
		return err
	}
	if last.Forced {
		return ErrTakenOver
	}
	verdict, err := settle(ctx, place, end.Segment, calledOff)
	if err == nil && verdict != calledOff {
		return ErrTakenOver
	}
	return err
}

// HasVerdict reports whether a segment was once to be an end, and so cannot be that of a later cut-over.
func HasVerdict(ctx context.Context, place Place, segment uint64) (bool, error) {
	_, err := readSmall(ctx, place, verdictName(segment))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// settle creates a verdict unless there is one, and returns the one that stands.
func settle(ctx context.Context, place Place, end uint64, verdict string) (string, error) {
	name := verdictName(end)
	found, err := readSmall(ctx, place, name) // first, since a follower's server may ignore conditional writes
	if errors.Is(err, fs.ErrNotExist) {
		err = place.Create(ctx, name, strings.NewReader(verdict+"\n"))
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return "", fmt.Errorf("write %s: %w", name, err)
		}
		found, err = readSmall(ctx, place, name)
	}
	if err == nil && found != calledOff && !strings.HasPrefix(found, takenOver) {
		err = fmt.Errorf("%s is damaged: it has %.80q", name, found)
	}
	return found, err
}
