package membership

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestOnlySoundMembersThatStayAreSafe(t *testing.T) {
	c := &cluster.Config{Members: []cluster.Member{
		{Role: cluster.Voter}, {Role: cluster.Voter}, {Role: cluster.Incoming}, {Role: cluster.Learner},
		{Role: cluster.Outgoing, Retired: true}, {Role: cluster.Learner, Retired: true},
	}}
	allButFirst := c.Select(func(m *cluster.Member) bool { return m != &c.Members[0] })
	if got := CountSafe(c, allButFirst); got != (Safe{Voters: 2, Learners: 1}) || got.Copies() != 3 {
		t.Errorf("counted %+v", got)
	}
}
