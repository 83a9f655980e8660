package mutants

import "testing"

const (
	pastALateCommand, atAHotKey = "TestShortPipelinesKeepTheirOrderPastALateCommand", "TestTransactionsThatEndAtAHotKeyStayWhole"

	oldFile, lastFile = "core/router/old.go", "redis/txn/last.go"
)

// roundMutants are bugs in pipelines that take no lock, and in transactions that leave a hot key unlocked.
var roundMutants = []struct {
	name, test, caughtBy string
	edits                []edit
}{
	{"reads behind a new value that stand", pastALateCommand, miscounted, []edit{
		{"redis/txn/reads.go", " || !read.result.Old", ""},
	}},
	{"a count that is heard with the reply", pastALateCommand, miscounted, []edit{
		{oldFile, "reply.Since <= heard.applied", "reply.Since <= r.fleet.byID[author].progress.applied"},
	}},
	{"a count from before a restart", pastALateCommand, miscounted, []edit{
		{oldFile, " && heard.boot == r.fleet.byID[author].progress.boot", ""},
	}},
	{"a leader's read that is always old", pastALateCommand, miscounted, []edit{
		{"core/replica/serve/readindex.go", "q.since = t.rowsSince", "q.since = 1"},
	}},
	{"a history that gives the count of an earlier entry", pastALateCommand, miscounted, []edit{
		{"core/replica/reads/history.go", "p.index >= index", "p.index+1 >= index"},
	}},
	{"an expiry that is as old as its row", "TestAnExpiryIsNoOlderThanItsRead", notSerializable, []edit{
		{pollsFile, "call.Expired != 0 || call.ToldTime", "call.ToldTime"},
	}},
	{"writes that go side by side", pastALateCommand, miscounted, []edit{
		{"redis/txn/reads.go", "return !it.write && ", "return "},
		{"redis/txn/reads.go", "router.Call{Tag: first.tags.hash,", "router.Call{Write: first.write, Tag: first.tags.hash,"},
		{"redis/txn/reads.go", "!read.result.Old", "(!read.result.Old && !r.write)"},
	}},
	{"tries that are recalled after the decisive one has left", atAHotKey, miscounted, []edit{
		{lastFile, "a.decisive == nil || p == a.decisive", "true"},
	}},
	{"a decisive try that goes with the others", atAHotKey, miscounted, []edit{
		{lastFile, "\ta.round(first, func() {\n", "\ta.decisive = last\n\ta.round(append(first, a.begin(last)), func() {\n"},
		{lastFile, "a.round([]ask{a.begin(last)}, a.visited)", "a.visited()"},
	}},
}

func TestRoundMutants(t *testing.T) {
	t.Parallel()
	for _, m := range roundMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			if overlay := writeOverlay(t, m.edits); *plant {
				catchInTest(t, overlay, m.caughtBy, "-run", m.test, "-all-seeds")
			}
		})
	}
}
