package mutants

import "testing"

// These are caught by the seeded simulation of a gateway's connections.
var connectionMutants = []struct {
	name, prints string
	edit         edit
}{
	{"a close that gives no write up", "landed after a later one", edit{"redis/conn/executor.go", "case b.oneTag:\n\t\t\tb.stream.GiveUp()", "case b.oneTag:"}},
	{"a backlog that hides no close", "landed after a later one", edit{"redis/conn/blind.go", "!p.sight.blind.Load() && !p.hungUp", "false"}},
	{"a command that passes fences", "landed after a later one", edit{"redis/conn/fences.go", "o.lastFence == 0\n", "true\n"}},
	{"a probe that awaits no sign", "landed after a later one", edit{"redis/conn/probe.go", "case b.hasSign(p, t):", "case true:"}},
	{"a first write that always goes unseen", "landed after a later one", edit{"redis/conn/probe.go", "case b.firstMayGo:", "case true:"}},
	{"a failure that bans nothing", "behind a failed one", edit{"redis/conn/pipeline.go", "o.write && o.refusal == nil", "false"}},
	{"a ban that spares what is queued", "behind a failed one", edit{"redis/conn/bans.go", "!p.bans.spreading", "true"}},
	{"a lone read that does not wait", "a lone read has failed", edit{"redis/conn/patience.go", "|| !o.mayRepeat(err)", "|| true"}},
	{"a line that outlasts its seats", "left after the end", edit{"redis/conn/waitingroom.go", "delete(w.lines, l.shard)", "_ = l"}},
}

func TestConnectionMutants(t *testing.T) {
	t.Parallel()
	for _, m := range connectionMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			catcher{"redis/conn", "^TestSimulation$/plain", m.prints}.catch(t, m.edit)
		})
	}
}

// Too few seeds of the simulation show this bug.
func TestWaitingWriteMutant(t *testing.T) {
	t.Parallel()
	catcher{"redis/conn", "^TestALoneWriteFailsWithinItsHold$", "outlasted its hold"}.catch(t, edit{"redis/conn/handle.go", "o.mayWait = !o.write", "o.mayWait = true"})
}

func TestWorkerMutants(t *testing.T) {
	t.Parallel()
	const inOrder, workers, mixed = "^TestEachLibrarysPipelineOutlastsAStallAndAppliesOnceInOrder$", "^TestSimulation$/workers", "^TestSimulation$/mixed"
	const beforePause = "^TestAWriteThatWasReadJustBeforeAPauseDoesNotLandAfterIt$"
	const absence, reports = "^TestAWriteInDoubtOutlastsItsGatewaysAbsence$", "^TestATokenInDoubtOutlastsItsGatewaysReports"
	const beforeDispatch = "^TestAWriteDoesNotLandAfterAPauseJustBeforeItIsDispatched$"
	const longStall, swept = "^TestAWriteInDoubtOutlastsALongStall$", "^TestAWriteWhoseTokenWasSweptIsNotRepeated$"
	for name, m := range map[string]struct {
		test, prints string
		edit         edit
	}{
		"a write that is repeated with another token": {inOrder, "it got", edit{"redis/command/once.go", "	if h.Exists() {\n", "	if h.Exists() && !o.hidden() {\n"}},
		"a read that is repeated behind a later write": {"^TestARepeatedReadSeesNoWriteBehindIt$", "at format 7",
			edit{"redis/conn/workers.go", "case o.write && hasPatientRead:", "case false:"}},
		"a read that travels as a write without a token": {"^TestARepeatedReadSeesNoWriteBehindIt$", "at format 8",
			edit{"redis/conn/workers.go", "return p.shared.insure(o, args)", "o.insured = true; return args"}},
		"an ordinary write that is repeated beside a patient one": {"^TestAnOrdinaryWriteIsNotRepeatedWithThePatientOneBeforeIt$", "landed twice",
			edit{"redis/conn/results.go", "behindFailure && i > lastApplied:", "behindFailure && lastApplied > -2:"}},
		"patience that outlasts its command": {mixed, "outlasted its hold",
			edit{"redis/conn/workers.go", "(c.wishes.patient ||", "(c.patient || c.wishes.patient ||"}},
		"a pause behind a read that goes unseen":       {beforePause, "it has landed", edit{"redis/conn/input.go", "|| p.now-in.lentAt >", "|| a.At-in.lentAt >"}},
		"a pause within a turn that goes unseen":       {beforePause, "it has landed", edit{"redis/conn/pauses.go", "p.now-began > p.shared.WriteHold", "began > p.now"}},
		"a call that has no deadline":                  {beforeDispatch, "has landed", edit{"redis/txn/onetag.go", "Deadline: first.Deadline, ", ""}},
		"a transaction whose hold begins when it runs": {"^TestATransactionDoesNotLandAfterAPauseJustBeforeItIsPlanned$", "has landed", edit{"redis/txn/stream.go", "cmp.Or(requests[0].Deadline, ", "cmp.Or(0, "}},
		"a pause between turns that goes unseen":       {beforeDispatch, "has landed", edit{"redis/conn/pauses.go", "gap > p.shared.WriteHold+watchEvery", "false"}},
		"a resend that is taken for a new write":       {workers, "landed twice", edit{"redis/conn/resends.go", "resend.refusal = errResent", ""}},
		"an expired token that does not count":         {longStall, "the count is $2", edit{"redis/command/horizon.go", "h.Record = h.Stored\n\tif", "if"}},
		"a horizon that leaps over an outage": {longStall, "UNKNOWN",
			edit{"redis/command/horizon.go", "z.movedAt.Add(-LongestDoubt)", "x.Now.Add(-LongestDoubt)"}},
		"a sweep that waits for no gateway":              {absence, "the count is $2", edit{"redis/command/horizon.go", "isSettled(x, h)", "true"}},
		"a report that covers an open token":             {reports, "the count is", edit{"redis/command/settled.go", "!slices.Contains(s.Open, number)", "!slices.Contains(s.Open, 0)"}},
		"a token that is never settled":                  {reports, "bytes are left", edit{"redis/conn/tokens.go", "Below: l.last + 1", "Below: 0"}},
		"a half that inherits no horizon":                {swept, "before splits got", edit{"redis/command/upkeep.go", ", horizonName)", ")"}},
		"a shard that takes a swept token for new":       {swept, "the count is $2", edit{"redis/command/horizon.go", "return h, admitToken(x, &h)", "return h, nil"}},
		"a transaction that takes a swept token for new": {swept, "the count is $2", edit{"redis/command/fetch.go", "err = admitToken(x, &h)", ""}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			catcher{"redis/conn", m.test, m.prints}.catch(t, m.edit)
		})
	}
}

