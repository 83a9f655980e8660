package feed

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
)

// written returns a place with some segments. Every tenth has all cursors.
func written(t *testing.T, segments uint64) (*feedtest.Memory, *Chain) {
	place := &feedtest.Memory{}
	chain := At(place, 1)
	for n := range segments {
		must(t, chain.Write(t.Context(), &Segment{Header: Header{Latest: cluster.Millis(n+1) * 10, CursorsIn: n/10*10 + 1}}))
	}
	return place, chain
}

func TestASearchFindsEverySegment(t *testing.T) {
	if _, err := Last(t.Context(), &feedtest.Memory{}); !errors.Is(err, ErrNone) {
		t.Errorf("an empty place gives %v", err)
	}
	for segments := uint64(1); segments < 20; segments++ {
		place, _ := written(t, segments)
		for want := uint64(1); want <= segments+1; want++ {
			got, err := Search(t.Context(), place, func(h *Header) bool { return h.Latest >= cluster.Millis(want)*10-5 })
			if err != nil || got != want {
				t.Fatalf("among %d segments it finds %d for %d: %v", segments, got, want, err)
			}
		}
	}
}

func TestPruningKeepsWhatANewShipperNeedsAndStopsAnOldOne(t *testing.T) {
	ctx := t.Context()
	place, _ := written(t, 100)
	asleep := At(place, 3)
	_, err := asleep.ReadHeader(ctx)
	must(t, err)
	place.Files.Delete(Name(1)) // as a run that was interrupted has
	place.Files.Delete(Name(3))
	_, err = Prune(ctx, place, 77)
	must(t, err)
	for number := uint64(1); number <= 100; number++ {
		if _, kept := place.Files.Load(Name(number)); kept != (number >= 71) {
			t.Errorf("segment %d is kept: %t", number, kept)
		}
	}
	if deleted, err := Prune(ctx, place, 40); deleted != 0 || err != nil {
		t.Errorf("an older base has %d deleted: %v", deleted, err)
	}
	if last, err := Last(ctx, place); err != nil || last.Number != 100 {
		t.Errorf("the last is %v: %v", last, err)
	}
	if err := asleep.Write(ctx, &Segment{}); !errors.Is(err, ErrTaken) {
		t.Errorf("a shipper writes among the pruned segments: %v", err)
	}
}

func TestAMissingSegmentIsNotTakenForTheEnd(t *testing.T) {
	place, _ := written(t, 10)
	place.Files.Delete(Name(7))
	if err := CheckLast(t.Context(), place, 6); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
	must(t, CheckLast(t.Context(), place, 10))
}

func TestAWriteWhoseAnswerWasLostCanBeRepeated(t *testing.T) {
	place, chain := written(t, 2)
	again, segment := *chain, traffic(3, false)
	must(t, chain.Write(t.Context(), segment))
	must(t, again.Write(t.Context(), segment))
	if _, extra := place.Files.Load(Name(4)); extra || again.Next() != 4 {
		t.Errorf("the chain is at %d", again.Next())
	}
}

type unconditional struct{ *feedtest.Memory }

func (u unconditional) Create(ctx context.Context, name string, content io.ReadSeeker) error {
	return u.Put(ctx, name, content)
}

func TestAPlaceIsClaimedOnceAndOnlyWithConditionalWrites(t *testing.T) {
	ctx, place := t.Context(), &feedtest.Memory{}
	if _, err := Claim(ctx, unconditional{place}, 1); !errors.Is(err, ErrUnconditional) {
		t.Errorf("got %v", err)
	}
	for name := range place.Files.Range {
		t.Errorf("the refusal has left %s", name)
	}
	first, err := Claim(ctx, place, 1)
	must(t, err)
	if second, err := Claim(ctx, place, 1); err != nil || second != first {
		t.Errorf("the feed is %d and then %d: %v", first, second, err)
	}
	if _, err := Claim(ctx, place, 2); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("got %v", err)
	}
}
