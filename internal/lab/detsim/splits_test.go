package detsim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// The cluster of most of these stories has one root. So its first child is shard 1.
const parent, child cluster.ShardID = 0, 1

// cradle is a stage with a sender of its own, which chooses each request's shard, depth and number.
type cradle struct {
	*stage
	sender  host
	seq     uint64
	floor   uint64
	replies map[uint64]wire.Reply
}

const cradleSession cluster.NodeID = 77

func (*cradle) Advance(cluster.Now)  {}
func (*cradle) Flush() time.Duration { return math.MaxInt64 }

func (c *cradle) Receive(f *wire.Frame) {
	for _, r := range f.Replies {
		c.replies[r.Seq] = r
	}
}

func inCradle(t *testing.T, play func(*cradle)) { inCradleOf(t, 1, play) }

func inCradleOf(t *testing.T, roots int, play func(*cradle)) {
	t.Parallel()
	for seed := uint64(1); seed <= seeds(3); seed++ {
		inFleet(t, seed, 6, 1, roots, func(w *world) {
			w.setup.profile, w.setup.onDemand, w.setup.copyTime, w.setup.replaceTime = scripted, 0, 20*time.Millisecond, 10*time.Second
			w.found()
			w.startTraffic()
			w.awaitHealth("before a story", healTime)
			s := &stage{world: w, key: w.traffic.keys[0], lead: w.leader(parent), near: w.gateways[0], far: w.gateways[1]}
			s.followers = slices.DeleteFunc(w.voters(parent), func(m *machine) bool { return m == s.lead })
			c := &cradle{stage: s, sender: w.newHost("sender"), floor: 1, replies: map[uint64]wire.Reply{}}
			w.newProcess(&c.sender).logic = c
			c.rest()
			c.send(c.request(parent, true, command.Body([]string{"_flush", "", "all"})))
			play(c)
			w.heal()
		})
	}
}

// keyIn returns the nth key that the first split leaves to a shard.
func (c *cradle) keyIn(shard cluster.ShardID, n int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("key", n, ":", i); c.spec.Hashes(shard, 1).Has(cluster.Hash([]byte(key))) {
			return key
		}
	}
}

// request returns a new one for a shard as it is now.
func (c *cradle) request(shard cluster.ShardID, write bool, body []byte) wire.Request {
	c.seq++
	deadline := c.sender.process.clocks().Wall.Add(time.Minute)
	return wire.Request{Seq: c.seq, Attempt: 1, Shard: shard, Depth: c.splits.depths[shard], Write: write, Floor: c.floor, Deadline: deadline, Body: body}
}

func body(text string) []byte { return command.Body(strings.Fields(text)) }

func (c *cradle) post(m *machine, q wire.Request) {
	p := c.sender.process
	delete(c.replies, q.Seq)
	p.Send(cluster.Contact{ID: m.id, Addr: m.facts.Addr}, &wire.Frame{Header: wire.Header{Cluster: c.spec.ID, From: cradleSession, To: m.id, Wall: p.clocks().Wall}, Requests: []wire.Request{q}})
}

// send repeats a request to its shard's leader until that gives a final answer.
func (c *cradle) send(q wire.Request) (reply wire.Reply) {
	if !c.await(10*time.Second, func() (answered bool) {
		if m := c.leader(q.Shard); m != nil {
			c.post(m, q)
			c.await(time.Second, func() bool { reply, answered = c.replies[q.Seq]; return answered })
		}
		return answered && slices.Contains([]wire.Status{wire.OK, wire.Split, wire.Late, wire.Attested, wire.Moved}, reply.Status)
	}) {
		fail("a half does not serve", "shard %d last said %+v", q.Shard, reply)
	}
	return reply
}

func (c *cradle) do(shard cluster.ShardID, text string) string {
	return strings.TrimSpace(string(c.send(c.request(shard, true, body(text))).Body))
}

func (c *cradle) expect(check string, shard cluster.ShardID, text, want string) {
	if got := c.do(shard, text); got != want {
		fail(check, "shard %d answers %q with %q, not %q", shard, text, got, want)
	}
}

