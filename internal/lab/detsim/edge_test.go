package detsim

import (
	"slices"
	"testing"
	"time"
)

// One voter is lost and two lose power, in a shard that has held no write. It waits for
// the lost one, whether or not its leader has taken a write meanwhile. The checker must foresee that.
func TestTheCheckerKnowsWhenAnUnwrittenShardWaitsForItsAbsentVoter(t *testing.T) {
	for name, written := range map[string]bool{"unwritten": false, "one write in the leader's log": true} {
		t.Run(name, func(t *testing.T) {
			inIdleFleet(t, 1, func(w *world) {
				lead := w.leader(0)
				followers := slices.DeleteFunc(w.voters(0), func(m *machine) bool { return m == lead })
				w.destroy(followers[0])
				w.crash(followers[1])
				w.crash(followers[2])
				if written {
					if _, err := w.awaitWrite(0, 0, []string{"SET", "k", "v"}); err == nil {
						t.Fatal("two voters saved a write")
					}
				}
				w.pass(5 * time.Second)
				w.boot(followers[1])
				w.boot(followers[2])
				w.pass(5 * time.Second)
				past := w.pastPromise(0)
				if w.pass(90 * time.Second); !past || w.leader(0) != nil {
					t.Errorf("past the promise: %t, and it has a leader: %t", past, w.leader(0) != nil)
				}
			})
		})
	}
}
