package admin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// config has a member for each role, on the node with the same number.
func config(version uint64, roles ...cluster.Role) cluster.Config {
	c := cluster.Config{Version: version, NextID: cluster.ReplicaID(len(roles) + 1)}
	for i, role := range roles {
		c.Members = append(c.Members, cluster.Member{ID: cluster.ReplicaID(i + 1), Node: cluster.NodeID(i + 1), Pool: cluster.PoolID(fmt.Sprint(i)), Role: role})
	}
	return c
}

func voters(n int) cluster.Config {
	return config(1, slices.Repeat([]cluster.Role{cluster.Voter}, n)...)
}

func TestPlan(t *testing.T) {
	const v, in, out, learner = cluster.Voter, cluster.Incoming, cluster.Outgoing, cluster.Learner
	type facts = []wire.ReplicaFacts
	old := wire.ReplicaFacts{Doubtful: true, OldDisk: true}
	for _, c := range []struct {
		name   string
		config cluster.Config
		// Replica i survives on node i. Only those in alive are given.
		alive facts
		from  cluster.NodeID // zero if it needs no rebuilding
		loss  Loss
	}{
		{"a majority survives", voters(5), facts{{}, {}, {}}, 0, NoLoss},
		{"it has a leader", voters(5), facts{{HasLeader: true}}, 0, NoLoss},
		{"two of five", voters(5), facts{{LastTerm: 1, LastIndex: 9}, {LastTerm: 2, LastIndex: 5}}, 2, SavedElsewhere},
		{"two of four", voters(4), facts{{LastIndex: 9}, {LastIndex: 5}}, 1, NoLoss},
		{"one of three", voters(3), facts{{}}, 1, UnknownConfig},
		{"one of two", voters(2), facts{{}}, 1, NoLoss},
		{"three, one of them restarted", voters(5), facts{{}, {}, {Doubtful: true, LastIndex: 1}}, 3, SavedElsewhere},
		{"four, all restarted", voters(5), slices.Repeat(facts{{Doubtful: true}}, 4), 1, SavedElsewhere},
		{"three, one of them damaged", voters(5), facts{{Damaged: true}, {}, {}}, 2, SavedElsewhere},
		{"a majority, one of them unreadable", voters(5), facts{{Unreadable: true}, {}, {}}, 0, NoLoss},
		{"two of four, the longer log unreadable", voters(4), facts{{LastIndex: 9, Unreadable: true}, {LastIndex: 5}}, 2, SavedElsewhere},
		{"only a learner", config(1, learner, v, v, v), facts{{}}, 1, SavedElsewhere},
		{"one half of a joint configuration", config(1, out, v, v, v, v, in), facts{{}, {}, {}}, 1, NoLoss},
		{"a change in the log", voters(4), facts{{Later: []cluster.Config{config(2, v, v, v, v, v)}}, {}}, 1, SavedElsewhere},
		{"a change that would strand them", voters(3), facts{{Later: []cluster.Config{config(2, v, v, v, v)}}, {}}, 1, NoLoss},
		{"all restarted, two on old disks", voters(5), facts{old, old, {Doubtful: true}, {Doubtful: true}, {Doubtful: true}}, 0, NoLoss},
		{"all restarted, three on old disks", voters(5), facts{old, old, old, {Doubtful: true, LastIndex: 1}, {Doubtful: true}}, 4, SavedElsewhere},
		{"a newer applied configuration", voters(5), facts{{}, {LastIndex: 3, Config: config(4, v, v, v)}}, 0, NoLoss},
	} {
		t.Run(c.name, func(t *testing.T) {
			var survivors []Survivor
			for i, f := range c.alive {
				if f.Replica = cluster.ReplicaID(i + 1); f.Config.Version == 0 {
					f.Config = c.config
				}
				survivors = append(survivors, Survivor{Node: cluster.NodeID(i + 1), Inspection: wire.Inspection{Replicas: facts{f}}})
			}
			repairs := append(Plan(roots(0), survivors), Repair{})
			if got := repairs[0]; got.Node != c.from || got.Loss != c.loss {
				t.Fatalf("from node %d with %q, want node %d with %q", got.Node, got.Loss, c.from, c.loss)
			}
		})
	}
}

func TestPlanOutbidsEverySurvivor(t *testing.T) {
	repairs := Plan(roots(3, 4), []Survivor{
		{Node: 1, Inspection: wire.Inspection{Replicas: []wire.ReplicaFacts{{Shard: 3, Replica: 1, Term: 2, LastTerm: 2, Config: voters(5)}, {Shard: 4, Replica: 8, Term: 6}}}},
		{Node: 2, Inspection: wire.Inspection{Replicas: []wire.ReplicaFacts{{Shard: 3, Replica: 2, Term: 7, LastTerm: 1, Config: voters(5), Later: []cluster.Config{{Version: 2, NextID: 9}}}}}},
	})
	if r := repairs[0]; r.Node != 1 || r.Rebuild.Term != 7 || r.Rebuild.Version != 2 || r.Rebuild.NextID != 9 || !slices.Equal(r.Absent, []cluster.NodeID{3, 4, 5}) {
		t.Errorf("shard 3: %+v", r)
	}
	if r := repairs[1]; r.Node != 2 || r.Loss != AllLost || r.Shard() != 4 || r.Rebuild.Replica.Replica != 0 || r.Rebuild.Term != 6 {
		t.Errorf("shard 4, of which only an empty replica survives: %+v", r)
	}
}

func TestPlanOutbidsARecoveryThatLeftNoTrace(t *testing.T) {
	at := func(time cluster.Millis) wire.Rebuild {
		return Plan(roots(0), []Survivor{{Node: 1, Inspection: wire.Inspection{Time: time}}})[0].Rebuild
	}
	// A rebuild leaps by 1<<20, and the shard then goes through as many changes again.
	const used = 2 << 20
	first, second := at(1e12), at(1e12+3000)
	if second.Term <= first.Term+used || second.Version <= first.Version+used || second.NextID <= first.NextID+used {
		t.Errorf("%+v comes 3 s after %+v", second, first)
	}
}

// Two commands at once, of which one is ahead, must not each recreate a shard on another machine.
func TestAnEmptyShardsHostDoesNotDependOnOtherRepairs(t *testing.T) {
	shards, survivors := roots(0, 1), []Survivor{{Node: 1}, {Node: 2}, {Node: 3}}
	first := Plan(shards, survivors)
	survivors[0].Replicas = []wire.ReplicaFacts{{HasLeader: true}}
	if second := Plan(shards, survivors); len(second) != 1 || second[0].Node != first[1].Node {
		t.Errorf("one plan has shard 1 on node %v, and the next is %+v", first[1].Node, second)
	}
}

// They may have been fenced meanwhile, and the shard rebuilt on the other of the pair.
func TestSurvivorsThatWereOffCannotSayThatNothingIsMissing(t *testing.T) {
	for unled, want := range map[bool]Loss{false: NoLoss, true: Unwitnessed} {
		facts := wire.ReplicaFacts{Replica: 1, Config: voters(2), Unled: unled}
		if got := Plan(roots(0), []Survivor{{Node: 1, Inspection: wire.Inspection{Replicas: []wire.ReplicaFacts{facts}}}}); got[0].Loss != want {
			t.Errorf("got %q, want %q", got[0].Loss, want)
		}
	}
}
