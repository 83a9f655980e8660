package detsim

import (
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	standbyPromoted      = "state: a standby is promoted"
	standbyBuilt         = "state: a standby is added"
	standbysToggled      = "fault: standbys turned on or off"
	standbyLost          = "hazard: a standby is lost with its machine"
	standbyCalledEarly   = "hazard: a standby is called up before it has caught up"
	standbyPromotedAgain = "hazard: a voter that became the standby is promoted again"
	standbyBesideParking = "hazard: a standby is promoted in a shard that is short of voters"
	standbyOutrun        = "hazard: a standby is outrun by its shard's writers"
	laggardOrdered       = "hazard: a standby that is behind is ordered to replace a voter that is needed"

	// standbyTime is how long standbys may take to settle in an idle cluster. A planner
	// leaves a shard whose standby was dropped alone for a minute, and so a pool that has lost machines.
	standbyTime = 150 * time.Second
	// replacementWait is how long standbys may wait for a lost machine to be replaced.
	replacementWait = 10 * time.Minute
)

// standby returns the running machine of a shard's standby, or nil.
func (w *world) standby(shard cluster.ShardID) *machine {
	config := w.ledger(shard).newest()
	if i := config.Standby(); i >= 0 {
		if m := w.homes[config.Members[i].Node]; m.up() && m.id == config.Members[i].Node {
			return m
		}
	}
	return nil
}

// witnessStandby looks at what a change of configuration did with the standby.
func (w *world) witnessStandby(l *ledger, before, after *cluster.Config) {
	if i := after.Standby(); i >= 0 {
		w.reachedIf(before.Version > 0 && before.Member(after.Members[i].ID) == nil, standbyBuilt)
	}
	i := before.Standby()
	if i < 0 {
		return
	}
	was := before.Members[i]
	switch now := after.Member(was.ID); {
	case now == nil:
		w.reachedIf(w.homes[was.Node].gone, standbyLost)
	case now.Role == cluster.Incoming:
		w.reached[standbyPromoted]++
		w.reachedIf(before.Voters(cluster.Incoming) < cluster.ReplicationFactor || after.Parked(), standbyBesideParking)
		w.reachedIf(slices.ContainsFunc(l.configs, func(c cluster.Config) bool { return c.Version < before.Version && votes(c.Member(was.ID)) }), standbyPromotedAgain)
	case !now.Standby:
		w.reached[standbyCalledEarly]++
	}
}

// toggleStandbys gives the command to whichever machine another takes for its planner, and does not wait for the outcome.
func (w *world) toggleStandbys(m *machine) {
	if d, ok := ask[*wire.Description](w, m, &wire.Describe{}); ok && w.homes[d.Planner] != nil {
		on := w.chance(0.5)
		w.note(standbysToggled, "%s: %t", w.homes[d.Planner].name, on)
		w.nemesis.toggled = true
		w.operator.send(w.homes[d.Planner], &wire.SetStandbys{On: on})
	}
}

// setStandbys has every cell's planner take the command.
func (w *world) setStandbys(on bool) {
	w.note("standbys", "%t", on)
	for cell := range w.cells() {
		if !w.await(10*time.Second, func() bool {
			d := insist[*wire.Description](w, pick(w, w.inCell(cell)...), &wire.Describe{})
			if w.homes[d.Planner] == nil {
				return false
			}
			done, ok := ask[*wire.Done](w, w.homes[d.Planner], &wire.SetStandbys{On: on})
			return ok && done.Error == ""
		}) {
			fail("no planner takes the command for standbys", "cell %d", cell)
		}
	}
	w.setup.standbys, w.nemesis.toggled = on, false
}

// swapStandby has the standby of one of a machine's shards change places with a voter, whatever state either is in.
func (w *world) swapStandby(m *machine) {
	if shard, ok := w.shardOn(m); ok && w.leader(shard) != nil {
		w.sendOrder(w.leader(shard), shard, wire.Promote, 0, pick(w, w.ledger(shard).newest().Members...).ID)
	}
}

// awaitStandbys requires of a whole and idle cluster that each shard which can have a
// standby has one with its leader's rows, and that none has one if they are turned off.
func (w *world) awaitStandbys() {
	if w.nemesis.toggled {
		w.setStandbys(w.chance(0.75)) // a command given amid faults may or may not have held
	}
	limit := standbyTime
	// In a siege, a replacement that came before its machine went is not taken for one.
	if w.setup.profile == siege || slices.ContainsFunc(w.shards(), w.awaitsAnchor) {
		limit += replacementWait
	}
	var p problem
	if !w.await(limit, func() bool {
		if p = w.standbyProblem(); p.kind != "" {
			w.cancelDrains()
			w.pass(100 * time.Millisecond)
		}
		return p.kind == ""
	}) {
		fail("at rest: "+p.kind, "still so after %v: %s", limit, p.detail)
	}
}

func (w *world) awaitsAnchor(shard cluster.ShardID) bool {
	return slices.ContainsFunc(w.ledger(shard).newest().Members, w.awaited)
}

