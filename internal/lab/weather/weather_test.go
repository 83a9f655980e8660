package weather

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

func deal(seed uint64, count int) []Host {
	return Uneven.Deal(rand.New(rand.NewPCG(seed, 0)), count, []int{1, 3, 5, 7}, time.Minute)
}

func TestSharesHaveTheFleetsSpread(t *testing.T) {
	var shares []float64
	for _, h := range deal(1, 100) {
		shares = append(shares, h.Stolen)
	}
	slices.Sort(shares)
	for rank, want := range map[int]float64{9: 0.05, 89: 0.35, 99: 0.74} {
		if math.Abs(shares[rank]-want) > 0.02 {
			t.Errorf("host %d of 100 loses %.3f, not %.2f", rank+1, shares[rank], want)
		}
	}
}

func TestStopsTakeTheirShareAndPausesTheirPartOfIt(t *testing.T) {
	stops := Host{Stolen: 0.19, InPauses: 0.3, Seed: 1}.Stops()
	var now, stolen, long time.Duration
	for now < 3*time.Hour {
		stop := stops.Next()
		length := stop.Until - stop.From
		if stop.From < now || length > 3*time.Second || length < 999*time.Microsecond {
			t.Fatalf("a stop of %v at %v follows one that ended at %v", length, stop.From, now)
		}
		now, stolen = stop.Until, stolen+length
		if length >= 20*time.Millisecond {
			long += length
		}
	}
	if share := float64(stolen) / float64(now); math.Abs(share-0.19) > 0.01 {
		t.Errorf("%.3f of the time was stolen", share)
	}
	// Slices of over 20 ms have 9% of the slices' time.
	if part := float64(long) / float64(stolen); math.Abs(part-(0.3+0.7*0.09)) > 0.02 {
		t.Errorf("%.3f of it was in stops of 20 ms or more", part)
	}
}

func TestOnlyTheChosenSendLateAndOneSpellAtATime(t *testing.T) {
	steady, starts := 0, []time.Duration{}
	for i, h := range deal(2, 8) {
		for _, spell := range h.Late {
			switch {
			case i%2 == 0:
				t.Errorf("host %d is late", i)
			case spell == Spell{Until: time.Minute, Delay: 15 * time.Millisecond}:
				steady++
			default:
				starts = append(starts, spell.From/time.Second)
			}
		}
	}
	slices.Sort(starts)
	if steady != 2 || !slices.Equal(starts, []time.Duration{12, 27, 42}) {
		t.Errorf("%d are always late, and spells begin at %d s", steady, starts)
	}
}

func TestASeedDecidesTheWeather(t *testing.T) {
	if !reflect.DeepEqual(deal(1, 8), deal(1, 8)) || reflect.DeepEqual(deal(1, 8), deal(2, 8)) {
		t.Error("the hosts do not follow from the seed")
	}
	if deal(1, 8)[0].Stops().Next() == deal(1, 8)[1].Stops().Next() {
		t.Error("two hosts stop together")
	}
}
