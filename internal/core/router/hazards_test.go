package router

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A follower can know of a commit from a term after its own. Passed on with that follower's term,
// the index would commit entries of that term which were never chosen.
func TestOnlyALeadersPositionIsPassedOn(t *testing.T) {
	for zone, want := range map[cluster.ZoneID]wire.Position{"a": {Term: 1, Index: 9}, "b": {}} {
		w := pollWorld(t)
		w.router.options.Zone = zone
		server, _ := w.poll()
		w.requests = nil
		if w.poll(); !slices.ContainsFunc(w.requests, func(q wire.Request) bool { return q.Poll.Want == wire.WantValue && q.Poll.Committed == want }) {
			t.Errorf("after a value from node %d the gateway passes on a wrong position: it sends %+v, want %+v", server, w.requests, want)
		}
	}
}

func TestAnswersToAnEarlierReadDoNotCount(t *testing.T) {
	w := pollWorld(t)
	w.step(func() { w.router.Submit(Call{Body: []byte("body"), Done: func(Result) {}}) })
	earlier := slices.Clone(w.inFlight)
	w.run(10 * ms)
	for id := range cluster.NodeID(5) {
		w.dead[id+1] = true
	}
	w.inFlight = append(w.inFlight, earlier...)
	if server, _ := w.poll(); server != 0 {
		t.Errorf("an old answer of node %d settled a later read", server)
	}
}

// Shards keep their time when every clock goes back. If the first attempt is lost, its deadline cannot be changed.
func TestADeadlineDoesNotGoBackWithTheClocks(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	shardTime := w.clock().Wall
	w.setBack = time.Hour
	w.run(time.Minute)
	w.call(true)
	if deadline := w.requests[len(w.requests)-1].Deadline; deadline < shardTime {
		t.Errorf("the deadline is %v behind the shard's time", shardTime.Sub(deadline))
	}
}

// Machines that a recovery gave up may wake as a majority of the configuration that they knew.
func TestFencedVotersSettleNoRead(t *testing.T) {
	w := pollWorld(t)
	for i := range 3 {
		w.machines[i].Fenced = true
	}
	w.run(5 * time.Second)
	if server, _ := w.poll(); server != 0 {
		t.Errorf("node %d served a read on the word of fenced voters", server)
	}
}

// Those that have not heard of it may be the only ones of their cell that a new gateway knows.
func TestVotersThatOnlyTheAtlasFencesSettleNoRead(t *testing.T) {
	w := pollWorld(t)
	w.router.routes.takeAtlas(w.router.fleet.cells[0], cluster.Atlas{{Fenced: []cluster.NodeID{w.machines[0].ID, w.machines[1].ID, w.machines[2].ID}}})
	w.run(5 * time.Second)
	if server, _ := w.poll(); server != 0 {
		t.Errorf("node %d served a read on the word of fenced voters", server)
	}
}