func (c *cradle) step(s wire.Step) { c.send(c.request(parent, true, s.Append(nil))) }

func (c *cradle) splitsWithin(limit time.Duration) bool {
	return c.await(limit, func() bool {
		if len(c.splits.children) == 0 {
			c.orderSplit(parent)
		}
		return c.await(100*time.Millisecond, func() bool { return c.leader(child) != nil })
	})
}

func (c *cradle) split() {
	if !c.splitsWithin(20 * time.Second) {
		fail("a healthy shard does not split", "")
	}
}

// splitAtRest splits once the sweep is done, and has the child take a write. The split is then the
// parent's last entry. A later one would store its commit, and make some logs longer than others.
func (c *cradle) splitAtRest(write string) {
	defer c.silencePlanner()(false) // or it moves a leader, which logs an entry
	defer c.destroy(c.machines[len(c.machines)-1])
	var before uint64
	applied := func() uint64 { return c.lead.replicas[parent].applied }
	if !c.await(5*time.Minute, func() bool {
		before = applied()
		c.pass(10 * time.Second)
		return applied() == before
	}) {
		fail("an idle shard goes on logging", "")
	}
	c.split()
	c.do(child, write)
	if applied() > before+2 { // the shard's time, and the split
		fail("a parent at rest logs more than its split", "from %d to %d", before, applied())
	}
}

// exclude keeps from some machines all messages of the child, and all orders to fetch it.
func (c *cradle) exclude(machines ...*machine) (release func(deliver bool)) {
	return c.ensnare(func(_, to *host, f *wire.Frame) bool {
		return slices.Contains(machines, c.machineAt(to)) &&
			(slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool {
				return m.Shard == child && m.Kind != wire.PreVote && m.Kind != wire.AskLeader
			}) ||
				slices.ContainsFunc(f.Control, func(m wire.Control) bool { order, ok := m.(*wire.Fetch); return ok && order.Shard == child }))
	})
}

// orderFetch tells a member to get a snapshot of the present depth, as its leader might.
func (c *cradle) orderFetch(m *machine, shard cluster.ShardID) {
	c.operator.send(m, &wire.Fetch{
		Shard: shard, Depth: 1, Replica: m.replicas[parent].replica.ID(), MinIndex: c.lead.replicas[shard].applied, Sources: []cluster.NodeID{c.lead.id},
	})
}

func (c *cradle) stallCheckpoints(stalled bool) {
	for _, m := range c.machines {
		m.health.checkpointsStall = stalled
	}
}

func TestARepeatIsAnsweredByTheShardThatHadIt(t *testing.T) {
	inCradle(t, func(c *cradle) {
		incr := body("INCR " + c.keyIn(child, 0))
		forgotten := c.request(parent, true, incr)
		c.send(forgotten)
		c.floor = c.seq + 1
		taken, lost := c.request(parent, true, incr), c.request(parent, true, incr)
		first := c.send(taken)
		c.split()
		if again := c.send(taken); again.Status != wire.OK || string(again.Body) != string(first.Body) || c.send(forgotten).Status != wire.Late {
			fail("a write that took effect is sent on to the child", "%+v", again)
		}
		if reply := c.send(lost); reply.Status != wire.Split || reply.Depth != 1 {
			fail("a request of an old depth is not told of the split", "%+v", reply)
		}
		if next := c.send(c.request(child, true, incr)); string(next.Body) != ":3\r\n" || next.Index <= first.Index {
			fail("a child does not go on from its parent's rows and stamps", "%+v after %+v", next, first)
		}
	})
}

func TestAReadOfAnOldDepthIsRefused(t *testing.T) {
	inCradle(t, func(c *cradle) {
		read, poll := c.request(parent, false, body("_count")), c.request(parent, false, body("_count"))
		poll.Attempt, poll.Poll.Want = 0, wire.WantValue
		c.split()
		for _, q := range []wire.Request{read, poll} {
			if reply := c.send(q); reply.Status != wire.Split {
				fail("a request of an old depth is not told of the split", "%+v", reply)
			}
		}
	})
}

