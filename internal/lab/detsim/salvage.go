package detsim

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica"
)

const (
	copySalvaged     = "state: a salvaged copy"
	salvagedToMember = "hazard: a member takes a salvaged log, and its shard's majority returns"
)

// witnessTail notes what a stored state has from a salvage. Its tail is as durable as any entry.
func (w *world) witnessTail(m *machine, l *ledger, state *replica.State) {
	for _, e := range state.Tail {
		id := entryID{e.GetIndex(), e.GetTerm()}
		l.synced[id] = append(l.synced[id], m.id)
	}
	w.reachedIf(state.Replica == cluster.Salvaged, copySalvaged)
	w.reachedIf(state.Replica != cluster.Salvaged && len(state.Tail) > 0 && state.Hard.Commit == state.Applied, salvagedToMember)
}

// salvageInAPartition cuts a doomed leader off with entries that may never commit, beside a voter that lacks them and perhaps
// an idle machine. It hands its log on. Meanwhile the others go on without it, or are frozen, and come back to what it left.
func (s *stage) salvageInAPartition() {
	behind, heir := s.followers[0], s.followers[0]
	if idle := s.machinesWhere(func(m *machine) bool { return m.up() && m.replicas[s.shard] == nil }); len(idle) > 0 && s.chance(0.3) {
		heir = pick(s.world, idle...)
	}
	release := s.starve(behind)
	s.write(s.near)
	mend := s.sever(&s.lead.host, &behind.host, &heir.host, &s.near.host)
	s.start(s.near, s.drawWrite(s.key))
	var resumes []func()
	if s.chance(0.5) {
		for _, m := range s.followers[1:] {
			resumes = append(resumes, m.process.pause(s.chance(0.5)))
		}
	}
	s.await(5*time.Second, func() bool { return !s.lead.replicas[s.shard].leads })
	release(false)
	s.announce(s.lead, time.Minute)
	s.pass(s.between(0, 3*time.Second+2*s.setup.copyTime))
	if s.chance(0.5) && s.withinPromise(harm{restarted: []*machine{heir}}) {
		s.restartNow(heir)
	}
	s.keepReading(heir, s.between(0, time.Second))
	for _, resume := range resumes {
		resume()
	}
	mend()
	s.write(s.far)
}
