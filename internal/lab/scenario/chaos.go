package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider"
)

// Random faults stay within the promise, so the cluster must heal from them.
// Those that pass may meet any machines. Those that destroy data meet one pool
// at a time, and so at most one replica of a shard: each pool has a turn, and
// the end of the turn is left for the shards to get their copies back.
const (
	turn        = 90 * time.Second
	turnRest    = 45 * time.Second
	chaosEvery  = 5 * time.Second
	longestLull = 10 * time.Second // how long a fault may last
)

// mishap is a kind of random fault.
type mishap struct {
	weight int
	Event
	destroys bool
	// wide meets a whole pool or zone.
	wide bool
}

var mishaps = []mishap{
	{weight: 6, Event: Event{Do: "crash", Count: 1}},
	{weight: 2, Event: Event{Do: "crash"}, wide: true},
	{weight: 2, Event: Event{Do: "power-off", Count: 1}},
	{weight: 4, Event: Event{Do: "pause", Count: 1}},
	{weight: 3, Event: Event{Do: "cut", Count: 1}},
	{weight: 3, Event: Event{Do: "cut", Count: 1, OneWay: true}},
	{weight: 2, Event: Event{Do: "partition"}, wide: true},
	{weight: 1, Event: Event{Do: "partition", OneWay: true}, wide: true},
	{weight: 2, Event: Event{Do: "notice", Count: 1, Notice: 30 * time.Second}},
	{weight: 1, Event: Event{Do: "hint", Count: 1}},
	{weight: 2, Event: Event{Do: "crash", Role: string(provider.Gateway), Count: 1}},
	{weight: 2, Event: Event{Do: "crash", Role: rolePlanner}},
	{weight: 1, Event: Event{Do: "pause", Role: rolePlanner}},
	{weight: 1, Event: Event{Do: "crash", Role: string(provider.OnDemand)}},
	{weight: 1, Event: Event{Do: "crash", Role: roleAll}},
	{weight: 3, Event: Event{Do: "reclaim", Count: 1}, destroys: true},
	{weight: 3, Event: Event{Do: "reclaim", Count: 1, Notice: 8 * time.Second}, destroys: true},
	{weight: 2, Event: Event{Do: "reclaim", Notice: 5 * time.Second}, destroys: true},
	{weight: 4, Event: Event{Do: "crash", Count: 1, Disk: "empty"}, destroys: true},
	{weight: 4, Event: Event{Do: "crash", Count: 1, Disk: "old"}, destroys: true},
	{weight: 4, Event: Event{Do: "crash", Count: 1, Disk: "flipped"}, destroys: true},
	{weight: 4, Event: Event{Do: "crash", Count: 1, Disk: "truncated"}, destroys: true},
}

func (t *timetable) chaos(window Event) {
	end := t.Duration
	if window.For > 0 {
		end = min(end, window.At+window.For)
	}
	every := cmp.Or(window.Every, chaosEvery)
	turns := t.random.Perm(len(t.Fleet.Pools))
	for at := window.At; at+longestLull <= end; at += t.between(every/2, every*3/2) {
		elapsed := at - window.At
		m := t.drawMishap(elapsed%turn < turn-turnRest)
		e := m.Event
		e.At, e.For = at, t.between(time.Second/2, longestLull)
		switch {
		case m.destroys:
			e.Pool = t.Fleet.Pools[turns[int(elapsed/turn)%len(turns)]].Name
		case m.wide && t.random.IntN(3) == 0:
			e.Zone = provider.Zones[t.random.IntN(len(provider.Zones))]
		case m.wide:
			e.Pool = t.Fleet.Pools[t.random.IntN(len(t.Fleet.Pools))].Name
		}
		// A machine has one fault at a time, so that the end of one does not end another.
		units := slices.DeleteFunc(t.choose(e, nil), func(u *unit) bool { return u.busy > at && e.Role != roleAll })
		if len(units) > 0 {
			t.happen(e, units)
		}
	}
}

func (t *timetable) drawMishap(mayDestroy bool) mishap {
	var hat []mishap
	for _, m := range mishaps {
		if mayDestroy || !m.destroys {
			hat = append(hat, slices.Repeat([]mishap{m}, m.weight)...)
		}
	}
	return hat[t.random.IntN(len(hat))]
}
