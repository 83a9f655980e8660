package check

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestOnlyADefinitelyOverwrittenValueIsStale(t *testing.T) {
	f := NewFreshness(1)
	f.Acknowledge(0, 1, 10*time.Millisecond, 20*time.Millisecond)
	f.Acknowledge(0, 2, 25*time.Millisecond, 50*time.Millisecond)
	f.Acknowledge(0, 3, 30*time.Millisecond, 40*time.Millisecond)
	for id, want := range []bool{true, true, false, false, false} {
		if got := f.Stale(uint64(id), f.Floor(0)); got != want {
			t.Errorf("value %d: stale is %v", id, got)
		}
	}
}

func TestTheModelRejectsWhatIsCalledStale(t *testing.T) {
	const runs = 300
	f, caught := NewFreshness(runs), 0
	for key := range runs {
		rng := rand.New(rand.NewPCG(uint64(key), 0))
		ops, firstID := simulate(rng, 6, 1, []Kind{Write}, 0, false), Value(10*key)
		for i := range ops {
			op := &ops[i]
			op.Start, op.End, op.Arg = op.Start*time.Millisecond, op.End*time.Millisecond, op.Arg+firstID
			if op.Outcome == Done {
				f.Acknowledge(key, uint64(op.Arg), op.Start, op.End)
			}
		}
		for _, op := range ops {
			if !f.Stale(uint64(op.Arg), f.Floor(key)) {
				continue
			}
			caught++
			if got := search(append(slices.Clone(ops), read(time.Hour, time.Hour, op.Arg)), Options{}); got.Verdict != Violated {
				t.Fatalf("value %v is called stale after %v", op.Arg, ops)
			}
		}
	}
	if caught < runs {
		t.Errorf("only %d reads were called stale", caught)
	}
}
