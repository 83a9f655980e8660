package replica

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func (w *world) tell(lines ...string) {
	for _, line := range lines {
		words := strings.Fields(line)
		w.do(words[0], words[1:])
	}
}

func TestWhoTakesASalvagedCopy(t *testing.T) {
	w := newStory(t)
	w.tell("cluster 5 5")
	voter := w.machine("5")
	end := voter.replica().log.end()
	wants := func(term, index uint64) bool {
		return voter.host.Wants(&wire.Fetch{Replica: cluster.Salvaged, End: wire.LogEnd{Term: term, Index: index}})
	}
	if wants(end.Term, end.Index+1) {
		t.Error("a voter whose shard has a leader and a majority takes a copy")
	}
	w.tell("crash 1 2 3", "wait 2s")
	if wants(end.Term, end.Index) || !wants(end.Term, end.Index+1) {
		t.Error("a voter must take a later log, and no other")
	}
	voter.replica().raft.LearnTerm(end.Term + 1)
	if voter.replica().drain(); wants(end.Term, end.Index+1) {
		t.Error("a voter takes entries from an earlier term than its own")
	}
}

// A wave imperils thousands on a node, which has one processor for them and for its handovers.
func TestDoomedReplicasSleepWhileAVoterStays(t *testing.T) {
	w := newStory(t)
	w.tell("cluster 5 5")
	for _, m := range w.machines {
		m.host.elections.UsualTransfers = 0
	}
	w.tell("notice 60s 1 2 3 4", "wait 5s")
	awake := 0
	for range 100 {
		w.run(lazyInterval)
		for _, m := range w.machines[:4] {
			if r := m.replica(); !r.rescue.Imperilled() {
				t.Fatalf("not imperilled: %v", r)
			} else if r.activity != quiesced {
				awake++
			}
		}
	}
	if awake > 80 {
		t.Errorf("four replicas were awake for %d of their 400 lazy ticks", awake)
	}
}