func TestNoLockCrossesASplit(t *testing.T) {
	inCradle(t, func(c *cradle) {
		var share command.Share
		share.Add(0, command.Words("INCR", c.keyIn(child, 0)))
		id, now := wire.TxnID{Session: 1, Number: 1}, c.sender.process.clocks().Wall
		c.step(wire.Step{Kind: wire.Prepare, ID: id, Birth: uint64(now), Patience: wire.MaxPatience, Body: share.PrepareBody(resp.RESP2)})
		if c.splitsWithin(2 * time.Second) {
			fail("a shard splits under a lock", "")
		}
		c.expect("a split that waits for a lock holds other writes", parent, "INCR "+c.keyIn(child, 1), ":1")
		c.step(wire.Step{Kind: wire.Decide, ID: id})
		c.split()
		c.expect("a transaction is lost in a split", child, "INCR "+c.keyIn(child, 0), ":2")
	})
}

func TestAChildHasHeardOfItsParentsCut(t *testing.T) {
	inCradle(t, func(c *cradle) {
		c.step(wire.Step{Kind: wire.Announce, Cut: 9})
		c.split()
		if cut := c.leader(child).replicas[child].replica.Transactions().Cut(); cut != 9 {
			fail("a child has not heard of a backup", "its cut is %d", cut)
		}
	})
}

func TestAChildSurvivesACrashBeforeItsFirstCheckpoint(t *testing.T) {
	inCradle(t, func(c *cradle) {
		incr := "INCR " + c.keyIn(child, 0)
		c.do(parent, incr)
		c.stallCheckpoints(true)
		c.splitAtRest(incr)
		voters, term := c.voters(child), c.leader(child).replicas[child].term
		for _, m := range voters {
			c.kill(m)
		}
		c.stallCheckpoints(false)
		kept := 0
		for _, m := range voters {
			c.boot(m)
			for _, r := range m.node.Replicas() {
				if r.Shard() == child && r.Term() == term && !r.Doubtful() {
					kept++
				}
			}
		}
		if kept < promisedPools {
			fail("a child forgets its vote or its admission", "%d have kept both", kept)
		}
		c.expect("a child forgets a saved write", child, incr, ":3")
	})
}

func TestAnOldDiskBearsADoubtfulChild(t *testing.T) {
	inCradle(t, func(c *cradle) {
		m := c.followers[0]
		c.do(parent, "INCR "+c.keyIn(child, 0))
		c.pass(time.Second)
		before := m.image.clone()
		c.split()
		c.do(child, "INCR "+c.keyIn(child, 0))
		c.crash(m)
		m.image, c.nemesis.everRolledBack = before, []*machine{m}
		delete(m.replicas, child)
		c.boot(m)
		c.restartNow(c.lead) // whose successor does not know how far the disk had been, and so sends it the log
		if !c.await(10*time.Second, func() bool { return m.replicas[child] != nil }) || c.reached[bornDoubtful] == 0 {
			fail("an old disk's child counts at once", "%v", m.replicas[child])
		}
	})
}

func TestANodeRefusesAChildThatItWillBear(t *testing.T) {
	inCradle(t, func(c *cradle) {
		m := c.followers[0]
		release := c.starve(m)
		c.split()
		c.orderFetch(m, child)
		c.pass(time.Second)
		release(true)
	})
}

func TestMembersThatMissASplitStillVoteInTheChild(t *testing.T) {
	inCradle(t, func(c *cradle) {
		incr, absent := "INCR "+c.keyIn(child, 0), c.followers[:2]
		c.do(parent, incr)
		feed, include := c.starve(absent...), c.exclude(absent...)
		c.split()
		c.do(child, incr)
		for _, m := range absent {
			c.orderFetch(m, parent)
		}
		if !c.await(5*time.Second, func() bool {
			return !slices.ContainsFunc(absent, func(m *machine) bool { return m.replicas[parent].replica.Config().Depth == 0 })
		}) {
			fail("a member takes no snapshot from after a split", "")
		}
		c.destroy(c.leader(child))
		feed(false)
		include(false)
		c.expect("a child forgets a saved write", child, incr, ":3")
	})
}

