package ship

import (
	"testing"
	"time"
)

func TestARoundIsSpreadOverItsSlices(t *testing.T) {
	for _, shards := range []int{1, 5, 1200, 200_000} {
		p := pace{longest: time.Second, length: time.Second}
		for p.begin(shards, false); p.ticks < slicesPerRound; p.ticks++ {
			n := p.allowance(shards)
			if p.asked += n; n < 0 || n > shards/slicesPerRound+1 {
				t.Fatalf("slice %d asks %d of %d shards", p.ticks, n, shards)
			}
		}
		if p.asked != shards {
			t.Errorf("the slices ask %d of %d shards", p.asked, shards)
		}
		if p.begin(shards, true); p.allowance(shards) < shards {
			t.Errorf("a round in a hurry begins with %d of %d shards", p.allowance(shards), shards)
		}
	}
}

func TestRoundsAreShortOnlyWhileTheyBringMuch(t *testing.T) {
	p := pace{longest: time.Second, length: time.Second}
	for _, step := range []struct {
		shards, mibPerSecond int
		want                 time.Duration
	}{{16, 1, 1000}, {16, 32, 250}, {16, 32, 250}, {16, 500, 125}, {16, 0, 1000}, {200_000, 180, 1000}} {
		p.bytes = int(float64(step.mibPerSecond<<20) * p.length.Seconds())
		if p.begin(step.shards, false); p.length != step.want*time.Millisecond {
			t.Errorf("%+v gives rounds of %v", step, p.length)
		}
	}
}
