package membership

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A member is written as its pool, its role (Voter, Learner, In, Out), and marks:
// ! expiring, ~ leaving, $ stranded, x dead, . still copying, - lagging, # refused, r retired, t tie-breaker, s standby. The first one leads,
// and learners replace the last voter.
func parseMembers(text string) (c cluster.Config, conditions []Condition) {
	roles := map[byte]cluster.Role{'V': cluster.Voter, 'L': cluster.Learner, 'I': cluster.Incoming, 'O': cluster.Outgoing}
	var lastVoter cluster.ReplicaID
	for i, word := range strings.Fields(text) {
		has := func(marks string) bool { return strings.ContainsAny(word[2:], marks) }
		m := cluster.Member{ID: cluster.ReplicaID(i + 1), Node: cluster.NodeID(i + 1), Pool: cluster.PoolID(word[:1]), Role: roles[word[1]], Retired: has("r"), TieBreaker: has("t"), Standby: has("s")}
		if m.Role != cluster.Learner {
			lastVoter = m.ID
		} else if !m.Standby {
			m.Replaces = lastVoter
		}
		c.Members, c.NextID = append(c.Members, m), m.ID+1
		conditions = append(conditions, Condition{
			Able: !has("x."), CaughtUp: !has("x.-"), Leaving: has("!~x"), Departing: has("!~"), Expiring: has("!"), Refused: has("#"), Stranded: has("$"),
		})
	}
	return c, conditions
}

func TestNextConfig(t *testing.T) {
	for _, c := range []struct{ story, from, to string }{
		{"a healthy shard rests", "aV bV cV dV eV", ""},
		{"a dead voter is not demoted", "aV bV cV dV eVx", ""},
		{"a learner waits for its copy", "aV bV cV dV eV~ fL.", ""},
		{"a learner is swapped in", "aV bV cV dV eV~ fL", "aV bV cV dV eOr fI"},
		{"it takes the place of its own pool's voter", "aV bV cV dV eV~ bL", "aV bOr cV dV eV bI"},
		{"a doomed learner is not", "aV bV cV dV eV~ fL~", ""},
		{"the joint state is left", "aV bV cV dV eOr fI", "aV bV cV dV eLr fV"},
		{"but not by a leader that would be removed", "aOr bV cV dV eV fI", ""},
		{"the retired are removed", "aV bV cV dV fV eLr", "aV bV cV dV fV"},
		{"four that remain gain nothing by a demotion", "aV bV cV dV eV!", ""},
		{"three that remain become the only voters", "aV bV cV dV! eV!", "aV bV cV dO eO"},
		{"also of four", "aV bV cV dV!", "aV bV cV dO"},
		{"also once the doomed are gone", "aV bV cV- dV!x eV!x", "aV bV cV dO eO"},
		{"also if only one was doomed", "aV bV cV dVx eV!", "aV bV cV dO eO"},
		{"but not without a notice", "aV bV cV dVx eVx", ""},
		{"nor in a shutdown", "aV~$ bV~$ cV~$ dV!$ eV!$", ""},
		{"two that remain park", "aV bV cV! dV! eV!", "aV bV cVt dO eO"},
		{"also if they need to demote nobody", "aV bV cV!", "aV bV cVt"},
		{"one that lags breaks their tie too", "aV bV cV!-", "aV bV cVt"},
		{"unless another has caught up", "aV bV cV!- dV! eV!-", "aV bV cO dVt eO"},
		{"the tie-breaker stays while it answers", "aV bV cV!t dL! eL!", ""},
		{"and no longer", "aV bV cVxt dLx eLx", "aV bV cO dL eL"},
		{"with it, one that remains does without the other", "aV bVx cV!t", "aV bO cO"},
		{"it saves writes again if it outlives its notice", "aV bV cVt", "aV bV cV"},
		{"or if a third voter comes", "aV bV cV!t fL", "aV bV cO fI"},
		{"one that remains needs none", "aV bV! cV! dV! eV!", "aV bO cO dO eO"},
		{"the dead are demoted with the doomed", "aV bV cVx dV! eV!", "aV bV cO dVt eO"},
		{"a shard with no survivor never parks", "aV! bV! cV! dV! eV!", ""},
		{"nor one that has lost its majority", "aV bV! cVx dVx eVx", ""},
		{"a copy just in time avoids parking", "aV bV cV! dV! eV! fL", "aV bV cO dO eOr fI"},
		{"machines that outlive their notice vote again", "aV bV cL dL eL!", "aV bV cI dI eL"},
	} {
		checkStep(t, c.story, c.from, c.to, nextByFirst)
	}
}

func nextByFirst(c *cluster.Config, conditions []Condition) (cluster.Config, bool) {
	return Next(c, 1, conditions)
}

// checkStep requires a step to lead safely from some members to others, or with none given not to be taken.
func checkStep(t *testing.T, story, members, wanted string, step func(*cluster.Config, []Condition) (cluster.Config, bool)) {
	t.Helper()
	from, conditions := parseMembers(members)
	got, ok := step(&from, conditions)
	want, _ := parseMembers(wanted)
	same := ok == (wanted != "") && (!ok || len(got.Members) == len(want.Members))
	for i := 0; same && i < len(want.Members); i++ {
		g, w := got.Members[i], want.Members[i]
		same = g.Pool == w.Pool && g.Role == w.Role && g.Retired == w.Retired && g.TieBreaker == w.TieBreaker && g.Standby == w.Standby
	}
	if !same {
		t.Errorf("%s: got %+v, %t", story, got.Members, ok)
	}
	if err := CheckSuccessor(&from, &got); ok && err != nil {
		t.Errorf("%s: %v", story, err)
	}
}

func TestApplyRefusesUnsafeSteps(t *testing.T) {
	for _, c := range [][2]string{
		{"aV bV cV dV eV fL", "aV bV cV dV eL fV"},
		{"aV bV cV dV eV aL", "aV bV cV dV eO aI"},
		{"aV bV cV dV eV fL", "aV bV cV dV eV fI"},
		{"aV bV cV dV eO fI", "aV bV cV dV eV fL"},
	} {
		from, _ := parseMembers(c[0])
		to, _ := parseMembers(c[1])
		if to.Version++; CheckSuccessor(&from, &to) == nil {
			t.Errorf("%q may follow %q", c[1], c[0])
		}
	}
}