func TestARecoveryFromBeforeASplitKeepsItsDepth(t *testing.T) {
	inCradle(t, func(c *cradle) {
		c.setup.profile = beyond
		for _, shard := range []cluster.ShardID{parent, child} {
			c.do(parent, "_in 3 INCR "+c.keyIn(shard, 0))
		}
		c.pass(time.Second)
		m := c.followers[0]
		mend := c.sever(&m.host)
		c.split()
		version := c.ledger(parent).newest().Version
		for _, other := range c.voters(parent) {
			if other != m {
				c.destroy(other)
			}
		}
		mend()
		for _, shard := range c.shards() {
			facts := m.replicas[shard].replica.Facts()
			c.ledger(shard).rebuilds = []uint64{version}
			c.order(m, &wire.Rebuild{Replica: facts, Term: facts.Term, Version: version, NextID: facts.Config.NextID, Depth: 1})
			if c.pass(100 * time.Millisecond); m.replicas[parent].replica.Config().Depth != 1 {
				fail(twoOwners, "a recovery has undone a split")
			}
		}
		c.awaitHealth("after a recovery", healTime)
		for _, shard := range c.shards() {
			c.expect("a recovery loses what its survivor had", shard, "_in 3 INCR "+c.keyIn(shard, 0), ":2")
			c.expect("a half miscounts its keys", shard, "_count", ":1")
		}
	})
}

// Each checkpoint of the simulated disk checks the bytes.
func TestTheHalvesAreCountedWhileWritesGoOn(t *testing.T) {
	inCradle(t, func(c *cradle) {
		const keys = 40
		large := strings.Repeat("v", 30<<10)
		for n := range keys {
			c.do(parent, fmt.Sprint("_in ", n%2, " SET ", c.keyIn(child, n), " ", large))
		}
		c.workTime = 10 * time.Millisecond
		var churn func()
		churn = func() {
			if n := c.rand.IntN(keys); len(c.splits.children) == 0 {
				write := fmt.Sprintf(pick(c.world, "DEL %s", "SET %s v", "APPEND %s more"), c.keyIn(pick(c.world, parent, child), n))
				c.post(c.lead, c.request(parent, true, body(fmt.Sprint("_in ", n%2, " ", write))))
				c.after(3*time.Millisecond, churn)
			}
		}
		churn()
		c.pass(100 * time.Millisecond)
		c.split()
		c.workTime = 0
		for _, shard := range c.shards() {
			census, _ := command.Reply(c.send(c.request(shard, true, command.Body([]string{"_census", "", "stored"}))).Body)
			for db := range 2 {
				exists := fmt.Sprint("_in ", db, " EXISTS")
				for n := range keys {
					exists += " " + c.keyIn(shard, n)
				}
				c.expect("a half miscounts its keys", shard, exists, fmt.Sprint(":", census.Items[1+2*db].Int))
			}
		}
	})
}

// silencePlanner gives the planning to a machine that holds nothing, and keeps its orders back.
func (c *cradle) silencePlanner() (release func(deliver bool)) {
	c.addMachine(onDemandMachine(0))
	defer c.pass(time.Second)
	return c.ensnare(func(from, _ *host, f *wire.Frame) bool {
		return from != &c.operator.host && slices.ContainsFunc(f.Control, func(m wire.Control) bool { _, ok := m.(*wire.Order); return ok })
	})
}

// replace moves the parent from one machine to a new one.
func (c *cradle) replace(m *machine) {
	c.spare(m)
	heir, id := c.machines[len(c.machines)-1], m.replicas[parent].replica.ID()
	if !c.await(time.Minute, func() bool {
		c.sendOrder(c.leader(parent), parent, wire.AddReplica, heir.id, id)
		return c.awaitRemoval(m, time.Second)
	}) {
		fail("a member that is replaced stays", "")
	}
}

