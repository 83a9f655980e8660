package detsim

import (
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

const (
	largeValueBytes = 1 << 20
	// slowestLink carries that value to a leader and on to four followers in 3.3 s of the hold's 4.
	slowestLink = 1_600_000

	largeValueCarried = "hazard: a value takes over a second to cross limited links"
	servedByDetour    = "hazard: a call is served though its gateway cannot reach the leader"
)

func (s *stage) carryLargeValue() {
	s.carryAt(pick(s.world, slowestLink, 2*slowestLink, 10*slowestLink))
}

// findLeader has the near gateway write until it goes straight to the leader. That may have just moved, and only a write
// tells the gateway. Or it has been cut off until now, and a write that goes round it crosses one more link.
func (s *stage) findLeader() {
	detour := false
	defer s.ensnare(func(from, _ *host, f *wire.Frame) bool {
		detour = detour || (from == &s.near.host && slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return q.Shard == s.shard && q.Suspect != 0 }))
		return false
	})(false)
	for end := s.now + 5*time.Second; ; s.pass(100 * time.Millisecond) {
		detour = false
		if s.call(s.near, s.key, s.drawWrite(s.key)); !detour {
			return
		} else if s.now > end {
			fail("a gateway still goes round a live leader after the faults", "shard %d", s.shard)
		}
	}
}

// carryAt writes and reads a large value over limited links. It must cross each link once,
// make nobody look dead, and keep no other shard waiting.
func (s *stage) carryAt(rate int) {
	if s.feeds { // a shipper would fetch it too
		return
	}
	s.rest()
	if !s.await(15*time.Second, func() bool { return !s.liveMachineIsSilent() }) {
		fail("a live machine is still taken for dead after the faults", "")
	}
	// The key is outside the history, whose values are short enough to print.
	name, value := "{"+s.key.name+"}large", strings.Repeat("v", largeValueBytes)
	place := func() (term, version uint64) {
		if lead := s.leader(s.shard); lead != nil {
			term = lead.replicas[s.shard].term
		}
		return term, s.ledger(s.shard).newest().Version
	}
	term, version := place()
	// The planner may move the shard or its leader, which may cost another crossing.
	moved := func() bool {
		t, v := place()
		return t != term || v != version
	}
	s.findLeader()
	links, lift := s.limitLinks(rate)
	copies := len(s.ledger(s.shard).newest().Members)
	// The counts run on across the calls, since a member that waits for a snapshot gets the value late.
	before, crossings := links.carried, 0
	for _, c := range []struct {
		write     bool
		words     []string
		crossings int
	}{{true, []string{"SET", name, value}, copies}, {false, []string{"GET", name}, 1}, {true, []string{"GETDEL", name}, copies}} {
		var result *router.Result
		start := s.now
		crossings += c.crossings
		s.near.process.post(func() {
			s.near.router.Submit(router.Call{To: s.owners.Start(s.shard), Write: c.write, Body: command.Body(c.words), Done: func(r router.Result) { result = &r }})
		})
		for result == nil {
			s.useAnotherShard()
			if s.pass(20 * time.Millisecond); s.liveMachineIsSilent() {
				fail("a large value made a machine look dead", "%s at %d bytes a second", c.words[0], rate)
			}
		}
		if moved() {
			break
		}
		s.reachedIf(s.now-start > time.Second, largeValueCarried)
		if s.pass(time.Second); result.Err != nil || (c.words[0] != "SET" && !strings.Contains(string(result.Body), value)) {
			fail("a large value failed on links that could carry it", "%s at %d bytes a second: %v", c.words[0], rate, result.Err)
		}
		if moved() { // while the value was still on its way to the last member
			break
		}
		if carried := links.carried - before; carried > crossings*largeValueBytes+largeValueBytes/2 {
			fail("a large value was sent again", "%s at %d bytes a second took %d bytes", c.words[0], rate, carried)
		}
	}
	lift()
	// If it was left, no later story's small disks would have room, for it or for its copies under way.
	if removed, _ := s.awaitWrite(s.shard, 0, []string{"DEL", name}); removed.Int > 0 {
		s.pass(time.Second)
	}
	s.traffic.resting = false
}

func (s *stage) useAnotherShard() {
	k := pick(s.world, s.traffic.keys...)
	if k.shard == s.shard {
		return
	}
	if op := s.call(s.near, k, s.drawCommand(k)); op.err != nil || op.end-op.start > time.Second {
		fail("a large value kept another shard waiting", "shard %d: %v", k.shard, op)
	}
}

// liveMachineIsSilent reports whether some node takes more nodes for dead than have ever ended.
func (w *world) liveMachineIsSilent() bool {
	running := w.running()
	return slices.ContainsFunc(running, func(m *machine) bool { return m.node.Stats().SilentPeers > len(w.homes)-len(running) })
}

// cutAtRandom cuts links between a gateway, a shard's voters and the on-demand machines,
// one of which is usually the planner. Each is cut in one direction or both.
func (s *stage) cutAtRandom() {
	hosts := []*host{&s.near.host}
	for _, m := range s.machinesWhere(func(m *machine) bool { return m == s.lead || slices.Contains(s.followers, m) || m.facts.OnDemand }) {
		hosts = append(hosts, &m.host)
	}
	fromGateway, fromLeader, fromOthers := pick(s.world, 0, 0.4, 0.8), pick(s.world, 0, 0.4, 0.8), pick(s.world, 0, 0, 0.2)
	var cuts []*cut
	for i, a := range hosts {
		for _, b := range hosts[i+1:] {
			share := fromOthers
			if a == &s.near.host {
				share = fromGateway
			} else if a == &s.lead.host || b == &s.lead.host {
				share = fromLeader
			}
			if s.chance(share) {
				c := &cut{inside: []*host{a}, outside: []*host{b}, in: s.chance(0.7)}
				c.out = !c.in || s.chance(0.5)
				cuts = append(cuts, c)
			}
		}
	}
	s.serveDespite(cuts, 8*time.Second)
}

// serveDespite requires, from the moment of some cuts, that no call fails while the gateway
// can reach a voter that can reach a majority.
func (s *stage) serveDespite(cuts []*cut, length time.Duration) {
	for _, c := range cuts {
		s.note("fault: partial partition", "%v from %v (inbound %t, outbound %t)", c.inside, c.outside, c.in, c.out)
	}
	s.network.cuts = append(s.network.cuts, cuts...)
	for end := s.now + length; s.now < end && s.withinReach(); s.pass(s.between(0, 300*time.Millisecond)) {
		op := s.call(s.near, s.key, s.drawCommand(s.key))
		if op.err != nil && s.withinReach() {
			fail("a partial partition cost a request", "shard %d: %v", s.shard, op)
		}
		leader := s.leader(s.shard)
		s.reachedIf(op.err == nil && leader != nil && !s.linked(&s.near.host, &leader.host), servedByDetour)
	}
	for _, c := range cuts {
		s.mend(c)
	}
}

func (s *stage) linked(a, b *host) bool { return s.network.open(a, b) && s.network.open(b, a) }

// withinReach reports whether the near gateway can reach a voter that can reach a majority.
func (s *stage) withinReach() bool {
	config := s.ledger(s.shard).newest()
	return slices.ContainsFunc(config.Members, func(member cluster.Member) bool {
		voter := &s.homes[member.Node].host
		reached := config.Select(func(m *cluster.Member) bool { return s.linked(voter, &s.homes[m.Node].host) })
		return votes(&member) && config.Quorum(reached) && s.linked(&s.near.host, voter)
	})
}
