package loadgen

import (
	"bytes"
	"compress/flate"
	"context"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestZipfFollowsItsLaw(t *testing.T) {
	const keys, draws = 200_000, 500_000
	z, rng := NewZipf(keys), rand.New(rand.NewPCG(1, 2))
	counts := make([]float64, keys)
	for range draws {
		counts[z.Draw(rng)]++
	}
	var got, want float64
	for rank, n := range counts {
		got, want = got+n/draws, want+math.Pow(float64(rank+1), -skew)/z.sum
		if math.Abs(got-want) > 0.02 {
			t.Fatalf("ranks up to %d have a share of %.3f, not %.3f", rank, got, want)
		}
	}
}

func TestEveryChangedByteShows(t *testing.T) {
	for _, size := range []int{MinValueBytes, 21, 64} {
		value := AppendValue(nil, 5, 9, size)
		if id, ok := ValueID(value, 5, size); id != 9 || !ok {
			t.Errorf("size %d: got id %d, %v", size, id, ok)
		}
		if _, ok := ValueID(value, 6, size); ok {
			t.Errorf("size %d: another key's value passed", size)
		}
		for i := range value {
			changed := bytes.Clone(value)
			changed[i] ^= 1
			if _, ok := ValueID(changed, 5, size); ok {
				t.Errorf("size %d: a change of byte %d passed", size, i)
			}
		}
	}
}

func TestValuesDoNotCompress(t *testing.T) {
	var values []byte
	for id := range uint64(100) {
		values = AppendValue(values, 1, id, 1024)
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	if _, err := w.Write(values); err != nil || w.Close() != nil || packed.Len() < len(values)*98/100 {
		t.Errorf("%d bytes became %d (%v)", len(values), packed.Len(), err)
	}
}

func TestPaceKeepsItsScheduleWhenLate(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	start, calls := time.Now(), 0
	Pace(ctx, start, func(time.Duration) float64 { return 20_000 }, rand.New(rand.NewPCG(1, 2)), func(due time.Time) {
		if time.Now().Before(due) {
			t.Error("called early")
		}
		switch calls++; calls {
		case 100:
			time.Sleep(60 * time.Millisecond)
		case 2000:
			if at := due.Sub(start); at < 90*time.Millisecond || at > 110*time.Millisecond {
				t.Errorf("the last call was due at %v", at)
			}
			stop()
		}
	})
}
