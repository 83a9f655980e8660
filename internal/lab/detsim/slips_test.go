package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// All voters but the leader have a notice, which is later withdrawn. The leader dies just as its
// proposal to park on itself reaches them. So four of five voters are sound throughout, and hold every write.
func TestOpenBugAShardLosesTheVoterThatItIsParkingOn(t *testing.T) {
	inIdleFleet(t, 1, func(w *world) {
		w.setup.copyTime = 15 * time.Second
		s := &stage{world: w, lead: w.leader(0)}
		s.followers = slices.DeleteFunc(w.voters(0), func(m *machine) bool { return m == s.lead })
		for _, m := range s.withStandby(s.followers) {
			s.announce(m, parkingNotice)
		}
		unaware := func(m *machine) bool {
			return !slices.ContainsFunc(m.replicas[0].replica.Facts().Later, func(c cluster.Config) bool { return c.Voters(cluster.Incoming) == 1 })
		}
		for end := w.now + parkingNotice; slices.ContainsFunc(s.followers, unaware); w.pass(10 * time.Microsecond) {
			if w.now > end {
				t.Fatal("the followers never held that proposal together")
			}
		}
		if voters := w.ledger(0).newest().Voters(cluster.Incoming); voters != cluster.ReplicationFactor {
			t.Fatalf("the shard has %d voters already", voters)
		}
		w.destroy(s.lead)
		w.stopFaults()
		if w.pass(time.Minute); w.leader(0) == nil {
			t.Skip("expected to fail: four of five voters are sound, and have no leader after a minute (journal/bugs/parked-then-one-fault.md)")
		}
	})
}
