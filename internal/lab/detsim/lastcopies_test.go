package detsim

import (
	"fmt"
	"testing"
	"time"
)

// inStory tells a story on a few seeds, in a fleet of seven spot machines and no others. The usual checks judge it too.
func inStory(t *testing.T, story func(*testing.T, *stage)) {
	t.Helper()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 7, 1, 1, func(w *world) {
				w.setup.profile, w.setup.onDemand, w.setup.pools = scripted, 0, 7
				w.setup.copyTime, w.setup.checkpointBytes = 500*time.Millisecond, 256
				w.foundAndSettle()
				w.startTraffic()
				told := false
				w.tell(func(s *stage) {
					s.rest()
					story(t, s)
					told = true
				})
				if !told {
					t.Fatal("the story was not told")
				}
				w.traffic.stopped = true
				w.awaitAnswers()
				w.heal()
				w.useEveryKey()
				w.checkHistory()
			})
		})
	}
}

func TestANewLeaderHasTheLogThatAVoterLacks(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		const fetches = "state: snapshot to a lagging voter"
		release := s.starve(s.followers[0])
		for range 20 {
			s.write(s.near)
		}
		s.moveLeader(s.followers[1])
		if !s.awaitSuccessor(time.Second) {
			t.Fatal("the leader has not handed over")
		}
		release(false)
		if s.pass(3 * time.Second); s.reached[fetches] > 0 {
			t.Error("the voter fetched the whole shard")
		}
	})
}