func TestASeatThatIsNeverLeftMutant(t *testing.T) {
	t.Parallel()
	catcher{"redis/conn", "^TestAFailedPingLetsTheNextSeatTry$", "was not called"}.catch(t, edit{"redis/conn/waitingroom.go", "s.line.trying--", "_ = s"})
}

func TestPausedGatewayMutant(t *testing.T) {
	t.Parallel()
	catcher{"redis/conn", "^TestAWorkersWriteDoesNotLandJustAfterAPauseOfItsGateway$", "before the pause: true"}.catch(t, edit{"redis/conn/pauses.go", "gap > longestSilence", "false"})
}

func TestLostCloseMutants(t *testing.T) {
	t.Parallel()
	for name, e := range map[string]edit{
		"a close that is awaited only once":      {"redis/conn/pauses.go", "p.resendAfter(p.resentBy))", "p.resentBy)"},
		"a pause that forgets the one before it": {"redis/conn/pauses.go", "began < p.began", "true"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			catcher{"redis/conn", "^TestAfterAPauseOfItsGatewayAWorkersWriteLandsUnlessItHasClosed$", "2 writes landed"}.catch(t, e)
		})
	}
}

func TestRoamingMutant(t *testing.T) {
	t.Parallel()
	catcher{"redis/conn", "^TestAScriptWhoseCloseIsHiddenDoesNotStrayOverALaterWrite$", "is lost"}.catch(t, edit{"redis/conn/roaming.go", "!s.blind.Load()", "true"})
}

func TestStrayedScriptMutants(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]struct {
		prints string
		edit   edit
	}{
		"one that runs again after UNKNOWN": {"a reply is untrue", edit{"redis/conn/results.go", "case !result.Ran():",
			`case !result.Ran(), errors.Is(result.Err, router.ErrUnknown) && bytes.Contains(o.body, []byte("redis.call")):`}},
		"one that is never refused": {"outlasted its hold", edit{"redis/conn/results.go", "case !result.Ran():",
			`case !result.Ran(), errors.Is(result.Err, router.ErrNotApplied) && bytes.Contains(o.body, []byte("redis.call")):`}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			catcher{"redis/conn", "^TestSimulation$/varied", m.prints}.catch(t, m.edit)
		})
	}
}
