package feed

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// RemainderFolder is where, within a place, a shipper keeps the changes that a forced end has left out.
// Those are a feed of their own, with no base. Its first segment has no change, and unlike any other feed's it has no gap.
const RemainderFolder = "lost"

// ForceEnd ends a feed after whatever its last segment is, unless it has ended already.
// To take the next number is also the fence: no shipper can add to the feed from then on.
func ForceEnd(ctx context.Context, store Store) error {
	if err := Probe(ctx, store); err != nil {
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

// BeginRemainder writes the start of a store's remainder, as far as that is not there. That is the segments from the first that the
// second region lacks, without the gaps that a filter drops, and then a sequel, from which a shipper goes on.
func BeginRemainder(ctx context.Context, store Store, lacking uint64, drops func(Gap) bool, sequel Header) error {
	id, err := readSmall(ctx, store, idName)
	if err == nil {
		err = Remainder(store).Put(ctx, idName, strings.NewReader(id+"\n"))
	}
	from, to := At(store, lacking), At(Remainder(store), 1)
	for err == nil {
		var s *Segment
		s, err = from.Read(ctx, cluster.AllHashes)
		if err != nil || s.End {
			break
		}
		if to.Next() == 1 {
			err = writeOrPass(ctx, to, &Segment{Header: Header{Cluster: s.Cluster, CursorsIn: 1}})
		}
		s.Cursors, s.Marks, s.CursorsIn = nil, nil, 1
		s.Gaps, s.GapIn = slices.DeleteFunc(s.Gaps, drops), 0
		if err == nil {
			err = writeOrPass(ctx, to, s)
		}
	}
	if err != nil {
		return err
	}
	sequel.CursorsIn = to.Next()
	return writeOrPass(ctx, to, &Segment{Header: sequel})
}

// writeOrPass writes a chain's next segment, unless another process has.
func writeOrPass(ctx context.Context, c *Chain, s *Segment) error {
	err := c.Write(ctx, s)
	if errors.Is(err, ErrTaken) {
		_, err = c.ReadHeader(ctx)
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
