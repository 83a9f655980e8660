package detsim

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// stage is the cast of one story: a series of faults too exact for chance to
// find. It starts from a healthy cluster, and the usual checks judge it.
type stage struct {
	*world
	key       *key
	shard     cluster.ShardID
	lead      *machine
	followers []*machine
	// near stays with the leader when that is cut off, and far with the rest.
	near, far *gateway
	// lastStandby is the machine that was last seen to hold the shard's standby.
	lastStandby *machine
}

func (w *world) tellStories() {
	// A recovery that may lose writes stops the traffic, and with it the stories.
	for told := 0; told < 3 && !w.traffic.stopped; told++ {
		w.apart(w.splitAtRest)
		w.tell(pick(w, allStories()...))
	}
	if !w.traffic.stopped && w.chance(overloadChance) {
		w.tell(pick(w, overloadStories()...))
	}
}

func (w *world) tell(story func(*stage)) {
	defer w.drawFromFork(w.current).end()
	defer func() { w.traffic.resting = false }()
	w.noteDealt(story)
	s := &stage{world: w, key: pick(w, w.traffic.keys...), near: w.gateways[0], far: w.gateways[1]}
	w.traffic.resting = w.chance(0.5)
	s.shard = s.key.shard
	s.write(s.near)
	w.awaitHealth("before a story", healTime)
	s.lead = w.leader(s.shard)
	s.followers = slices.DeleteFunc(w.voters(s.shard), func(m *machine) bool { return m == s.lead })
	if s.lead == nil || len(s.followers) != cluster.ReplicationFactor-1 {
		return // the planner has just begun to rebalance
	}
	w.note("story", "%s of shard %d, led by %s, followed by %v", s.key.name, s.shard, s.lead.name, s.followers)
	story(s)
	w.stopFaults()
}

func (s *stage) write(g *gateway) (saved bool) {
	return s.call(g, s.key, s.drawWrite(s.key)).err == nil
}

// start makes a call without waiting for it.
func (s *stage) start(g *gateway, c request) *operation { return s.submit(g, s.key, c, func() {}) }

func (s *stage) mustWrite(check string, limit time.Duration) {
	s.mustServe(check, limit, s.far, s.key, func() request { return s.drawWrite(s.key) })
}

// rest stops the other clients for the rest of the story.
func (s *stage) rest() {
	s.traffic.resting = true
	s.awaitAnswers()
}

// sever cuts some hosts off from the rest.
func (s *stage) sever(inside ...*host) (mend func()) {
	c := &cut{inside: inside, in: true, out: true}
	s.note("fault: partition", "%v", inside)
	s.network.cuts = append(s.network.cuts, c)
	return func() { s.mend(c) }
}

func hostsOf(machines []*machine) (hosts []*host) {
	for _, m := range machines {
		hosts = append(hosts, &m.host)
	}
	return hosts
}

// withhold keeps back the frames that carry one kind of the shard's messages.
func (s *stage) withhold(kind wire.ShardKind) (release func(deliver bool)) {
	return s.ensnare(func(_, _ *host, f *wire.Frame) bool { return s.carries(f, kind) })
}

func (s *stage) carries(f *wire.Frame, kind wire.ShardKind) bool {
	return slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return m.Shard == s.shard && m.Kind == kind })
}

// starve keeps the shard's entries from some followers, which answer all else.
func (s *stage) starve(followers ...*machine) (release func(deliver bool)) {
	return s.ensnare(func(_, to *host, f *wire.Frame) bool {
		return s.carries(f, wire.Append) && slices.Contains(followers, s.machineAt(to))
	})
}

func (s *stage) moveLeader(to *machine) {
	if from := s.leader(s.shard); from != nil {
		s.sendOrder(from, s.shard, wire.MoveLeader, to.id, 0)
	}
}

// awaitSuccessor waits until another machine leads.
func (s *stage) awaitSuccessor(limit time.Duration) bool {
	return s.await(limit, func() bool { return s.leader(s.shard) != nil && s.leader(s.shard) != s.lead })
}

// awaitRemoval waits until a machine is no longer a member.
func (s *stage) awaitRemoval(m *machine, limit time.Duration) bool {
	return s.await(limit, func() bool { return s.ledger(s.shard).newest().On(m.id) == nil })
}

// spare adds a machine that can take another's place.
func (s *stage) spare(m *machine) {
	facts := m.facts
	facts.Addr = ""
	s.addMachine(facts)
}

// announce gives a machine a notice, which is withdrawn at the end of the story at the latest.
func (s *stage) announce(m *machine, notice time.Duration) {
	s.doom(m, notice)
	s.undoAfter(time.Hour, func() {
		m.deadline = 0
		s.notify(m)
	})
}

func (s *stage) restartNow(m *machine) {
	s.note("fault: power loss", "%s", m.name)
	s.crash(m)
	s.boot(m)
}

// keepReading asks a machine for the shard's keys for a while.
func (s *stage) keepReading(m *machine, length time.Duration) {
	for range 8 {
		s.readDirectly(m, s.shard)
		s.pass(length / 8)
	}
}
