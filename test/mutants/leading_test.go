package mutants

import "testing"

var besideTheLibrary = catcher{"core/replica/consensus", "^TestALeaderCommitsWhatTheLibraryWould$", "where the library has"}

// These bugs are in a leader's work without the Raft library. Each must be caught by all that it names.
var leadingMutants = []struct {
	name     string
	caughtBy []catcher
	edit     edit
}{
	{"an earlier term's entry commits by being counted", []catcher{{"core/replica/consensus", "^TestAcknowledgingAnEarlierTermCommitsNothing$", "of term 1 everywhere"}},
		edit{"core/replica/consensus/leading.go", " && n.holds(index, n.hard.Term)", ""}},
	{"what was only sent counts as acknowledged", []catcher{besideTheLibrary},
		edit{"core/replica/consensus/leading.go", "n.feeds[j].match >= index", "n.feeds[j].sent >= index"}},
	{"a leader ignores a later term", []catcher{besideTheLibrary},
		edit{"core/replica/consensus/leading.go", "n.resign()\n\t\treturn false", "return true"}},
	{"a demoted leader stays in office", []catcher{besideTheLibrary},
		edit{"core/replica/consensus/leading.go", " || self.Role == cluster.Learner", ""}},
	{"a new member is taken to have the log", []catcher{{besideTheLibrary.pkg, besideTheLibrary.test, "has another log"}},
		edit{"core/replica/consensus/leading.go", "feed{sent: last - 1,", "feed{match: last - 1, sent: last - 1,"}},
}

func TestLeadingMutants(t *testing.T) {
	t.Parallel()
	for _, m := range leadingMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			for _, c := range m.caughtBy {
				c.catch(t, m.edit)
			}
		})
	}
}
