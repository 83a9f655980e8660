package mutants

import "testing"

// These are caught by the seeded simulation of consumers and subscribers.
var waiterMutants = []struct {
	name, prints string
	edit         edit
}{
	{"a push that wakes nobody", "woken late", edit{"core/replica/serve/watches.go", "if len(w.byRow) == 0 {", "if true {"}},
	{"a watch that is never renewed", "jobs are left", edit{"core/router/watches.go", "due: now + wire.WatchLife", "due: now + time.Hour"}},
	{"a line that ends with a failed watch", "jobs are left", edit{"redis/waiting/lines.go", "ls.options.After(rest,", "ls.options.After(time.Hour,"}},
	{"a watch that is never forgotten", "holds on to memory", edit{"core/replica/serve/watches.go", "v.arrived > watchMemory", "v.arrived > time.Hour"}},
	{"a try whose nil is passed on", "without a timeout ended", edit{"redis/conn/blocking.go", "return isNil(reply)", "return isNil(reply) && !b.sure"}},
	{"a timeout that abandons a try", "other jobs than it was told of", edit{"redis/conn/blocking.go", "return isNil(reply)", "return isNil(reply) || b.pipe.now > b.deadline"}},
	{"a renewal that skips unheard messages", "a subscriber", edit{"redis/pubsub/feed.go", "news.Serial; !f.known {", "news.Serial; true {"}},
	{"an unsubscribe that awaits no message", "missed a message", edit{"redis/pubsub/feed.go", "|| f.Heard < f.savedAfter", ""}},
	{"a subscription that is confirmed unsaved", "missed a message", edit{"redis/pubsub/change.go", "sub.moving > 0 ||", ""}},
	{"a message that names no earlier one", "closed a connection", edit{"redis/topiclog/exchange.go", "previous.with(l, b.latest)", "previous.with(l, 0)"}},
	{"an exchange that takes a parcel twice", "events did not come once", edit{"redis/topiclog/parcels.go", "decodeIntake(had.Payload)", "decodeIntake(nil)"}},
	{"a parcel that is never sent again", "events did not come once", edit{"core/replica/serve/outbox.go", "w.resendAt = f.now + w.pause", "w.resendAt = f.now + time.Hour"}},
	{"events that are forgotten before their receipt", "events did not come once", edit{"core/replica/serve/outbox.go", "{Forwarded: w.received, Events:", "{Forwarded: w.leader.last, Events:"}},
	{"an alarm that is not set again", "told of late", edit{"redis/command/alarms.go", "if due != 0 && EventKinds", "if false && EventKinds"}},
}

func TestWaiterMutants(t *testing.T) {
	t.Parallel()
	for _, m := range waiterMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			if overlay := writeOverlay(t, []edit{m.edit}); *plant {
				catchInTest(t, overlay, m.prints, "-run", "TestWaitersAndSubscribersUnderFaults", "-all-seeds")
			}
		})
	}
}

func TestWatchMutants(t *testing.T) {
	t.Parallel()
	const file = "core/replica/serve/watches.go"
	for name, m := range map[string]struct {
		test, prints string
		edit         edit
	}{
		"a job that wakes every gateway":   {"TestAJobWakesOneConsumerAndGatewaysTakeTurns", "in vain", edit{file, "share, stood := min(max(free, 0),", "share, stood := min(max(free, things),"}},
		"a leader that resigns in silence": {"TestWaitersFollowALeaderThatHandsOver", "woken late", edit{file, "if v.woken == 0 {", "if false {"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if overlay := writeOverlay(t, []edit{m.edit}); *plant {
				catchInTest(t, overlay, m.prints, "-run", m.test, "-all-seeds")
			}
		})
	}
}

func TestDroppedEventsMutant(t *testing.T) {
	t.Parallel()
	simulated("TestDroppedEventsCloseTheirSubscribers", "misses events in silence").
		catch(t, edit{"core/replica/serve/outbox.go", "w.marked <= w.sent", "w.marked == 0"})
}

