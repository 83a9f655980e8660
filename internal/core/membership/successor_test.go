package membership

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestCheckSuccessor(t *testing.T) {
	// A configuration is a letter for each id: voter, learner, incoming, outgoing, or "-" once removed.
	config := func(version uint64, roles string) *cluster.Config {
		c := &cluster.Config{Version: version, NextID: cluster.ReplicaID(len(roles) + 1)}
		for i, letter := range roles {
			if role, ok := map[rune]cluster.Role{'v': cluster.Voter, 'l': cluster.Learner, 'i': cluster.Incoming, 'o': cluster.Outgoing}[letter]; ok {
				c.Members = append(c.Members, cluster.Member{ID: cluster.ReplicaID(i + 1), Node: cluster.NodeID(i + 1), Pool: cluster.PoolID(rune('a' + i)), Role: role})
			}
		}
		return c
	}
	for _, c := range []struct {
		old, next string
		allowed   bool
	}{
		{"vvv", "vvvl", true}, {"vvvl", "vvv-", true}, {"vvvl", "vvoi", true}, {"vvoi", "vvlv", true},
		{"vvvl", "vvvv", false}, {"vvv", "vvl", false}, {"vvv", "vv-", false}, {"vvoi", "vvvl", false}, {"vvoi", "vv-v", false},
		{"vvoi", "vvlvl", false}, {"vvoi", "volv", false}, {"vvv-", "vvvl", false}, {"vvv-", "vvv", false}, {"vvvvvl", "vvvvvi", false},
	} {
		if err := CheckSuccessor(config(1, c.old), config(2, c.next)); (err == nil) != c.allowed {
			t.Errorf("%s to %s: %v; want allowed %t", c.old, c.next, err, c.allowed)
		}
	}
	if CheckSuccessor(config(1, "vvv"), config(3, "vvvl")) == nil {
		t.Error("a version was skipped")
	}
}
