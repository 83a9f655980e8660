package replica

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A child inherits the term on its parent's disk, though its own begin at the split's.
func TestALeaderListsItsRevivalOnceInAnyTerm(t *testing.T) {
	w := newStory(t)
	w.narrate("OK", "cluster 5 5", "send 1 SET k v")
	for _, m := range w.machines {
		r := m.host.Replica(0)
		r.outset.unlisted, r.outset.term = true, 100
	}
	w.narrate("OK", "send 1 SET k v", "wait 300ms")
	for _, m := range w.machines {
		if c := m.host.Replica(0).Config(); len(c.Revivals) != 1 {
			t.Fatalf("version %d lists %d revivals", c.Version, len(c.Revivals))
		}
	}
}

// A copy of the cell has listed its revival in an entry at which this replica has applied another. One that did so later is only ahead.
func TestAReplicaFollowsNoLeaderOfAnotherHistory(t *testing.T) {
	for _, ahead := range []uint64{0, 1} {
		n := startLoneNode(t, 1, nil, nil)
		if _, follows := hearRevival(n.Host, ahead); follows != (ahead > 0) {
			t.Errorf("with a revival %d entries ahead it follows: %t", ahead, follows)
		}
	}
}

// hearRevival has a replica hear a leader whose revival is some entries past its own last, and reports whether it follows.
func hearRevival(h *Host, ahead uint64) (other cluster.History, follows bool) {
	r := h.Replica(0)
	config, term := r.state.Config, r.Term()
	config.Version++
	config.Revive(cluster.Revival{At: 1, Index: r.Applied() + ahead})
	other = config.History()
	h.Receive(2, &wire.ShardMessage{Kind: wire.Heartbeat, From: 2, To: 1, Term: term + 1, Era: other.Era(), History: &other})
	return other, r.Term() > term
}

func TestAnAdmittedReplicaPutsOffARevivalWhileAMemberHasATwin(t *testing.T) {
	n := startLoneNode(t, 1, nil, nil)
	n.Replica(0).voice.doubt = 0
	n.Roster.Self().Outbid = 7
	if _, follows := hearRevival(n.Host, 1); follows {
		t.Error("it follows at once")
	}
}

// Its configuration is the one that the other history went on from, so only its log shows that it is no earlier stage.
func TestAStrayThatHasAppliedPastARevivalHasPassedItBy(t *testing.T) {
	for _, ahead := range []uint64{0, 1} {
		n := startLoneNode(t, 1, nil, nil)
		other, _ := hearRevival(n.Host, ahead)
		if passed := other.StraysFrom(*n.Replica(0).strayHistory()); passed != (ahead == 0) {
			t.Errorf("a revival %d entries ahead is passed by: %t", ahead, passed)
		}
	}
}
