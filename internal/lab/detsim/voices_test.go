package detsim

import (
	"fmt"
	"testing"
	"time"
)

// Each story must reach its hazard and keep every promise, whatever the seed draws.
func TestOneVoice(t *testing.T) {
	for name, c := range map[string]struct {
		story  func(*stage)
		hazard string
	}{
		"woken beside its twin":      {(*stage).wakeBesideTwin, wokenBesideTwin},
		"twin of a needed voter":     {(*stage).cloneNeededVoter, neededTwin},
		"two old disks":              {(*stage).returnTwoOldDisks, twoOldDisks},
		"a longer log vetoes":        {(*stage).outwaitGoodDisk, twoOldDisks},
		"three old disks":            {(*stage).returnThreeOldDisks, threeOldDisks},
		"old disk under the mark":    {(*stage).rollBackUnderMark, oldDiskUnderMark},
		"stop record used twice":     {(*stage).replayStop, stopReplayed},
		"third of three restarts":    {(*stage).restartThirdVoter, thirdResumed},
		"parked voter restarts":      {(*stage).restartLoneVoter, loneVoterResumed},
		"parking on a dying machine": {(*stage).parkOnDyingMachine, parkedOnTheDead},
		"power returns to all five":  {(*stage).blackOutBriefly, "state: cold election"},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				inFleet(t, seed, 7, 1, 2, func(w *world) {
					w.setup.profile, w.setup.copyTime = scripted, 100*time.Millisecond
					w.promisesOnly = seed > 0 // so that a planted bug runs on until a client sees it
					w.foundAndSettle()
					w.startTraffic()
					w.tell(c.story)
					w.traffic.stopped = true
					w.awaitAnswers()
					w.checkHistory() // a forked shard may never heal
					w.heal()
					w.useEveryKey()
					w.checkHistory()
					if w.reached[c.hazard] == 0 {
						t.Errorf("the story did not reach %q", c.hazard)
					}
				})
			})
		}
	}
}

func (s *stage) blackOutBriefly() {
	for _, m := range s.running() {
		s.restartNow(m)
	}
	s.mustWrite("a shard was slow to return after a power loss", time.Second)
}
