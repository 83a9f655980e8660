package replica

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAReplicaHaltsOnceAMemberShowsThatItsHistoryWasPassedBy(t *testing.T) {
	for name, c := range map[string]struct {
		show  func(own cluster.History, m *wire.ShardMessage)
		halts bool
	}{
		"its era is refuted":     {func(own cluster.History, m *wire.ShardMessage) { m.Refutes = own.Era() }, true},
		"another era is refuted": {func(own cluster.History, m *wire.ShardMessage) { m.Refutes = own.Era() + 1 }, false},
		"a later version lacks its revival": {func(own cluster.History, m *wire.ShardMessage) {
			m.History = &cluster.History{Version: own.Version, Recovery: own.Recovery}
		}, true},
		"an earlier version lacks its revival": {func(own cluster.History, m *wire.ShardMessage) {
			m.History = &cluster.History{Version: own.Version - 1, Recovery: own.Recovery}
		}, false},
	} {
		n := startLoneNode(t, 1, nil, nil)
		config := &n.Replica(0).state.Config
		config.Version++
		config.Revive(cluster.Revival{At: 1})
		n.Replica(0).kinship.onConfig(config)
		m := wire.ShardMessage{Kind: wire.AskLeader, From: 2, To: 1, Term: 1}
		c.show(config.History(), &m)
		n.Receive(2, &m)
		if n.Halts(0) != c.halts {
			t.Errorf("%s, and it halts: %t", name, n.Halts(0))
		}
	}
}