func TestParcelFloorMutant(t *testing.T) {
	t.Parallel()
	simulated("TestAParcelsFloorBarsNoErrand", "does not serve").
		catch(t, edit{"core/replica/serve/outbox.go", "parcelSession cluster.NodeID = 2", "parcelSession cluster.NodeID = 0"})
}

func TestOutageMutant(t *testing.T) {
	t.Parallel()
	simulated("TestAnOutageUncountsNoSubscriber", "PUBLISH counts 0").
		catch(t, edit{"core/replica/serve/outage.go", "return max(o.servedAt, 1)", "return 0"})
}

func TestUnsentEventsMutant(t *testing.T) {
	t.Parallel()
	simulated("TestUnsubscribeWaitsForTheEventsOfConfirmedWrites", "of 20 events").
		catch(t, edit{"core/replica/serve/outbox.go", "return unsent[0].Index", "return 0"})
}

func TestMessageOrderMutant(t *testing.T) {
	t.Parallel()
	simulated("TestAConnectionsMessagesKeepTheirOrderThroughAFailover", "came out of order").
		catch(t, edit{"redis/pubsub/order.go", "r.caughtUp >= r.call ||", "r.caughtUp > 0 ||"})
}

// TestLookbackMutants plants bugs in the messages that overtake a subscription.
func TestLookbackMutants(t *testing.T) {
	t.Parallel()
	const joining, comers, early = "redis/pubsub/joining.go", "TestNoSubscriberGetsAMessageThatWasAnsweredBeforeItsSubscribe", "from before its SUBSCRIBE"
	t.Run("a subscription that looks older than it is", func(t *testing.T) {
		simulated(comers, early).catch(t, edit{joining, "age := now - s.came", "age := now - s.came + 20*time.Millisecond"})
	})
	t.Run("a joiner that gets only its first message", func(t *testing.T) {
		simulated(comers, "missed a message").catch(t, edit{joining, "m.from != 0 && m.from <= message.Number", "m.from == message.Number"})
	})
	t.Run("a transaction's message that is dated by its prepare alone", func(t *testing.T) {
		simulated("TestASubscriberThatFindsNoResultGetsItsMessage", "missed a message").catch(t, edit{"core/replica/serve/publications.go", "p.date(committed.Publication, now)", "_ = committed"})
	})
	const inherits, arrivals = "TestANewLeaderDatesTheMessagesOfTheLast", "core/replica/serve/arrivals.go"
	t.Run("a new leader that goes by the latest voter's arrival", func(t *testing.T) {
		simulated(inherits, early).catch(t, edit{arrivals, "At: min(inA, inB)", "At: max(inA, inB)"})
	})
	t.Run("a new leader that dates no earlier message", func(t *testing.T) {
		simulated(inherits, "missed a message").catch(t, edit{arrivals, "h.complete = config.Quorum(h.heard)", "h.complete = false"})
	})
	t.Run("a slow transaction's message that is dated by its prepare alone", func(t *testing.T) {
		simulated("TestASubscriberGetsTheMessageOfATransactionThatAnotherShardHeldUp", "missed a message").catch(t,
			edit{"core/replica/serve/publications.go", "undecided.txn == txn {", "undecided.txn == txn && false {"})
	})
	t.Run("a suspend that ages no message", func(t *testing.T) {
		simulated("TestASuspendedLeaderGivesNoSubscriberAnOldMessage", early).catch(t, edit{"core/replica/serve/publications.go", "s.total += lost + time.Millisecond", "s.total = 0"})
	})
}

func TestScriptsTurnMutant(t *testing.T) {
	t.Parallel()
	catcher{"driver/gateway", "^TestTheMessagesOfScriptsAndTransactionsKeepTheirOrder$", "it got 21"}.
		catch(t, edit{"redis/pubsub/order.go", "if exchange == command.ScriptsExchange {", "if false {"})
}
