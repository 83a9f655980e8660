package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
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
		takeOver := func() error { return TakeOver(ctx, place, Taken{}) }
		callOff := func() error { return CallOff(ctx, place, &Ending{Feed: id, Segment: 1}, false) }
		must(t, NoteFollowed(ctx, place))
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
	for number, gaps := range [][]Gap{{{Why: "begun"}}, nil, {{Why: WhySilent}, {Why: "dropped"}}, nil} {
		step := Step{{Number: uint64(number + 1)}}
		must(t, chain.Write(ctx, &Segment{Header: Header{CursorsIn: 1, Gaps: gaps, GapIn: 3}, Steps: []Step{step}}))
	}
	must(t, ForceEnd(ctx, place))
	end, err := Last(ctx, place)
	must(t, err)
	if _, err := TakenBefore(ctx, place, end); !errors.Is(err, ErrNotYet) {
		t.Fatalf("before the verdict it gives %v", err)
	}
	must(t, TakeOver(ctx, place, Taken{Whole: 3}))
	taken, err := TakenBefore(ctx, place, end)
	must(t, err)
	for range 2 {
		must(t, CopyUntaken(ctx, place))
		must(t, BeginRemainder(ctx, place, taken, Header{}))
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

func TestAnEndIsCalledOffOnlyWhereAFollowerHasLatelyRead(t *testing.T) {
	ctx, place := t.Context(), &feedtest.Memory{}
	id, err := Claim(ctx, place, 1)
	must(t, err)
	must(t, At(place, 1).Write(ctx, &Segment{Header: Header{CursorsIn: 1}}))
	want := func(end uint64, vouched bool, wanted error) {
		t.Helper()
		err := CallOff(ctx, place, &Ending{Feed: id, Segment: end}, vouched)
		stands, unread := IsCalledOff(ctx, place, end)
		if !errors.Is(err, wanted) || stands != (wanted == nil) || unread != nil {
			t.Errorf("the end in segment %d gets %v, and is called off: %t, %v", end, err, stands, unread)
		}
	}
	want(2, false, ErrUnheard)
	want(2, true, nil)
	must(t, NoteFollowed(ctx, place))
	want(3, false, nil)
	want(1000, false, ErrUnheard)
}

// inTurns is one side's view of a place. Each of its steps waits for a turn.
type inTurns struct {
	*feedtest.Memory
	unconditional bool
	asks, turns   chan struct{}
}

func (p *inTurns) await() {
	p.asks <- struct{}{}
	<-p.turns
}

func (p *inTurns) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	p.await()
	return p.Memory.Open(ctx, name)
}

func (p *inTurns) Put(ctx context.Context, name string, content io.ReadSeeker) error {
	p.await()
	return p.Memory.Put(ctx, name, content)
}

func (p *inTurns) Create(ctx context.Context, name string, content io.ReadSeeker) error {
	p.await()
	if p.unconditional {
		return p.Memory.Put(ctx, name, content)
	}
	return p.Memory.Create(ctx, name, content)
}

// Each bit of an order says which side takes the next step. Each side then tries once more, as its operator would.
func TestOneSideAtMostWinsAVerdictWithoutConditionalWrites(t *testing.T) {
	verdicts := []string{calledOff, fmt.Sprintf(takenOver, 1, 1)}
	for _, unconditional := range [][2]bool{{false, false}, {true, false}, {false, true}, {true, true}} {
		for order := range 1 << 10 {
			files := &feedtest.Memory{}
			var won [2]bool
			var sides [2]*inTurns
			for i := range sides {
				side := &inTurns{files, unconditional[i], make(chan struct{}), make(chan struct{})}
				sides[i] = side
				go func() {
					defer close(side.asks)
					for try := 0; try < 2 && !won[i]; try++ {
						won[i], _ = settle(t.Context(), side, 1, verdicts[i])
					}
				}()
				<-side.asks
			}
			running := [2]bool{true, true}
			for bits := order; running[0] || running[1]; bits >>= 1 {
				i := bits & 1
				if !running[i] {
					i = 1 - i
				}
				sides[i].turns <- struct{}{}
				_, running[i] = <-sides[i].asks
			}
			if (won[0] && won[1]) || (unconditional == [2]bool{} && won[0] == won[1]) {
				t.Fatalf("in order %b, with unconditional writes on the sides %v, these have won: %v", order, unconditional, won)
			}
		}
	}
}
