package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// In these stories a cell is cloned, and no fact tells a clone from its original. Each true shard then saves one write, and the originals
// lose power. So no disk knows that the write has committed, and the clones' log looks like the later one.

// clonedCell is a cell whose originals and clones are all off.
type clonedCell struct {
	*stage
	originals, clones []*machine
}

// inClonedCell tells a story. It calls beforeWrite between the cloning and the write.
func inClonedCell(t *testing.T, seed uint64, beforeWrite func(*stage), story func(*clonedCell)) {
	inFleet(t, seed, 6, 1, 2, func(w *world) {
		w.setup.onDemand, w.setup.profile, w.promisesOnly = 0, scripted, true
		w.foundAndSettle()
		w.startTraffic()
		c := &clonedCell{stage: afterReplacing(w, 0)}
		c.endTraffic()
		taken := snapshot(c.running())
		c.originals = taken.of
		beforeWrite(c.stage)
		c.count(1)
		c.nemesis.unsealedTwins, c.unobserved = true, true
		for i, m := range c.originals {
			c.crash(m)
			c.clones = append(c.clones, c.makeTwin(m, taken.images[i]))
		}
		c.seeds.fixed = []string{c.clones[0].facts.Addr, c.clones[1].facts.Addr, c.originals[0].facts.Addr}
		c.seeds.only = true
		story(c)
	})
}

func (c *clonedCell) bootAll(machines []*machine, gap time.Duration) {
	for _, m := range machines {
		c.boot(m)
		c.pass(gap)
	}
}

// checkNoOldValue lets a shard halt, but not serve a counter without the write.
func (c *clonedCell) checkNoOldValue() {
	c.pass(20 * time.Second)
	for range 3 {
		c.bootGateway(c.near)
		c.pass(time.Second)
		for _, shard := range c.shards() {
			reply, err := c.awaitWrite(shard, 0, []string{"INCRBY", "{" + c.tagIn(shard) + "}counter", "0"})
			if err == nil && reply.Int != 1 {
				fail(rolledBack, "shard %s counts %d", shardName(shard), reply.Int)
			}
		}
	}
}

// onRevivingLeader calls a function once for each shard, when a clone has won its election and its first entry has reached the followers.
func (c *clonedCell) onRevivingLeader(do func(leader *machine)) {
	seen := map[cluster.ShardID]bool{}
	c.ensnare(func(_, to *host, f *wire.Frame) bool {
		for i := range f.Shard {
			m := &f.Shard[i]
			if m.Kind == wire.AppendReply && !seen[m.Shard] {
				seen[m.Shard] = true
				leader := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return &m.host == to })]
				c.after(0, func() { do(leader) })
			}
		}
		return false
	})
}

func revivalsOf(machines []*machine) (all []cluster.Revival) {
	for _, m := range machines {
		for _, r := range m.node.Replicas() {
			all = append(all, r.Config().Revivals...)
		}
	}
	return all
}

func leaveLeaders(*stage) {}

// moveLeaders gives each true shard the very term, and first entry, that its clones will have.
func moveLeaders(s *stage) {
	for _, shard := range s.shards() {
		leader := s.leader(shard)
		config := leader.replicas[shard].replica.Config()
		next := slices.IndexFunc(config.Members, func(m cluster.Member) bool { return m.Node != leader.id })
		s.operator.send(leader, &wire.Order{Action: wire.MoveLeader, Shard: shard, Version: config.Version, Node: config.Members[next].Node})
	}
	s.pass(100 * time.Millisecond)
}

