package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// withStandbysOn plays a test on a cell whose shards all have standbys. It must then settle and keep every promise.
func withStandbysOn(t *testing.T, seed uint64, play func(*world)) {
	inFleet(t, seed, 7, 1, 4, func(w *world) {
		w.setup.profile, w.setup.standbys, w.setup.copyTime = scripted, true, 100*time.Millisecond
		w.foundAndSettle()
		w.startTraffic()
		play(w)
		w.heal()
		w.useEveryKey()
		w.checkHistory()
		w.awaitStandbys()
	})
}

func TestStandbyStories(t *testing.T) {
	for hazard, story := range map[string]func(*stage){
		laggardOrdered: (*stage).promoteLaggard, standbyLost: (*stage).loseVoterAndStandby, standbyOutrun: (*stage).outrunStandby,
	} {
		t.Run(hazard, func(t *testing.T) {
			t.Parallel()
			for seed := range seeds(3) {
				withStandbysOn(t, seed, func(w *world) {
					if w.tell(story); hazard != standbyLost && w.reached[hazard] == 0 {
						t.Errorf("seed %d did not reach it", seed)
					}
				})
			}
		})
	}
}

func TestStandbysStayOffWithANewPlannerAndComeBack(t *testing.T) {
	t.Parallel()
	withStandbysOn(t, 1, func(w *world) {
		w.traffic.resting = true
		w.setStandbys(false)
		w.destroy(w.plannerOf(0))
		w.pass(10 * time.Second)
		w.awaitStandbys()
		w.setStandbys(true)
	})
}

// Swaps and moves that undo each other would go on for ever.
func TestRolesComeToRestAfterAWave(t *testing.T) {
	t.Parallel()
	for seed := range seeds(4) {
		inFleet(t, seed, 14, 1, 40, func(w *world) {
			w.setup.standbys, w.setup.pools, w.setup.onDemand, w.setup.copyTime, w.setup.replaceTime = true, 7, 1, 100*time.Millisecond, 5*time.Second
			w.found()
			w.keptWave(1, 10*time.Second)
			w.awaitStandbys()
			versions := func() (sum uint64) {
				for _, shard := range w.shards() {
					sum += w.ledger(shard).newest().Version
				}
				return sum
			}
			if !w.await(5*time.Minute, func() bool {
				before := versions()
				w.pass(70 * time.Second)
				return versions() == before
			}) {
				t.Errorf("seed %d: the members keep changing", seed)
			}
			w.awaitStandbys()
		})
	}
}

// Each founder computes the first configurations itself, so the command must not change what it computes.
// The check that replicas agree at each index is the judge.
func TestALateFounderPlacesAsTheOthersDid(t *testing.T) {
	t.Parallel()
	for _, founded := range []bool{true, false} {
		inFleet(t, 1, 6, 1, 4, func(w *world) {
			w.setup.profile, w.setup.standbys, w.setup.onDemand = scripted, founded, 0
			w.gather()
			late := w.machines[len(w.machines)-1]
			release := w.ensnare(func(_, to *host, f *wire.Frame) bool {
				return to == &late.host && slices.ContainsFunc(f.Control, func(c wire.Control) bool { _, is := c.(*wire.Welcome); return is })
			})
			w.create()
			w.pass(500 * time.Millisecond)
			w.setStandbys(!founded)
			release(false)
			if !w.await(5*time.Second, func() bool { return len(late.replicas) > 0 }) {
				t.Error("the late founder has no replica")
			}
			w.awaitStandbys()
		})
	}
}

// Standbys wait for a lost machine's replacement, but not until a deadline that is hours away.
func TestAFarDeadlineHoldsUpNoStandbys(t *testing.T) {
	for name, then := range map[string]func(*world, *machine){
		"the machine dies":  func(w *world, m *machine) { w.destroy(m) },
		"the machine stays": func(w *world, _ *machine) { w.pass(10 * time.Minute) },
	} {
		for from, signalled := range map[string]bool{" after a signal": true, " after a cloud's notice": false} {
			t.Run(name+from, func(t *testing.T) {
				t.Parallel()
				inFleet(t, 1, 7, 1, 2, func(w *world) {
					w.setup.standbys, w.setup.pools, w.setup.onDemand, w.setup.copyTime, w.setup.replaceTime = true, 7, 0, 100*time.Millisecond, 1000*time.Hour
					w.foundAndSettle()
					m := w.voters(0)[0]
					m.signalled = signalled
					w.doom(m, 20*time.Hour)
					w.pass(5 * time.Second)
					then(w, m)
					w.awaitStandbys()
				})
			})
		}
	}
}
