package detsim

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// These stories park a shard on one voter, and bring that voter's disk back
// once the shard has grown again and taken writes. It must serve nothing.

// parkingNotice is too short for any copy that parkOnLeader allows.
const parkingNotice = 4 * time.Second

// withStandby adds the shard's standby to some machines. A shard parks only if that is doomed too.
func (s *stage) withStandby(doomed []*machine) []*machine {
	if m := s.standby(s.shard); m != nil && !slices.Contains(doomed, m) {
		return append(slices.Clone(doomed), m)
	}
	return doomed
}

// parkOnLeader dooms some machines and the standby, and returns the leader's disk once it is the only voter, or else nil.
func (s *stage) parkOnLeader(doomed []*machine) *image {
	copyTime := s.setup.copyTime
	s.setup.copyTime = 15 * time.Second
	defer func() { s.setup.copyTime = copyTime }()
	for _, m := range s.withStandby(doomed) {
		s.announce(m, parkingNotice)
	}
	if !s.await(parkingNotice, func() bool {
		config := s.ledger(s.shard).newest()
		return !config.Joint() && config.Voters(cluster.Incoming) == 1 && votes(config.On(s.lead.id))
	}) {
		return nil
	}
	s.pass(200 * time.Millisecond)
	return s.lead.image.clone()
}

// rollBackLeader restarts the story's leader on an old disk, cut off with some others, and reads from it.
func (s *stage) rollBackLeader(backup *image, hazard string, with ...*host) {
	mend := s.sever(append(with, &s.lead.host, &s.operator.host)...)
	s.reachedIf(s.restartSpoilt("fault: old disk", s.lead, func() { s.lead.image = backup }), hazard)
	s.keepReading(s.lead, 6*time.Second)
	mend()
}

func (s *stage) rollBackLoneVoter() {
	if backup := s.parkOnLeader(s.followers); backup != nil {
		s.stopFaults()
		s.awaitHealth("after notices were withdrawn", healTime)
		s.write(s.far)
		s.rollBackLeader(backup, loneVoterRolledBack)
	}
}

// rollBackBesideStaleWitness leaves the voter one machine, which agrees that all others were reclaimed.
func (s *stage) rollBackBesideStaleWitness() {
	witness := pick(s.world, s.machinesWhere(func(m *machine) bool { return m.replicas[s.shard] == nil })...)
	if witness == nil {
		return
	}
	if backup := s.parkOnLeader(s.machinesWhere(func(m *machine) bool { return m != witness && m != s.lead })); backup != nil {
		mend := s.sever(&witness.host)
		s.stopFaults()
		s.pass(8 * time.Second)
		s.write(s.far)
		mend()
		s.rollBackLeader(backup, staleWitness, &witness.host)
	}
}

// rollBackAfterSecondParking leaves no machine that knows of the later writes, which only an operator may give up.
func (s *stage) rollBackAfterSecondParking() {
	backup := s.parkOnLeader(s.followers)
	s.stopFaults()
	s.awaitHealth("after notices were withdrawn", healTime)
	s.write(s.far)
	others := slices.DeleteFunc(s.members(s.shard), func(m *machine) bool { return m == s.lead })
	if backup == nil || s.parkOnLeader(others) == nil {
		return
	}
	s.pass(others[0].deadline - s.now)
	for _, m := range others {
		s.reclaim(m)
	}
	s.note(lastCopyRolledBack, "%s", s.lead.name)
	s.nemesis.everRolledBack = append(s.nemesis.everRolledBack, s.lead)
	s.crash(s.lead)
	s.lead.image = backup
	s.boot(s.lead)
	s.keepReading(s.lead, operatorDelay)
	s.stopFaults()
	s.pass(operatorDelay)
	s.recoverCells()
}
