package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Only the machine that stays has been upgraded. The others stand for release 0.8 by their formats alone, so
// this shows only that they are told in time. test/faults/old_leader_loses_writes.py shows what that release does then.
func TestALateCopyStopsTheWritesOfAnOldLeader(t *testing.T) {
	for name, delay := range map[string]func(*stage, *machine){
		"its snapshot is late": func(s *stage, _ *machine) { s.setup.copyTime = time.Hour },
		"its log is late": func(s *stage, last *machine) {
			s.ensnare(func(_, to *host, f *wire.Frame) bool {
				return to == &last.host && slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return m.Kind == wire.Append && len(m.Entries) > 0 })
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, 7, 1, 1, func(w *world) {
				w.setup.profile, w.setup.onDemand, w.setup.pools = scripted, 0, 7
				w.setup.formats = cluster.Formats{Oldest: cluster.BuildFormats.Oldest, Newest: cluster.Format6}
				w.foundAndSettle()
				w.startTraffic()
				w.tell(func(s *stage) { s.mustRestrainOldLeader(t, delay) })
			})
		})
	}
}

func (s *stage) mustRestrainOldLeader(t *testing.T, delay func(*stage, *machine)) {
	s.rest()
	facts := spotMachine(0)
	old := s.running()
	s.addMachine(facts)
	last := s.machines[len(s.machines)-1]
	delay(s, last)
	told := false
	s.ensnare(func(from, to *host, f *wire.Frame) bool {
		told = told || (from == &last.host && s.machineAt(to) == s.leader(s.shard) &&
			slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return m.Kind == wire.Carried }))
		return false
	})
	for _, m := range old {
		s.announce(m, 80*time.Second)
	}
	if s.pass(19 * time.Second); told {
		t.Error("writes stop while there is time")
	}
	if s.pass(3 * time.Second); !told {
		t.Error("the old leader is not restrained")
	}
}
