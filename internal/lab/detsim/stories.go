package detsim

import (
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func allStories() []func(*stage) {
	return append([]func(*stage){
		(*stage).wakeDeposedLeader, (*stage).readAtFreshLeader, (*stage).delayTransfer, (*stage).deposeInTransfer,
		(*stage).returnRemovedMember, (*stage).forgetWrite, (*stage).rollBackLoneVoter, (*stage).divergeLog,
		(*stage).noticeWithLaggards, (*stage).failIdleLeader, (*stage).evacuateIdle, (*stage).hangLeaderDisk,
		(*stage).retryElsewhere, (*stage).renewAcrossExpiry, (*stage).setClocksBack, (*stage).partitionForLong,
		(*stage).restartBetweenRivals, (*stage).cutPowerInMove, (*stage).losePoolAndOne, (*stage).serveAroundCut,
		(*stage).rollBackBesideStaleWitness, (*stage).rollBackAfterSecondParking, (*stage).salvageInAPartition,
		(*stage).carryLargeValue, (*stage).cutAtRandom, (*stage).fillDisks, (*stage).churnAtRandom, (*stage).slowLeader, (*stage).slowEverywhere,
		(*stage).expireUnderOverload, (*stage).wakeToALifetime, (*stage).slewLeaderClock, (*stage).cutOffFastVoters, (*stage).leapLeaderCounter,
		(*stage).promoteLaggard, (*stage).loseVoterAndStandby, (*stage).stopGatewayHoldingLocks, (*stage).backUpAmidTransfers, (*stage).upsetTransactions, (*stage).crowdOneGateway, (*stage).countTogether,
	}, append(voiceStories(), revivalStories()...)...)
}

// wakeDeposedLeader pauses a leader in the middle of a read. It wakes to the
// old confirmations, a new read and an order, and hears nothing of its successor.
func (s *stage) wakeDeposedLeader() {
	release := s.withhold(wire.ReadIndexReply)
	s.readDirectly(s.lead, s.shard)
	s.pass(4 * s.setup.networkDelay)
	resume := s.lead.process.pause(s.chance(0.5))
	mend := s.sever(&s.lead.host, &s.operator.host)
	s.write(s.far)
	s.readDirectly(s.lead, s.shard)
	s.sendOrder(s.lead, s.shard, wire.AddReplica, pick(s.world, s.running()...).id, s.followers[0].replicas[s.shard].replica.ID())
	s.pass(s.setup.networkDelay)
	release(true)
	resume()
	s.keepReading(s.lead, 300*time.Millisecond)
	mend()
}

// readAtFreshLeader replaces a leader before it can say that a write has
// committed, and holds up the successor's first entry.
func (s *stage) readAtFreshLeader() {
	s.write(s.near)
	release := s.withhold(wire.Append)
	s.restartNow(s.lead)
	if s.awaitSuccessor(time.Second) {
		s.keepReading(s.leader(s.shard), 100*time.Millisecond)
	}
	release(true)
}

// delayTransfer delivers the order to take over when the leader has gone back to work.
func (s *stage) delayTransfer() {
	sent, term := false, s.lead.replicas[s.shard].term
	release := s.ensnare(func(_, _ *host, f *wire.Frame) bool {
		order := s.carries(f, wire.TimeoutNow)
		sent = sent || order
		return order
	})
	s.moveLeader(s.followers[0])
	s.pass(300 * time.Millisecond)
	s.write(s.near)
	stayed := s.leader(s.shard) == s.lead && s.lead.replicas[s.shard].term == term
	release(true)
	s.keepReading(s.lead, 8*(s.setup.networkDelay+s.setup.syncTime))
	s.reachedIf(stayed && sent && s.followers[0].replicas[s.shard] != nil, lateTransfer)
}

// deposeInTransfer freezes a leader that is handing over, and later makes it leader again.
func (s *stage) deposeInTransfer() {
	var resume func()
	release := s.ensnare(func(from, _ *host, f *wire.Frame) bool {
		if resume == nil && from == &s.lead.host && s.carries(f, wire.TimeoutNow) {
			resume = from.process.pause(true)
			return true
		}
		return false
	})
	s.moveLeader(s.followers[0])
	s.pass(200 * time.Millisecond)
	if release(false); resume == nil {
		return
	}
	deposed := s.awaitSuccessor(2 * time.Second)
	resume()
	s.pass(500 * time.Millisecond)
	s.moveLeader(s.lead)
	s.pass(500 * time.Millisecond)
	s.reachedIf(deposed && s.leader(s.shard) == s.lead, deposedInTransfer)
	s.mustWrite("writes stay refused after a broken leadership transfer", maxStall)
}

// returnRemovedMember lets a member that was replaced in its absence campaign among restarted nodes.
func (s *stage) returnRemovedMember() {
	absent := pick(s.world, s.lead, s.followers[0])
	s.spare(absent)
	mend := s.sever(&absent.host)
	s.awaitRemoval(absent, 15*time.Second)
	s.blackout(nil)
	s.stopFaults()
	mend()
	s.keepReading(absent, time.Second)
}

// forgetWrite saves a write on three voters only. One then forgets it, and is left with the two that never had it.
func (s *stage) forgetWrite() {
	forgetful, other := s.followers[0], s.followers[1]
	backup := pick(s.world, forgetful.image.clone(), forgetful.image.clone(), emptyImage())
	release := s.starve(s.followers[2:]...)
	saved := s.write(s.near)
	mend := s.sever(&s.lead.host, &other.host, &s.near.host)
	release(false)
	spoilt := s.restartSpoilt("fault: old disk", forgetful, func() { forgetful.image = backup })
	s.reachedIf(saved && spoilt, forgetfulVoter)
	s.call(s.far, s.key, s.key.read())
	mend()
}

// divergeLog leaves a leader with entries that never commit, while the others write until their logs are cut.
func (s *stage) divergeLog() {
	mend := s.sever(&s.lead.host, &s.near.host)
	s.start(s.near, s.drawWrite(s.key))
	for end := s.now + 3*time.Second; s.now < end; s.pass(20 * time.Millisecond) {
		s.write(s.far)
	}
	mend()
}

// noticeWithLaggards gives the leader a notice while two of its followers get no entries.
func (s *stage) noticeWithLaggards() {
	release := s.starve(s.followers[:2]...)
	s.reachedIf(s.write(s.near), successorsLagged)
	s.announce(s.lead, 30*time.Second)
	for range 4 {
		s.mustWrite("a leadership transfer to a lagging voter stalled its shard", maxStall)
		s.pass(100 * time.Millisecond)
	}
	release(false)
}

// failIdleLeader requires an election with no request to prompt it.
func (s *stage) failIdleLeader() {
	s.rest()
	release := s.starve(s.followers[0])
	s.reachedIf(s.write(s.near), idleFailover)
	s.pass(s.between(0, time.Second))
	s.loseSilently(s.lead)
	release(false)
	if s.lead.gone && !s.awaitSuccessor(maxStall) {
		fail("an idle shard stayed without a leader", "shard %d", s.shard)
	}
}

func (s *stage) evacuateIdle() {
	s.rest()
	s.spare(s.lead)
	s.pass(time.Second)
	const notice = 30 * time.Second // leadership transfers are spread over half of it
	s.announce(s.lead, notice)
	if !s.await(notice/2, func() bool { return s.leader(s.shard) != s.lead }) || !s.awaitSuccessor(maxStall) {
		fail("a doomed leader kept an idle shard", "shard %d", s.shard)
	}
	s.reachedIf(s.awaitRemoval(s.lead, 15*time.Second), idleEvacuation)
}

func (s *stage) hangLeaderDisk() {
	ailment := pick(s.world, &s.lead.health.hung, &s.lead.health.noInodes)
	*ailment = true
	s.note("fault: hung disk", "%s: %+v", s.lead.name, s.lead.health)
	s.reached[leaderDiskHung]++
	for range 8 {
		s.mustWrite("a leader's hung disk stalled its shard", maxStall)
		s.pass(500 * time.Millisecond)
	}
	if s.leader(s.shard) == s.lead {
		fail("a leader with a hung disk stayed in office", "shard %d, %s", s.shard, s.lead.name)
	}
	*ailment = false
}

// retryElsewhere loses a write's reply, overwrites the key and moves the shard before the retry lands.
func (s *stage) retryElsewhere() {
	s.spare(s.lead)
	s.pass(time.Second)
	release := s.ensnare(func(_, to *host, f *wire.Frame) bool { return to == &s.near.host && len(f.Replies) > 0 })
	first := s.start(s.near, s.drawWrite(s.key))
	s.pass(4 * (s.setup.networkDelay + s.setup.syncTime))
	resume := s.near.process.pause(true)
	s.write(s.far)
	s.announce(s.lead, 30*time.Second)
	s.awaitRemoval(s.lead, 2*time.Second)
	release(false)
	resume()
	s.finish(first)
	s.call(s.far, s.key, s.key.read())
}

// setClocksBack reads a key until it has expired, and again when every clock says that it has not.
func (s *stage) setClocksBack() {
	s.rest()
	k := pick(s.world, slices.DeleteFunc(slices.Clone(s.traffic.keys), func(k *key) bool { return k.kind != session })...)
	set := s.call(s.near, k, request{verb: "SET", value: fmt.Sprint("v", s.traffic.clock), expires: s.now + 400*time.Millisecond})
	expired := s.await(time.Second, func() bool { return s.call(s.near, k, k.read()).reply == null })
	s.reachedIf(set.err == nil && expired, expiryBeforeSetback)
	s.note("fault: every clock goes back", "")
	for _, m := range s.running() {
		m.jump = -time.Minute
		s.undoAfter(time.Hour, func() { m.jump = 0 })
	}
	if m := s.leader(k.shard); m != nil {
		s.restartNow(m)
	}
	s.pass(500 * time.Millisecond)
	s.call(s.far, k, k.read())
}

// partitionForLong splits the fleet until each side has given the other up, or even forgotten it.
func (s *stage) partitionForLong() {
	s.rest()
	inside := []*host{&s.lead.host, &s.near.host}
	for _, m := range s.machinesWhere(func(*machine) bool { return s.chance(0.3) }) {
		inside = append(inside, &m.host)
	}
	mend, length := s.sever(inside...), 70*time.Second
	if s.chance(0.1) {
		length = 12 * time.Minute
	}
	s.pass(65 * time.Second)
	if d, ok := ask[*wire.Description](s.world, s.followers[0], &wire.Describe{}); ok {
		s.reachedIf(slices.ContainsFunc(d.Machines, func(m cluster.Machine) bool { return m.Gone }), sidesGaveUp)
	}
	s.pass(length - 65*time.Second)
	s.write(s.far)
	s.write(s.near)
	mend()
}

// restartBetweenRivals restarts a voter after one candidate's request for its vote, and before another's for the same term.
func (s *stage) restartBetweenRivals() {
	var candidates []*host
	nth := func(n int) func(bool) {
		return s.ensnare(func(from, _ *host, f *wire.Frame) bool {
			if s.carries(f, wire.Vote) && !slices.Contains(candidates, from) {
				candidates = append(candidates, from)
			}
			return s.carries(f, wire.Vote) && slices.Index(candidates, from) == n
		})
	}
	first, second, votes := nth(0), nth(1), s.withhold(wire.VoteReply)
	mend := s.sever(&s.lead.host)
	s.await(2*time.Second, func() bool { return len(candidates) >= 2 })
	first(true)
	s.pass(3 * s.setup.syncTime)
	if i := slices.IndexFunc(s.followers, func(m *machine) bool { return !slices.Contains(candidates, &m.host) }); i >= 0 {
		s.restartNow(s.followers[i])
	}
	second(true)
	votes(true)
	s.write(s.far)
	mend()
}

// cutPowerInMove drains a member, and cuts the power during or just after each install and deletion that follows.
func (s *stage) cutPowerInMove() {
	s.spare(s.followers[0])
	s.pass(time.Second)
	s.announce(s.followers[0], 30*time.Second)
	for end := s.now + 5*time.Second; s.now < end; s.pass(s.setup.syncTime / 4) {
		for _, m := range s.machines {
			d := m.drive
			during := len(d.changes) > 0 && d.changes[0].underway && d.changes[0].kind.moves()
			after := d.last != nil && d.last.kind.moves() && s.now-d.lastDone < s.setup.syncTime/2
			if m.up() && (during || after) && s.chance(0.25) && s.withinPromise(harm{restarted: []*machine{m}}) {
				s.restartNow(m)
			}
		}
	}
}

// losePoolAndOne takes all that the first promise allows, at once and unannounced.
func (s *stage) losePoolAndOne() {
	lost := s.machinesWhere(func(m *machine) bool { return m.facts.Pool == s.followers[0].facts.Pool || m == s.lead })
	s.write(s.near)
	if !s.withinPromise(harm{lost: lost}) {
		return // the directory may have several voters in that pool
	}
	s.note(poolAndOneLost, "%v", lost)
	for _, m := range lost {
		s.destroy(m)
	}
	s.mustWrite("a shard stalled after losing a pool and a machine", hold)
}

// serveAroundCut requires service while a member stays partly cut off, since a majority can still talk.
func (s *stage) serveAroundCut() {
	c := &cut{inside: []*host{&pick(s.world, s.lead, s.lead, s.followers[0]).host}, in: s.chance(0.7)}
	c.out = !c.in || s.chance(0.5)
	for _, m := range s.followers[s.rand.IntN(len(s.followers)+1):] {
		c.outside = append(c.outside, &m.host)
	}
	s.note(lastingCut, "%v from %v (inbound %t, outbound %t)", c.inside, c.outside, c.in, c.out)
	s.network.cuts = append(s.network.cuts, c)
	for range 10 {
		s.mustWrite("a shard stalled though only one member was cut off", hold)
		s.mustServe("a shard stalled though only one member was cut off", hold, s.near, s.key, s.key.read)
		s.pass(time.Second)
	}
	s.mend(c)
}
