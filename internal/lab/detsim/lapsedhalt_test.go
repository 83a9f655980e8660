package detsim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// readCounter reads the first shard's counter through a new gateway, which knows no history.
func (s *stage) readCounter() (int64, error) {
	s.bootGateway(s.near)
	s.pass(time.Second)
	shard := s.shards()[0]
	reply, err := s.awaitWrite(shard, 0, []string{"GET", "{" + s.tagIn(shard) + "}counter"})
	count, _ := strconv.ParseInt(string(reply.Text), 10, 64) // and no value is zero
	return count, err
}

// meetStartingOriginals has clones that nothing tells apart elect behind a cut, which ends as their originals restart.
// The originals have some later writes.
func (s *stage) meetStartingOriginals(writes int64) {
	taken := snapshot(s.running())
	for i := range writes {
		s.count(i + 1)
	}
	s.nemesis.unsealedTwins, s.unobserved = true, true
	var clones []*machine
	for i, m := range taken.of {
		clones = append(clones, s.makeTwin(m, taken.images[i]))
	}
	mend := s.sever(append(hostsOf(clones), &s.operator.host)...)
	s.seeds.fixed, s.seeds.only = []string{clones[0].facts.Addr, clones[1].facts.Addr, taken.of[0].facts.Addr}, true
	s.cutPowerOf(clones)
	for i, m := range taken.of {
		s.crash(m)
		s.after(time.Duration(1+i)*time.Second, func() { s.boot(m) })
	}
	mend()
}

// haltLapses reports whether clones serve an old value after their shard was halted, once the planner's answers no longer reach them.
func haltLapses(t *testing.T, seed uint64) (halted, lapsed bool) {
	const writes = 40
	inFleet(t, seed, 6, 1, 2, func(w *world) {
		w.setup.onDemand, w.setup.profile, w.promisesOnly = 0, scripted, true
		w.foundAndSettle()
		w.startTraffic()
		s := afterReplacing(w, 0)
		s.endTraffic()
		s.meetStartingOriginals(writes)
		var announced bool
		s.network.lose = func(message wire.Control) bool {
			answer, isAnswer := message.(*wire.ReportAck)
			announced = announced || (isAnswer && slices.Contains(answer.Halted, s.shards()[0]))
			return isAnswer && halted
		}
		for end := s.now + 2*time.Minute; s.now < end && !lapsed; {
			count, err := s.readCounter()
			lapsed = halted && err == nil && count != writes
			halted = halted || (announced && err != nil)
		}
	})
	return halted, lapsed
}

// Twins share their ids, so the planner's word may go to the other process. By chance that is rare, so the story loses the word.
// The originals still run, and their own messages still reach the clones.
func TestTheHaltOfTwoHistoriesOutlastsThePlannersWord(t *testing.T) {
	t.Parallel()
	halts := 0
	for seed := uint64(0); seed < 24 && (seed < seeds(24) || halts == 0); seed++ {
		halted, lapsed := haltLapses(t, seed)
		if halted {
			halts++
		}
		if lapsed {
			t.Errorf("seed %d: the clones serve an old value again", seed)
		}
	}
	if halts == 0 {
		t.Error("no shard was halted")
	}
}
