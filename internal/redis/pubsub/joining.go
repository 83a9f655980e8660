package pubsub

import (
	"slices"
	"sort"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

// Several libraries do not wait for a SUBSCRIBE to be confirmed, and its write can lose against a later PUBLISH through another gateway.
// So an exchange keeps every message, and a joining member also gets those that were saved after its SUBSCRIBE came.
//
// No two clocks are compared. A read tells how long before it reached the leader each message was saved, and the gateway knows
// how long before it sent that read the SUBSCRIBE came. A message that is the younger of the two had not been answered then.
// Any delay of the read makes a message look older, so it is missed and not wrongly given. journal/unconfirmed-subscriptions.md has the options.

// clockTolerance is by what part the gateway's clock may run faster than a leader's. The kernel slews each by up to 500 ppm.
const clockTolerance = 1000

// catchUp is a feed's part in that. It needs cluster.Format8.
type catchUp struct {
	// joiners are the members in the stage joining, and perhaps some that have left it since the last call.
	joiners []*member
	// passed is the place in the exchange's log up to which every joiner has had its messages.
	passed uint64
	// savedEnd is where the log ended when the feed's saved changes were made, or zero if none needs to wait for that place.
	savedEnd uint64
	// seen is where it ended for the feed's last call. No joiner that has come since can be owed a message up to there.
	seen logEnd
}

// logEnd is the last message of an exchange's log as some call found it, with that call's number and time.
type logEnd struct {
	number, call uint64
	calledAt     time.Duration
}

func (f *feed) forgetFormerJoiners() {
	f.joiners = slices.DeleteFunc(f.joiners, func(m *member) bool { return m.stage != joining })
}

// ageAt returns how long a subscription had surely been waiting at some time.
func (s *subscription) ageAt(now time.Duration) time.Duration {
	age := now - s.came
	return age - age.Abs()/clockTolerance
}

// lookback returns what the call that has just begun must bring for the joiners.
func (f *feed) lookback() *topiclog.Lookback {
	back := &topiclog.Lookback{After: f.passed}
	for _, m := range f.joiners {
		back.Within = max(back.Within, m.ageAt(f.calledAt), 1)
		back.All = back.All || m.from != 0
	}
	return back
}

// placeJoiners finds the first message that each is owed. Every later one was saved later still.
func (f *feed) placeJoiners(ages []topiclog.Age) {
	for _, m := range f.joiners {
		own := m.ageAt(f.calledAt)
		first := sort.Search(len(ages), func(i int) bool { return ages[i].Age < own })
		if first < len(ages) && (m.from == 0 || ages[first].Number < m.from) {
			m.from = ages[first].Number
		}
	}
}

// pass moves on to a place in the log, and reports whether it may. While a member is joining, the messages after seen wait
// for the next read. This one may have been too early or too slow to find those that the member is owed, which must come first.
func (f *feed) pass(number uint64) bool {
	f.passed = max(f.passed, min(number, f.seen.number))
	f.settle()
	if number > f.seen.number && len(f.joiners) > 0 {
		return false
	}
	f.passed = max(f.passed, number)
	return true
}

// hears reports whether a member gets a message of its topic. A keyspace event comes after its write was answered, so no joiner does.
func (m *member) hears(message *topiclog.Message) bool {
	if m.stage != joining {
		return m.stage != gone && !message.Unaddressed
	}
	return m.from != 0 && m.from <= message.Number && !command.Topic{Name: string(message.Channel)}.MayHaveEvents()
}
