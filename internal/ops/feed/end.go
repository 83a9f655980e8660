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

// BeginRemainder writes the start of a store's remainder, as far as that is not there.
// That is what CopyUntaken writes, and then a sequel, from which a shipper goes on.
func BeginRemainder(ctx context.Context, store Store, taken Taken, sequel Header) error {
	to, err := copyUntaken(ctx, store, taken)
	if err != nil {
		return err
	}
	sequel.CursorsIn = to.Next()
	return writeOrPass(ctx, to, &Segment{Header: sequel})
}

// CopyUntaken writes to a store's remainder the changes that its ended feed has, and that the follower lacks by its verdict.
// So they can be read though the feed's cluster never returns. It is safe to repeat, and beside a shipper that does the same.
func CopyUntaken(ctx context.Context, store Store) error {
	end, err := Last(ctx, store)
	if err != nil {
		return err
	}
	taken, err := TakenBefore(ctx, store, end)
	if err == nil {
		_, err = copyUntaken(ctx, store, taken)
	}
	return err
}

func copyUntaken(ctx context.Context, store Store, taken Taken) (*Chain, error) {
	id, err := readSmall(ctx, store, idName)
	if err == nil {
		err = Remainder(store).Put(ctx, idName, strings.NewReader(id+"\n"))
	}
	var sieve Sieve
	from, to := At(store, taken.Whole), At(Remainder(store), 1)
	for err == nil {
		var s *Segment
		s, err = from.Read(ctx, cluster.AllHashes)
		if err != nil || s.End {
			break
		}
		if s.Number < taken.Sifted {
			_, s.Steps, err = sieve.Sift(s)
		}
		if err == nil && to.Next() == 1 {
			err = writeOrPass(ctx, to, &Segment{Header: Header{Cluster: s.Cluster, CursorsIn: 1}})
		}
		s.Cursors, s.Marks, s.CursorsIn = nil, nil, 1
		// The changes of a shard that was only silent come behind the sequel.
		s.Gaps, s.GapIn = slices.DeleteFunc(s.Gaps, func(g Gap) bool { return g.Why == WhySilent }), 0
		if err == nil {
			err = writeOrPass(ctx, to, s)
		}
	}
	return to, err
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
