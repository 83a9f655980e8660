package cluster

import (
	"math/rand/v2"
	"testing"
)

func randomConfig(rnd *rand.Rand) Config {
	for {
		c := Config{NextID: 100}
		for i := range 1 + rnd.IntN(8) {
			role := []Role{Voter, Voter, Voter, Learner, Incoming, Outgoing}[rnd.IntN(6)]
			c.Members = append(c.Members, Member{ID: ReplicaID(i + 1), Node: NodeID(i + 1), Pool: PoolID(rune('a' + rnd.IntN(9))), Role: role})
		}
		if c.Validate() == nil {
			return c
		}
	}
}

func everySet(c *Config, visit func(MemberSet)) {
	for set := range MemberSet(1 << len(c.Members)) {
		visit(set)
	}
}

func TestSavedWritesOutliveAPoolAndACrash(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 1))
	saving := 0
	for range 300 {
		c := randomConfig(rnd)
		everySet(&c, func(set MemberSet) {
			if !c.Saves(set) {
				return
			}
			saving++
			if c.Parked() || !c.Quorum(set) {
				t.Fatalf("%b saves in %+v", set, c)
			}
			for _, pool := range c.Members {
				for _, crashed := range c.Members {
					left := set & c.Select(func(m *Member) bool { return m.Role != Learner && m.Pool != pool.Pool && m.ID != crashed.ID })
					if left == 0 {
						t.Fatalf("%b in %+v is lost with pool %s and replica %d", set, c, pool.Pool, crashed.ID)
					}
				}
			}
		})
	}
	if saving == 0 {
		t.Fatal("no set ever saved")
	}
}

func TestQuorumDespiteOneMeetsEveryQuorumInAnHonestVoter(t *testing.T) {
	rnd := rand.New(rand.NewPCG(2, 2))
	for range 60 {
		c := randomConfig(rnd)
		everySet(&c, func(present MemberSet) {
			doubtful := present & MemberSet(rnd.Uint32())
			if !c.QuorumDespiteOne(present&^doubtful, doubtful) {
				if c.Quorum(present &^ doubtful) {
					t.Fatalf("sure quorum %b refused in %+v", present&^doubtful, c)
				}
				return
			}
			everySet(&c, func(earlier MemberSet) {
				for forgetful := range c.Members {
					honest := present &^ (doubtful & MemberSet(0).With(forgetful))
					if c.Quorum(earlier) && earlier&honest == 0 {
						t.Fatalf("%b (doubtful %b) misses quorum %b in %+v", present, doubtful, earlier, c)
					}
				}
			})
		})
	}
}

func TestValidateRefusesTwoVotersInAPool(t *testing.T) {
	c := Config{NextID: 3, Members: []Member{{ID: 1, Node: 1, Pool: "a", Role: Voter}, {ID: 2, Node: 2, Pool: "a", Role: Incoming}}}
	if c.Validate() == nil {
		t.Error("two voters of one pool share the incoming half")
	}
	c.Members[0].Role = Outgoing
	if err := c.Validate(); err != nil {
		t.Errorf("a swap within a pool: %v", err)
	}
}
