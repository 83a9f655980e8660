package membership

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestALeaderPromotesItsStandbyOnlyAsALastCall(t *testing.T) {
	for _, c := range []struct{ story, from, to string }{
		{"a standby rests", "aV bV cV dV eV fLs", ""},
		{"a notice is the planner's to answer", "aV bV cV dV eV~ fLs", ""},
		{"and so is a death", "aV bV cV dV eVx fLs", ""},
		{"a deadline is not", "aV bV cV! dV eV fLs", "aV bV cOr dV eV fI"},
		{"nor is a vacancy", "aV bV cV dV fLs", "aV bV cV dV fI"},
		{"it avoids parking", "aV bV cV! dV! eV! fLs", "aV bV cOr dO eO fI"},
		{"or leaves two to park on", "aV bV! cV! dV! eV! fLs", "aV bOr cVt dO eO fI"},
		{"one that lags is not promoted", "aV bV cV! dV! eV! fLs-", "aV bV cVt dO eO fLs"},
		{"nor one that is about to go itself", "aV bV cV dV eV! fLs!", ""},
		{"one that is leaving only ends parking", "aV bV cV fLs~", ""},
		{"which it does", "aV bV fLs~", "aV bV fI"},
		{"one in a voter's pool replaces it if it is leaving", "aV bV cV dV eV! eLs", "aV bV cV dV eOr eI"},
		{"and never a sound one", "aV bV cV dV eV! bLs", ""},
		{"even with a vacancy", "aV bV cV dV bLs", ""},
		{"one that costs too much is dropped", "aV bV cV dV eV fLs#", "aV bV cV dV eV"},
		{"a replaced voter stays on", "aV bV cV dV eOs fI", "aV bV cV dV eLs fV"},
	} {
		checkStep(t, c.story, c.from, c.to, nextByFirst)
	}
}

func TestCallUp(t *testing.T) {
	for _, c := range []struct{ story, from, to string }{
		{"a voter that is leaving is retired", "aV bV cV dV eV~ fLs", "aV bV cV dV eOr fI"},
		{"a sound one changes places", "aV bV cV dV eV fLs", "aV bV cV dV eOs fI"},
		{"and so does a silent one", "aV bV cV dV eVx fLs", "aV bV cV dV eOs fI"},
		{"the voter in its pool goes first", "aV bV cV dV eV bLs", "aV bOs cV dV eV bI"},
		{"a standby that lags becomes a learner", "aV bV cV dV eV~ fLs-", "aV bV cV dV eV fL"},
		{"and one that is leaving", "aV bV cV dV eV~ fLs~", "aV bV cV dV eV fL"},
		{"and one that is to fill a vacancy", "aV bV cV dV fLs", "aV bV cV dV fL"},
		{"and one whose promotion would have no quorum", "aV bVx cVx dVx eV fLs", "aV bV cV dV eV fL"},
		{"there may be none", "aV bV cV dV eV~ fL", ""},
	} {
		checkStep(t, c.story, c.from, c.to, func(from *cluster.Config, conditions []Condition) (cluster.Config, bool) {
			return CallUp(from, 5, conditions)
		})
	}
}

func TestANewStandbyTakesTheOldOnesPlace(t *testing.T) {
	for _, from := range []string{"aV bV cV dV eV", "aV bV cV dV eV fLs"} {
		checkStep(t, from, from, "aV bV cV dV eV gLs", func(c *cluster.Config, _ []Condition) (cluster.Config, bool) {
			return AddStandby(c, 9, "g"), true
		})
	}
}
