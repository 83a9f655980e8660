package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Only the machine that stays has been upgraded. The others stand for release 0.8 by their formats alone, so
// this shows only that they are told in time. test/faults/upgrades/old_leader_loses_writes.py shows what that release does then.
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
			for _, apart := range []time.Duration{4 * time.Second, 0} {
				inFleet(t, 1, 7, 1, 1, func(w *world) {
					w.setup.profile, w.setup.onDemand, w.setup.pools = scripted, 0, 7
					w.setup.formats = cluster.Formats{Oldest: cluster.BuildFormats.Oldest, Newest: cluster.Format6}
					w.foundAndSettle()
					w.startTraffic()
					w.tell(func(s *stage) { s.mustRestrainOldLeader(t, delay, apart) })
				})
			}
		})
	}
}

// mustRestrainOldLeader has the others go some time before the leader. With one deadline for all, no write is to wait.
func (s *stage) mustRestrainOldLeader(t *testing.T, delay func(*stage, *machine), apart time.Duration) {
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
	leader := s.leader(s.shard)
	s.announce(leader, 80*time.Second)
	for _, m := range slices.DeleteFunc(old, func(m *machine) bool { return m == leader }) {
		s.announce(m, 80*time.Second-apart)
	}
	if s.pass(19 * time.Second); told {
		t.Error("writes stop while there is time")
	}
	if s.pass(3 * time.Second); !told && apart > 0 {
		t.Error("the old leader is not restrained")
	} else if told && apart == 0 {
		t.Error("writes stop though the old leader counts on no doomed survivor")
	}
}