func TestClonesNeverOverwriteTheLastWriteOfTheirOriginals(t *testing.T) {
	returnInTurn := func(gap time.Duration) func(*clonedCell) {
		return func(c *clonedCell) {
			c.bootAll(c.clones, 0)
			c.pass(unheardFor)
			c.bootAll(c.originals, gap)
		}
	}
	for name, tale := range map[string]struct {
		beforeWrite func(*stage)
		story       func(*clonedCell)
	}{
		"the originals return one by one": {leaveLeaders, returnInTurn(10 * time.Second)},
		"both have the same term":         {moveLeaders, returnInTurn(time.Second)},
		"the clones' first leader dies": {leaveLeaders, func(c *clonedCell) {
			c.onRevivingLeader(func(leader *machine) {
				c.crash(leader)
				c.boot(leader)
			})
			returnInTurn(time.Second)(c)
		}},
		"the clones take writes from their first moment": {leaveLeaders, func(c *clonedCell) {
			c.bootAll(c.clones, 0)
			c.bootGateway(c.near)
			for range 80 {
				for _, shard := range c.shards() {
					c.sendWrite(shard, 0, [][]string{{"SET", c.tagIn(shard), "cloned"}}, func(resp.Value, error) {})
				}
				c.pass(100 * time.Millisecond)
			}
			returnInTurn(time.Second)(c)
		}},
		"the originals return in the midst of the election": {leaveLeaders, func(c *clonedCell) {
			c.onRevivingLeader(func(*machine) {
				for _, m := range c.originals {
					c.boot(m)
				}
			})
			c.bootAll(c.clones, 0)
			c.pass(unheardFor)
		}},
	} {
		for seed := range seeds(4) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				inClonedCell(t, seed, tale.beforeWrite, func(c *clonedCell) {
					tale.story(c)
					c.checkNoOldValue()
				})
			})
		}
	}
}

// The operator does what the status says, and stops the clones. The originals then serve the write.
func TestOriginalsServeTheirLastWriteOnceTheirClonesAreStopped(t *testing.T) {
	for seed := range seeds(2) {
		inClonedCell(t, seed, leaveLeaders, func(c *clonedCell) {
			c.bootAll(c.clones, 0)
			c.pass(unheardFor)
			theirs := revivalsOf(c.clones)
			c.bootAll(c.originals, time.Second)
			c.checkNoOldValue()
			c.seeds.fixed = []string{c.originals[0].facts.Addr, c.originals[1].facts.Addr}
			c.stopClones(c.clones, theirs)
			c.unobserved = true
			c.recoverCells()
			c.pass(30 * time.Second)
			c.count(2)
		})
	}
}

// Only the leader is cloned, and it then logs a write that no other voter gets. Its clone takes its place after a power loss.
// The original sees just what it would if all were clones and that write were saved. So the shard halts until it is stopped.
func TestTermAnUnsavedWriteHaltsAShardThatAClonedVoterRevived(t *testing.T) {
	for seed := range seeds(2) {
		inFleet(t, seed, 6, 1, 1, func(w *world) {
			w.setup.onDemand, w.setup.profile, w.promisesOnly = 0, scripted, true
			w.foundAndSettle()
			w.startTraffic()
			s := afterReplacing(w, 0)
			s.endTraffic()
			s.count(1)
			s.pass(time.Second)
			all, original := s.running(), s.leader(s.shard)
			image := original.image.clone()
			mend := s.sever(&original.host, &s.near.host, &s.far.host, &s.operator.host)
			s.sendWrite(s.shard, 0, [][]string{{"SET", s.tagIn(s.shard), "unsaved"}}, func(resp.Value, error) {})
			s.pass(10 * time.Millisecond)
			for _, m := range all {
				s.crash(m)
			}
			s.pass(2 * hold)
			mend()
			s.nemesis.unsealedTwins, s.unobserved = true, true
			s.addTwin(original, image)
			s.cutPowerOf(slices.DeleteFunc(all, func(m *machine) bool { return m == original }))
			s.count(2)
			s.boot(original)
			s.pass(20 * time.Second)
			if s.tryCount(3) == nil {
				fail("a shard serves beside a write that it may have saved", "")
			}
			s.vanish(original)
			s.pass(40 * time.Second)
			s.count(3)
		})
	}
}