func (w *world) standbyProblem() problem {
	if p := w.trueProblem(); p.kind != "" {
		return p
	}
	ready := 0
	for _, shard := range w.shards() {
		config, m, lead := w.ledger(shard).newest(), w.standby(shard), w.leader(shard)
		detail := fmt.Sprintf("shard %s: %s", shardName(shard), configText(config))
		switch {
		case w.awaitsAnchor(shard):
			return problem{"an anchor is awaited for ever", detail}
		case m == nil && w.setup.standbys && w.hasRoomForStandby(shard):
			return problem{"a shard lacks a standby", detail}
		case m == nil:
			continue
		case !w.setup.standbys:
			return problem{"a standby stays although they are turned off", detail}
		case m.facts.OnDemand || w.votesInPool(shard, m.facts.Pool):
			return problem{"a standby is not in a spot pool of its own", detail}
		case m.replicas[shard].applied != lead.replicas[shard].applied:
			return problem{"a standby stays behind", detail}
		case w.digestRows(m, m.replicas[shard].replica) != w.digestRows(lead, lead.replicas[shard].replica):
			fail("a standby's rows differ from its leader's", "%s", detail)
		}
		ready++
	}
	reported := 0
	for cell := range w.cells() {
		status, p := w.askStatus(cell)
		if status == nil {
			return p
		}
		reported += status.Shards.Standbys
	}
	if reported != ready {
		return problem{"the planners miscount the standbys", fmt.Sprint(reported, " of ", ready)}
	}
	return problem{}
}

func (w *world) votesInPool(shard cluster.ShardID, pool cluster.PoolID) bool {
	return slices.ContainsFunc(w.ledger(shard).newest().Members, func(m cluster.Member) bool { return votes(&m) && w.truePool(m.Node) == pool })
}

// hasRoomForStandby reports whether a shard's cell has a spot machine in a pool without any of its voters.
// One that holds twice the mean takes no standby.
func (w *world) hasRoomForStandby(shard cluster.ShardID) bool {
	spot, replicas := slices.DeleteFunc(w.inCell(w.cellOf(shard)), func(m *machine) bool { return m.facts.OnDemand }), 0
	for _, m := range spot {
		replicas += len(m.replicas)
	}
	return slices.ContainsFunc(spot, func(m *machine) bool {
		return !w.votesInPool(shard, m.facts.Pool) && len(m.replicas)*len(spot) < 2*replicas
	})
}

// promoteLaggard has the standby called up, by an order or a deadline, while it and two voters get
// no entries. The voter that it is to replace is then one of the three that save each write.
func (s *stage) promoteLaggard() {
	standby, needed := s.standby(s.shard), s.followers[2]
	if standby == nil {
		return
	}
	release := s.starve(standby, s.followers[0], s.followers[1])
	s.write(s.near)
	s.pass(1500 * time.Millisecond)
	// The planner may have moved the shard meanwhile.
	if member := s.ledger(s.shard).newest().On(needed.id); s.leader(s.shard) == s.lead && s.standby(s.shard) == standby && votes(member) {
		s.reached[laggardOrdered]++
		s.sendOrder(s.lead, s.shard, wire.Promote, 0, member.ID)
		for range 4 {
			s.pass(100 * time.Millisecond)
			s.mustWrite("a standby that was behind stalled its shard", maxStall)
		}
	}
	release(false)
}

// loseVoterAndStandby swaps the standby in, and loses it and a voter at some step of that.
func (s *stage) loseVoterAndStandby() {
	standby := s.standby(s.shard)
	if standby == nil {
		return
	}
	s.sendOrder(s.lead, s.shard, wire.Promote, 0, s.followers[0].replicas[s.shard].replica.ID())
	s.pass(s.between(0, 6*(s.setup.networkDelay+s.setup.syncTime)))
	s.loseSilently(standby)
	s.loseSilently(pick(s.world, s.lead, s.followers[0], s.followers[1]))
	s.mustWrite("a shard stalled after losing a voter and its standby", hold)
}

// outrunStandby writes a shard faster than its standby's link. The writers must keep their rate, and the standby must go.
func (s *stage) outrunStandby() {
	s.rest()
	standby := s.standby(s.shard)
	if standby == nil {
		return
	}
	id := s.ledger(s.shard).newest().On(standby.id).ID
	b, lift := s.outrunLinks(s.machinesWhere(func(m *machine) bool { return m != standby }))
	isStandby := func() bool {
		member := s.ledger(s.shard).newest().Member(id)
		return member != nil && member.Standby
	}
	if !s.await(10*time.Second, func() bool { return !isStandby() }) {
		fail("a standby that is outrun stays", "shard %d", s.shard)
	}
	// The planner may have made it a voter instead, which does slow the writers.
	if s.ledger(s.shard).newest().Removed(id) {
		s.reached[standbyOutrun]++
		if b.failure != nil || b.slowest > time.Second {
			fail("a standby held up its shard's writers", "shard %d: a write took %v, and the first error was %v", s.shard, b.slowest, b.failure)
		}
	}
	s.nemesis.installs = nil
	lift()
	b.remove()
	s.traffic.resting = false
}
