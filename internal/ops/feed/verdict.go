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

// The two verdicts. The first has the numbers of a Taken.
const takenOver, calledOff = "taken over before segment %d, and sifted before segment %d", "called off"

func verdictName(end uint64) string { return fmt.Sprintf("feed/verdict-%016d", end) }

// claimName is the file by which one side announces that it is about to create a verdict.
func claimName(end uint64, callsOff bool) string {
	if callsOff {
		return verdictName(end) + "-source"
	}
	return verdictName(end) + "-follower"
}

const (
	// followedName has the number of the segment that was the last when a follower showed that it reads this very place.
	followedName = "feed/followed"
	// followedFor is for how many segments that holds. A follower renews it about every 30.
	followedFor = 300
)

// The failures of the side that comes second.
var (
	ErrTakenOver = errors.New("another store has taken over this cluster's writes")
	ErrCalledOff = errors.New("the cut-over has been called off, so the source takes writes that its feed lacks")
)

// ErrContested may be the failure of both sides.
var ErrContested = errors.New("the cut-over was finished and called off at the same moment, and a store that ignores conditional writes cannot tell which came first")

// ErrUnheard refuses to call a cut-over off by a verdict that its follower may never read.
var ErrUnheard = errors.New("no follower has lately shown that it reads this very place. " +
	"One that reads a copy of it, or runs release 0.10, may have taken over, or may yet")

// Ending names the segment with which a feed has ended, or is about to end.
type Ending struct {
	Feed change.FeedID
	// Place is the name by which the shipper knows the feed's place.
	Place   string
	Segment uint64
	// Forced is as in that segment's Header.
	Forced bool
}

// Taken is how much of a feed a follower has.
type Taken struct {
	// Whole is the first segment that it has not applied whole. From there until before Sifted, it has what a Sieve passes.
	Whole, Sifted uint64
}

// NoteFollowed shows the feed's cluster that a follower reads this place, and will ask for a verdict here.
func NoteFollowed(ctx context.Context, store Store) error {
	last, err := Last(ctx, store)
	if errors.Is(err, ErrNone) {
		last, err = new(Header), nil
	}
	if err != nil {
		return err
	}
	return store.Put(ctx, followedName, strings.NewReader(fmt.Sprintln(last.Number)))
}

// checkFollowed fails with ErrUnheard unless a follower has shown that shortly before an end.
func checkFollowed(ctx context.Context, place Place, end uint64) error {
	text, err := readSmall(ctx, place, followedName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	seen, err := strconv.ParseUint(text, 10, 64)
	if err != nil || seen+followedFor < end {
		return ErrUnheard
	}
	return nil
}

// TakeOver makes sure that a feed's end is never called off. It is safe to repeat. Taken is zero if the follower has every segment.
func TakeOver(ctx context.Context, store Store, taken Taken) error {
	last, err := Last(ctx, store)
	if err != nil {
		return err
	}
	if !last.End {
		return errors.New("the feed has not ended")
	}
	whole := min(cmp.Or(taken.Whole, last.Number), last.Number)
	sifted := min(max(taken.Sifted, whole), last.Number)
	won, err := settle(ctx, store, last.Number, fmt.Sprintf(takenOver, whole, sifted))
	if err == nil && !won {
		return ErrCalledOff
	}
	return err
}

// TakenBefore returns what the follower which has forced an end has of the feed. It fails with ErrNotYet while that is not known.
func TakenBefore(ctx context.Context, place Place, end *Header) (Taken, error) {
	verdict, err := readSmall(ctx, place, verdictName(end.Number))
	absent := errors.Is(err, fs.ErrNotExist)
	switch {
	case verdict == calledOff || (absent && end.GapIn <= 1): // only a gap stops a follower before the end
		return Taken{Whole: end.Number, Sifted: end.Number}, nil
	case absent:
		return Taken{}, ErrNotYet
	case err != nil:
		return Taken{}, err
	}
	return parseTaken(verdict)
}

func parseTaken(verdict string) (taken Taken, err error) {
	_, err = fmt.Sscanf(verdict, takenOver, &taken.Whole, &taken.Sifted)
	if err != nil {
		return Taken{}, fmt.Errorf("the verdict of the feed's end is damaged: it has %.80q", verdict)
	}
	return taken, nil
}

// CallOff makes sure that no follower takes an end for the last of its cluster's writes. It is safe to repeat.
// Where that rests on a follower that may not see the verdict, it fails with ErrUnheard, unless the operator vouches for it.
func CallOff(ctx context.Context, store Store, end *Ending, vouched bool) error {
	if end.Forced {
		return ErrTakenOver
	}
	_, id, err := Identify(ctx, store)
	if err != nil {
		return err
	}
	if id != end.Feed {
		return errors.New("the place has another feed than the one that the cut-over has ended")
	}
	last, err := Last(ctx, store)
	if err != nil {
		return err
	}
	if last.Forced {
		return ErrTakenOver
	}
	settled, err := HasVerdict(ctx, store, end.Segment)
	if err == nil && !settled && !vouched {
		err = checkFollowed(ctx, store, end.Segment)
	}
	if err != nil {
		return err
	}
	won, err := settle(ctx, store, end.Segment, calledOff)
	if err == nil && !won {
		return ErrTakenOver
	}
	return err
}

// HasVerdict reports whether a segment was once to be an end, and so cannot be that of a later cut-over.
func HasVerdict(ctx context.Context, place Place, segment uint64) (bool, error) {
	return hasFile(ctx, place, verdictName(segment))
}

// IsCalledOff reports whether an end has that verdict.
func IsCalledOff(ctx context.Context, place Place, end uint64) (bool, error) {
	verdict, err := readSmall(ctx, place, verdictName(end))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return verdict == calledOff, err
}

func hasFile(ctx context.Context, place Place, name string) (bool, error) {
	_, err := readSmall(ctx, place, name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// settle creates a verdict unless there is one, and reports whether the one that stands is of the caller's side.
//
// A server that ignores conditional writes lets it overwrite the other side's. So each side stores a claim first,
// and looks for the other's afterwards. If that is absent, the other side has yet to create its verdict, and will find this claim.
func settle(ctx context.Context, store Store, end uint64, verdict string) (won bool, err error) {
	name, callsOff := verdictName(end), verdict == calledOff
	found, err := readSmall(ctx, store, name)
	if errors.Is(err, fs.ErrNotExist) {
		err = store.Put(ctx, claimName(end, callsOff), strings.NewReader("claimed\n"))
		if err == nil {
			err = store.Create(ctx, name, strings.NewReader(verdict+"\n"))
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return false, fmt.Errorf("write %s: %w", name, err)
		}
		found, err = readSmall(ctx, store, name)
	}
	if err == nil && found != calledOff {
		_, err = parseTaken(found)
	}
	if err != nil || (found == calledOff) != callsOff {
		return false, err
	}

	contested, err := hasFile(ctx, store, claimName(end, !callsOff))
	if contested {
		err = Probe(ctx, store)
	}
	if errors.Is(err, ErrUnconditional) {
		err = ErrContested
	}
	return err == nil, err
}
