package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sort"
	"strings"

	"golang.org/x/sync/errgroup"
)

// deletesAtOnce is how many segments are deleted together.
const deletesAtOnce = 32

// Store is a Place whose files can be replaced and deleted.
type Store interface {
	Place
	Put(ctx context.Context, name string, content io.ReadSeeker) error
	// Delete succeeds also if there is no such file.
	Delete(ctx context.Context, name string) error
}

// Prune deletes the segments that nothing needs in order to go on from one, and returns how many. It may be interrupted.
func Prune(ctx context.Context, store Store, needed uint64) (deleted uint64, err error) {
	first, err := First(ctx, store)
	if err != nil {
		return 0, err
	}
	if needed > first {
		h, err := At(store, needed).ReadHeader(ctx)
		if err != nil {
			return 0, err
		}
		first = max(first, h.CursorsIn)
		if err := store.Put(ctx, firstName, strings.NewReader(fmt.Sprintln(first))); err != nil {
			return 0, fmt.Errorf("write %s: %w", firstName, err)
		}
	}
	// Segments go from the oldest on, so an interrupted run has left no hole but among those that it was deleting together.
	left := uint64(sort.Search(int(first-1), func(i int) bool {
		_, err := At(store, uint64(i+1)).ReadHeader(ctx)
		return !errors.Is(err, ErrNotYet)
	})) + 1
	for from := max(left, deletesAtOnce+1) - deletesAtOnce; from < first; from += deletesAtOnce {
		var deleting errgroup.Group
		for number := from; number < min(from+deletesAtOnce, first); number++ {
			deleting.Go(func() error { return store.Delete(ctx, Name(number)) })
		}
		if err := deleting.Wait(); err != nil {
			return 0, fmt.Errorf("delete old segments: %w", err)
		}
	}
	return first - left, nil
}
