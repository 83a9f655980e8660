package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
)

// Nobody lists a feed, which may have millions of files. Its segments have no holes, so a search by halves finds any.

// firstName is the file with the number of the first segment that pruning has left. It is written before any is deleted.
const firstName = "feed/first"

// ErrNone means that a place has no segment.
var ErrNone = errors.New("there is no feed of changes there: `spotkv backup --follow` writes one")

// Name returns that of a segment's file.
func Name(number uint64) string { return fmt.Sprintf("feed/%016d", number) }

// First returns the number of the first segment that is kept. That one has every cursor.
func First(ctx context.Context, place Place) (uint64, error) {
	text, err := readSmall(ctx, place, firstName)
	if errors.Is(err, fs.ErrNotExist) {
		return 1, nil
	}
	if err != nil {
		return 0, err
	}
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil || number == 0 {
		return 0, fmt.Errorf("%s should hold a segment's number, and has %.40q", firstName, text)
	}
	return number, nil
}

func readSmall(ctx context.Context, place Place, name string) (string, error) {
	file, err := place.Open(ctx, name)
	if err != nil {
		return "", fmt.Errorf("read %s: %w", name, err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, 1<<10))
	if err != nil {
		return "", fmt.Errorf("read %s: %w", name, err)
	}
	return strings.TrimSpace(string(text)), nil
}

// Search returns the number of the first segment that has reached some point, or else of the one that is to be written next.
// Every later segment must have reached it too.
func Search(ctx context.Context, place Place, reached func(*Header) bool) (uint64, error) {
	first, err := First(ctx, place)
	if err != nil {
		return 0, err
	}
	try := func(number uint64) (bool, error) {
		h, err := At(place, number).ReadHeader(ctx)
		if errors.Is(err, ErrNotYet) && number == first {
			return false, ErrNone
		}
		if errors.Is(err, ErrNotYet) {
			return true, nil
		}
		return err == nil && reached(h), err
	}
	// The answer is after low, and is high or before it. Until high is known, the steps double.
	low, high := first-1, uint64(0)
	for step := uint64(1); high != low+1; step *= 2 {
		next := low + step
		if high != 0 {
			next = low + (high-low)/2
		}
		found, err := try(next)
		switch {
		case err != nil:
			return 0, err
		case found:
			high = next
		default:
			low = next
		}
	}
	return high, nil
}

// ErrPruned means that a segment is from before the oldest base that is kept.
var ErrPruned = errors.New("has been pruned")

// farthestLook is how far CheckLast looks beyond a segment.
const farthestLook = 1 << 12

// CheckLast fails if the segment after one is missing, though it finds a later one. Whoever waits for it would wait for ever.
func CheckLast(ctx context.Context, place Place, number uint64) error {
	err := ErrNotYet
	for beyond := uint64(1); beyond <= farthestLook && errors.Is(err, ErrNotYet); beyond *= 2 {
		_, err = At(place, number+1+beyond).ReadHeader(ctx)
	}
	if errors.Is(err, ErrNotYet) {
		return nil
	}
	if err == nil { // both may have come just now
		_, err = At(place, number+1).ReadHeader(ctx)
	}
	if errors.Is(err, ErrNotYet) {
		return fmt.Errorf("%w: %s is missing, and later ones are there. Only `spotkv prune` may delete them", ErrDamaged, Name(number+1))
	}
	return err
}

// Last returns the header of the latest segment.
func Last(ctx context.Context, place Place) (*Header, error) {
	next, err := Search(ctx, place, func(*Header) bool { return false })
	if err != nil {
		return nil, err
	}
	if err := CheckLast(ctx, place, next-1); err != nil {
		return nil, err
	}
	return At(place, next-1).ReadHeader(ctx)
}
