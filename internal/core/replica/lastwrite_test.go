package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// holderOfOneWrite returns replica 1, whose log ends with a write at index 2 of term 2.
func holderOfOneWrite(t *testing.T, commit uint64) *loneNode {
	n := startLoneNode(t, 1, nil, nil)
	n.SetFormat(cluster.Format8)
	write := wire.OneEntry(2, 2, raftpb.EntryNormal, entry.AppendTime(nil, 1))
	n.Receive(2, &wire.ShardMessage{Kind: wire.Append, From: 2, To: 1, Term: 2, Index: 1, LogTerm: 1, Commit: commit, Entries: write})
	n.settle()
	return n
}

func TestAReplicaFollowsNoLeaderThatItsCloneElected(t *testing.T) {
	for name, c := range map[string]struct {
		election cluster.Election
		follows  bool
	}{
		"its clone had no such write":      {cluster.Election{WriteTerm: 1, WriteIndex: 1, Voters: [cluster.MaxMembers]cluster.ReplicaID{1, 2, 3}}, false},
		"a longer log is of an older term": {cluster.Election{WriteTerm: 1, WriteIndex: 5, Voters: [cluster.MaxMembers]cluster.ReplicaID{1, 2, 3}}, false},
		"the leader has the write":         {cluster.Election{WriteTerm: 2, WriteIndex: 2, Voters: [cluster.MaxMembers]cluster.ReplicaID{1, 2, 3}}, true},
		"a majority did without it":        {cluster.Election{WriteTerm: 1, WriteIndex: 1, Voters: [cluster.MaxMembers]cluster.ReplicaID{2, 3, 4}}, true},
	} {
		for _, commit := range []uint64{1, 2} {
			config := holderOfOneWrite(t, commit).Replica(0).Config()
			config.Version++
			config.Revive(cluster.Revival{At: 1, Index: 9, Election: c.election})
			history := config.History()
			for when, m := range map[string]wire.ShardMessage{
				"before": {Reviving: true, Elected: &c.election},
				"after":  {Era: history.Era(), History: &history},
			} {
				n := holderOfOneWrite(t, commit)
				m.Kind, m.From, m.To, m.Term = wire.Heartbeat, 3, 1, 3
				n.Receive(3, &m)
				follows := n.Replica(0).Term() == 3
				if follows != c.follows {
					t.Errorf("%s, and entry %d is committed: %s the revival it follows: %t", name, commit, when, follows)
				}
			}
		}
	}
}

func TestAReplicaHaltsAtTheWordOfOneThatItsHistoryHasOvertaken(t *testing.T) {
	n := startLoneNode(t, 1, nil, nil)
	config := &n.Replica(0).state.Config
	config.Version++
	config.Revive(cluster.Revival{At: 1})
	for _, era := range []cluster.Era{77, config.History().Era()} {
		n.Receive(2, &wire.ShardMessage{Kind: wire.AskLeader, From: 2, To: 1, Term: 1, OvertakenBy: era})
		if n.Halts(0) != (era != 77) {
			t.Errorf("at a word about era %d it halts: %t", era, n.Halts(0))
		}
	}
}

// Release 0.9 refuses a state with a field that it does not know.
func TestNoLastWriteIsStoredBeforeTheUpgradeEnds(t *testing.T) {
	n := startLoneNode(t, 1, nil, nil)
	n.SetFormat(cluster.Format7)
	r := n.Replica(0)
	noteLastWrite(r, wire.OneEntry(2, 2, raftpb.EntryNormal, entry.AppendTime(nil, 1))[0])
	if r.state.LastWrite != 0 {
		t.Errorf("the state names write %d", r.state.LastWrite)
	}
}

func TestNoWriteLiesBetweenAnElectionAndItsRevival(t *testing.T) {
	w := newStory(t)
	w.narrate("OK", "cluster 5 5", "send 1 SET k v")
	w.play("poweroff 1 2 3 4 5; start 1 2 3 4 5; load 1ms SET k w")
	for range 5000 {
		w.play("wait 1ms")
		for _, m := range w.machines {
			r := m.host.Replica(0)
			revivals := r.Config().Revivals
			if revivals == nil {
				continue
			}
			if revivals[0].Election.Term == 0 || r.state.LastWrite != revivals[0].Election.WriteIndex {
				t.Errorf("write %d lies before the revival %+v", r.state.LastWrite, revivals[0])
			}
			return
		}
	}
	t.Error("no revival is listed")
}
