package detsim

import (
	"testing"
	"time"
)

// playOnEachSeed plays a story on a healthy cluster of one shard and ten machines.
// It must reach its hazard and pass the usual checks, whatever the seed draws.
func playOnEachSeed(t *testing.T, hazard string, story func(w *world)) {
	t.Helper()
	play := func(w *world) (failure *Failure) {
		defer func() {
			if cause := recover(); cause != nil {
				failure = asFailure(cause)
			}
		}()
		w.setup = w.drawSetup()
		w.setup.profile, w.setup.shards, w.setup.cells, w.setup.pools, w.setup.spot, w.setup.onDemand = scripted, 1, 1, 7, 9, 1
		w.found()
		w.startTraffic()
		w.pass(time.Second)
		story(w)
		w.heal()
		w.useEveryKey()
		w.checkHistory()
		return nil
	}
	for seed := range uint64(4) {
		w := newWorld(seed, Options{})
		if f := play(w); f != nil {
			t.Errorf("seed %d: %s\n%s", seed, f.Check, f.Detail)
		} else if w.reached[hazard] == 0 {
			t.Errorf("seed %d never reached %q", seed, hazard)
		}
	}
}

func TestRecoveryKeepsTheCopiesThatItDidNotChoose(t *testing.T) {
	playOnEachSeed(t, lossAfterRecovery, func(w *world) {
		w.loseForGood(0, w.voters(0)[:3]...)
		w.recoverAndLoseTheCopy(0)
	})
}

func TestRecoveryCanBeRepeated(t *testing.T) {
	playOnEachSeed(t, repeatedRecovery, func(w *world) {
		w.loseForGood(0, w.voters(0)[:3]...)
		w.recoverAndLoseAll(0)
	})
}
