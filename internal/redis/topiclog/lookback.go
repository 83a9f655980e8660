package topiclog

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// This file is an exchange's side of the messages that overtake a subscription: see pubsub/joining.go.

// mostInherited bounds the messages of earlier leaders that one read dates.
const mostInherited = 1024

// Lookback asks for the messages after some number that are not addressed to the listener: All, or those that were saved Within some time.
// With neither it only asks where the log ends.
type Lookback struct {
	After  uint64
	All    bool
	Within time.Duration
}

// Age is how long before a read came to the leader some message was saved. It may be negative.
type Age struct {
	Number uint64
	Age    time.Duration
}

// notePublication has the leader date the exchange's next message. If the write comes to nothing, a later one gets that number, and only looks older.
func (e *exchange) notePublication() error {
	next := eval.Publication{Exchange: e.hash, Number: e.latest() + 1}
	err := cmp.Or(e.err, e.log.Err())
	if err == nil {
		e.x.Published = append(e.x.Published, next)
	}
	return err
}

// Staged implements command.Broker. It is notePublication for an exchange whose log a transaction changes.
func (logs) Staged(x *command.Request, h keyspace.Head) error {
	if h.Name[1] != ofLog {
		return nil
	}
	return openExchange(x, h.Hash).notePublication()
}

// lookBack returns the ages of the messages that were saved within the time, oldest first, and the number after which all are wanted.
func (e *exchange) lookBack(back *Lookback) (ages []Age, after uint64) {
	after = e.latest()
	if back == nil || back.Within == 0 {
		return nil, after
	}
	for _, p := range slices.Backward(e.x.Publications) {
		age := e.x.Arrived - p.SavedAt
		if age >= back.Within {
			break
		} else if p.Exchange == e.hash {
			ages, after = append(ages, Age{p.Number, age}), min(after, p.Number-1)
		}
	}
	for _, a := range e.inheritedAges(after, back.Within) {
		ages, after = append(ages, a), a.Number-1
	}
	slices.Reverse(ages)
	if back.All {
		return ages, back.After
	}
	return ages, max(after, back.After)
}

// inheritedAges returns those of the messages up to some number that earlier leaders may have answered within a time, the latest first.
func (e *exchange) inheritedAges(last uint64, within time.Duration) (ages []Age) {
	inherited := e.x.Inherited
	gone := e.latest() - uint64(e.log.Ordered())
	if len(inherited) == 0 || last <= gone || e.x.Arrived-inherited[len(inherited)-1].At >= within {
		return nil
	}
	e.log.Each(0, int(last-gone), true, func(element []byte) bool {
		m := readLogged(element)
		at, known := eval.ArrivalOf(inherited, m.entry)
		if !known || e.x.Arrived-at >= within {
			return false
		}
		ages = append(ages, Age{m.Number, e.x.Arrived - at})
		return len(ages) < mostInherited
	})
	return ages
}
