package feed

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
)

func TestAnEndIsEitherTakenOverOrCalledOff(t *testing.T) {
	for _, takenFirst := range []bool{true, false} {
		ctx, place := t.Context(), &feedtest.Memory{}
		id, err := Claim(ctx, place, 1)
		must(t, err)
		must(t, At(place, 1).Write(ctx, &Segment{Header: Header{CursorsIn: 1, End: true}}))
		takeOver := func() error { return TakeOver(ctx, place, 0) }
		callOff := func() error { return CallOff(ctx, place, &Ending{Feed: id, Segment: 1}) }
		first, second, tooLate := callOff, takeOver, ErrCalledOff
		if takenFirst {
			first, second, tooLate = takeOver, callOff, ErrTakenOver
		}
		for range 2 {
			must(t, first())
			if err := second(); !errors.Is(err, tooLate) {
				t.Errorf("the second side gets %v", err)
			}
		}
	}
}

func TestARemainderBeginsWithTheSegmentsThatTheFollowerLacks(t *testing.T) {
	ctx, place := t.Context(), &feedtest.Memory{}
	_, err := Claim(ctx, place, 1)
	must(t, err)
	chain := At(place, 1)
	for number, gaps := range [][]Gap{{{Why: "begun"}}, nil, {{Why: "silent"}, {Why: "dropped"}}, nil} {
		step := Step{{Number: uint64(number + 1)}}
		must(t, chain.Write(ctx, &Segment{Header: Header{CursorsIn: 1, Gaps: gaps, GapIn: 3}, Steps: []Step{step}}))
	}
	must(t, ForceEnd(ctx, place))
	end, err := Last(ctx, place)
	must(t, err)
	if _, err := Lacking(ctx, place, end); !errors.Is(err, ErrNotYet) {
		t.Fatalf("before the verdict it gives %v", err)
	}
	must(t, TakeOver(ctx, place, 3))
	lacking, err := Lacking(ctx, place, end)
	must(t, err)
	for range 2 {
		must(t, BeginRemainder(ctx, place, lacking, func(g Gap) bool { return g.Why == "silent" }, Header{}))
	}
	var got []string
	for rest := At(Remainder(place), 1); err == nil; {
		var s *Segment
		s, err = rest.Read(ctx, cluster.AllHashes)
		for i := 0; err == nil && i < len(s.Steps); i++ {
			got = append(got, fmt.Sprint(s.Steps[i][0].Number, " after ", len(s.Gaps)))
		}
	}
	if !slices.Equal(got, []string{"3 after 1", "4 after 0"}) || !IsRemainder(ctx, Remainder(place)) {
		t.Errorf("the remainder has the changes %q, after so many gaps: %v", got, err)
	}
}
