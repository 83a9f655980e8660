package replica

import (
	"testing"
	"time"
)

func TestALeaderThatHasSteppedDownSaysSoWhenAsked(t *testing.T) {
	team := newTeam(t, 1, 1)
	former, follower := team.members[0].Replica(0), team.members[1].Replica(0)
	term := former.Term()
	former.leader.stepDown("the test")
	former.drain()
	follower.audit()
	team.run(20*time.Millisecond, 0)
	if follower.Term() == term && follower.election.Leader() == former.ID() {
		t.Errorf("%v still follows %v", follower, former)
	}
}