func TestMembersThatTheParentHasRemovedStillVoteInTheChild(t *testing.T) {
	inCradle(t, func(c *cradle) {
		incr, absent := "INCR "+c.keyIn(child, 0), c.followers[:2]
		c.do(parent, incr)
		thaw := c.silencePlanner()
		mend := c.ensnare(func(from, to *host, _ *wire.Frame) bool {
			return slices.Contains(hostsOf(absent), from) || slices.Contains(hostsOf(absent), to)
		})
		c.split()
		c.replace(absent[0])
		c.replace(absent[1])
		c.destroy(c.leader(child))
		mend(false)
		thaw(true)
		c.expect("a child forgets a saved write", child, incr, ":2")
	})
}

func TestAMemberThatSavedASplitKeepsTheChildsRows(t *testing.T) {
	inCradle(t, func(c *cradle) {
		m := c.followers[0]
		include := c.exclude(m)
		tell := c.ensnare(func(_, to *host, f *wire.Frame) bool {
			return to == &m.host && len(f.Shard) > 0 && c.lead.replicas[parent].replica.Config().Depth > 0
		})
		c.split()
		c.do(parent, "INCR "+c.keyIn(parent, 0))
		c.orderFetch(m, parent)
		if !c.await(time.Second, func() bool { return m.replicas[child] != nil }) || m.replicas[child].replica.Hollow() {
			fail("a member has thrown away rows that it helped to save", "")
		}
		tell(false)
		include(false)
	})
}

func TestAHalfIsNotDroppedUntilTheSplitIsStored(t *testing.T) {
	inCradle(t, func(c *cradle) {
		m := c.followers[0]
		defer c.silencePlanner()(false)
		for _, half := range []cluster.ShardID{child, parent} {
			c.do(parent, "SET "+c.keyIn(half, 0)+" "+strings.Repeat("v", c.setup.checkpointBytes))
			c.pass(time.Second)
		}
		// The checkpoint of the split has to wait for this one.
		m.health.checkpointsStall = true
		c.do(parent, "SET "+c.keyIn(parent, 0)+" "+strings.Repeat("v", c.setup.checkpointBytes))
		c.pass(time.Second)
		c.split()
		c.replace(m)
		c.pass(time.Second)
		m.health.checkpointsStall = false
		c.pass(time.Second)
	})
}

func TestASlowLastStepGivesWayToWrites(t *testing.T) {
	inCradle(t, func(c *cradle) {
		incr := "INCR " + c.keyIn(parent, 0)
		c.do(parent, incr)
		defer c.silencePlanner()(false)
		// If every step is slow, a leader may hand over before it comes to the last.
		for _, delay := range []*time.Duration{&c.lastStepTime, &c.stepTime} {
			*delay = time.Second
			for end := c.now + 5*time.Second; c.now < end; c.pass(20 * time.Millisecond) {
				c.orderSplit(parent)
				began := c.now
				if c.do(parent, incr); c.now-began > 300*time.Millisecond {
					fail("a split holds a write for too long", "%v", c.now-began)
				}
			}
			*delay = 0
		}
		if c.reached[slowLastStep] == 0 {
			fail("a split never comes to its last step", "")
		}
		c.split()
	})
}

