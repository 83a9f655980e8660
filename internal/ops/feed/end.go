package feed

import (
	"context"
	"errors"
	"io"
)

// RemainderFolder is where, within a place, a shipper keeps the changes that a forced end has left out.
// Those are a feed of their own, with no base. Its first segment has only cursors, and unlike any other feed's it has no gap.
const RemainderFolder = "lost"

// ForceEnd ends a feed after whatever its last segment is, unless it has ended already.
// To take the next number is also the fence: no shipper can add to the feed from then on.
func ForceEnd(ctx context.Context, store Store) error {
	if err := probe(ctx, store); err != nil {
		return err
	}
	last, err := Last(ctx, store)
	if err != nil {
		return err
	}
	chain := At(store, last.Number)
	for {
		last, err = chain.ReadHeader(ctx)
		if err != nil || last.End {
			return err
		}
		end := last.Successor()
		end.End, end.Forced = true, true
		err = chain.Write(ctx, &Segment{Header: end})
		if !errors.Is(err, ErrTaken) {
			return err
		}
	}
}

// IsRemainder reports whether a place is seen to be a RemainderFolder.
func IsRemainder(ctx context.Context, place Place) bool {
	first, err := At(place, 1).ReadHeader(ctx)
	return err == nil && len(first.Gaps) == 0
}

// BeginRemainder writes the start of a store's remainder, unless that is there.
func BeginRemainder(ctx context.Context, store Store, first Header) error {
	id, err := store.Open(ctx, idName)
	if err != nil {
		return err
	}
	defer id.Close()
	text, err := io.ReadAll(id)
	if err == nil {
		err = Remainder(store).Put(ctx, idName, pieces{text}.reader())
	}
	if err == nil {
		err = At(Remainder(store), 1).Write(ctx, &Segment{Header: first})
	}
	if errors.Is(err, ErrTaken) {
		return nil
	}
	return err
}

// Remainder returns a store's RemainderFolder.
func Remainder(store Store) Store { return remainder{store} }

type remainder struct{ whole Store }

const remainderPrefix = RemainderFolder + "/"

func (r remainder) Create(ctx context.Context, name string, content io.ReadSeeker) error {
	return r.whole.Create(ctx, remainderPrefix+name, content)
}

func (r remainder) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return r.whole.Open(ctx, remainderPrefix+name)
}

func (r remainder) Put(ctx context.Context, name string, content io.ReadSeeker) error {
	return r.whole.Put(ctx, remainderPrefix+name, content)
}

func (r remainder) Delete(ctx context.Context, name string) error {
	return r.whole.Delete(ctx, remainderPrefix+name)
}
