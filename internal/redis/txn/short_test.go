package txn

import (
	"strings"
	"testing"
	"testing/synctest"
)

func TestAShortPipelineThatMostlyReadsIsNoTrain(t *testing.T) {
	for shape, wantTrains := range map[string]uint64{
		"wrwrwr":                      0,
		"rrrrrrrrwwwwwww":             0, // its last seven alone would be a train
		"wrwrw":                       1,
		"wwwww":                       1,
		strings.Repeat("rw", 8):       1,
		strings.Repeat("rw", 7) + "r": 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newTimedWorld(t, 64)
			done := make(chan []Result)
			w.NewStream().Run(shaped(shape, w.keysApart(len(shape))), func(results []Result) { done <- results })
			results := <-done
			trains := w.Counts().Committed
			if len(results) != len(shape) || trains != wantTrains {
				t.Errorf("%s had %d results in its first run, from %d trains", shape, len(results), trains)
			}
			w.atRest()
		})
	}
}