func TestAChildsEventsDoNotPassItsParents(t *testing.T) {
	t.Parallel()
	s := &depot{world: newWorld(1, traced()), fronts: map[*process]*front{}}
	s.judged(t, func() {
		const roots = 6
		s.setup = s.drawSetup()
		s.setup.profile, s.setup.clients, s.setup.shards = mixed, 0, roots
		s.found()
		s.startTraffic()
		events := s.startEvents()
		s.pass(2 * time.Second)
		release := s.ensnare(func(_, _ *host, f *wire.Frame) bool {
			return slices.ContainsFunc(f.Control, func(c wire.Control) bool {
				e, ok := c.(*wire.Errand)
				return ok && e.Delivery != nil && e.Delivery.Received == 0 && e.Delivery.Shard < roots
			})
		})
		s.quiet = true
		for range 60 {
			key := fmt.Sprint("timeout:", len(events.keys))
			events.keys = append(events.keys, &sent{at: s.now, saved: true})
			s.ask("set " + key + " v px 20000")
		}
		if !s.await(15*time.Second, func() bool {
			for root := range cluster.ShardID(roots) {
				if s.splits.depths[root] == 0 {
					s.orderSplit(root)
				}
			}
			s.pass(200 * time.Millisecond)
			return len(s.splits.children) == roots
		}) {
			fail("a healthy shard does not split", "")
		}
		s.pass(25 * time.Second)
		release(false)
		s.pass(10 * time.Second)
		events.check()
	})
}

func TestALockEndsThoughARecoveryHasUndoneItsHome(t *testing.T) {
	inCradleOf(t, 2, func(c *cradle) {
		const whole, home = 1, 3
		c.setup.profile = beyond
		m := c.leader(whole)
		facts := m.replicas[whole].replica.Facts()
		c.ledger(whole).rebuilds = []uint64{facts.Config.Version}
		c.order(m, &wire.Rebuild{Replica: facts, Term: facts.Term, Version: facts.Config.Version, NextID: facts.Config.NextID, KnowsSplits: true})
		for _, other := range slices.DeleteFunc(facts.Config.VoterNodes(), func(id cluster.NodeID) bool { return id == m.id })[:2] {
			c.destroy(c.homes[other])
		}
		c.awaitHealth("after a recovery", healTime)
		var share command.Share
		share.Add(0, command.Words("INCR", c.keyIn(parent, 0)))
		birth := uint64(c.sender.process.clocks().Wall)
		c.step(wire.Step{Kind: wire.Prepare, ID: wire.TxnID{Session: 1, Number: 1}, Home: home, Birth: birth, Patience: time.Second, Body: share.PrepareBody(resp.RESP2)})
		c.expect("a transaction commits without its home", parent, "INCR "+c.keyIn(parent, 0), ":1")
	})
}

// The split has copied a deleted set's place in the queue to the first hash of a child that is never born.
func TestASplitThatIsGivenUpLeavesNoRows(t *testing.T) {
	inCradle(t, func(c *cradle) {
		defer c.silencePlanner()(false)
		key := c.keyIn(child, 0)
		c.pass(20 * time.Second)
		_, _ = c.awaitWrite(parent, 0, numbered("SADD "+key, 20*manyMembers, "#"))
		c.lastStepTime = time.Second
		c.do(parent, "DEL "+key)
		c.orderSplit(parent)
		if c.pass(time.Minute); c.reached[slowLastStep] == 0 || len(c.splits.children) > 0 {
			t.Fatal("no split was given up")
		}
		if stored := c.storedBytes(c.lead, parent); stored > 0 {
			fail(neverFreed, "%d bytes", stored)
		}
	})
}

// The new member's stored state is the snapshot that it was sent, which is blank. The power fails before it has logged a record of the child.
func TestANewMemberBearsAChildThatVotesAfterAPowerLoss(t *testing.T) {
	inCradle(t, func(c *cradle) {
		defer c.silencePlanner()(false)
		c.replace(c.followers[0])
		heir := c.machines[len(c.machines)-1]
		c.stallCheckpoints(true)
		c.split()
		c.do(parent, "INCR "+c.keyIn(parent, 0)) // so that the split's commit is durable
		c.pass(500 * time.Millisecond)
		c.stallCheckpoints(false)
		c.crash(heir)
		if first := slices.IndexFunc(heir.image.Log, func(r disk.LogRecord) bool { return r.Shard == child }); first >= 0 {
			heir.image.Log = heir.image.Log[:first]
		}
		c.boot(heir)
		if s := heir.replicas[child]; s == nil || s.replica.Facts().Damaged {
			t.Errorf("it has no vote in the child, of which it has a replica: %t", s != nil)
		}
	})
}
