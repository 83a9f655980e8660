package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// This file says which machines take copies, and how many at a time.

const (
	// A machine is given minWindow copies at a time, and up to maxWindow while
	// its link can take them in windowTime. Less urgent ones do not count.
	minWindow  = 2
	maxWindow  = 8
	windowTime = 4 * time.Second
	// A machine that refuses a copy is avoided for refusalRest, doubling each time.
	refusalRest    = 500 * time.Millisecond
	maxRefusalRest = 16 * time.Second
	// After patientRefusals in a row, shards no longer wait for it.
	patientRefusals = 3
)

// intake sums up a group's willing machines.
type intake struct {
	// willing are those machines, by horizon and resort and then the lightest first. Takers are the first of them, with no hint or notice, and not long slow.
	willing, takers []*machine
	// rate is the sum of the takers' links, and inbound the weight of the repairs on their way. Without takers they are the others'.
	rate, inbound float64
	// lightest is the least weight of a taker.
	lightest int64
}

// candidates leaves hinted and leaving machines to repairs.
func (in *intake) candidates(o *opening) []*machine {
	if o.routine() {
		return in.takers
	}
	return in.willing
}

// survey sums up the fleet for the decisions of one Plan.
func (f *fleet) survey() {
	var weight, count float64
	for _, g := range f.groups {
		f.surveyGroup(g)
		for _, m := range g.takers {
			weight, count = weight+truth(!g.onDemand)*float64(m.weight), count+truth(!g.onDemand)
		}
	}
	f.meanWeight = max(weight/max(count, 1), 1)
	f.surveyAbroad()
}

func (f *fleet) surveyGroup(g *group) {
	g.intake = intake{willing: g.willing[:0], lightest: math.MaxInt64}
	steady := 0
	for _, m := range g.machines {
		if f.willing(m) {
			g.willing, steady = append(g.willing, m), steady+int(truth(m.cond != leaving && !m.AtRisk && !m.LongSlow))
		}
	}
	slices.SortStableFunc(g.willing, func(a, b *machine) int {
		return cmp.Or(cmp.Compare(b.Horizon(), a.Horizon()), cmp.Compare(a.resort(), b.resort()), cmp.Compare(a.burden(), b.burden()))
	})
	g.takers = g.willing[:steady]
	for _, m := range g.takers {
		g.lightest = min(g.lightest, m.weight)
	}
	for _, m := range g.willing[:cmp.Or(steady, len(g.willing))] {
		g.rate, g.inbound = g.rate+m.rate(), g.inbound+repairsTo(m)
	}
}

// newcomer reports whether a machine has joined lately, and is still below the cell's level.
func (f *fleet) newcomer(m *machine) bool {
	return m.joined != 0 && f.now-m.joined < 2*longestWait && float64(m.weight) < f.meanWeight
}

// willing reports whether a machine could take a replica, now or in a moment.
func (f *fleet) willing(m *machine) bool {
	return (m.listed || (m.guest && m.reported)) && (m.cond <= suspect || m.horizon() > f.agreed) && f.now-m.heardAt < reportTimeout+f.slack &&
		(m.refusals < patientRefusals || f.now >= m.avoidUntil)
}

// ready reports whether a machine could take a replica now.
func (f *fleet) ready(m *machine) bool {
	return m.absentSince() == 0 && m.reported && f.now >= m.avoidUntil && f.willing(m)
}

// open reports whether a machine's window has room for a copy of some urgency. A routine copy also takes a place in the
// window of its source. After a wave those are a few machines of one zone, and a queue at one would leave the others idle.
func (f *fleet) open(m *machine, s *shard, safe int) bool {
	open := f.ready(m) && !m.swamped(m.queued(safe)) && (safe == 0 || f.now >= m.engagedUntil)
	if !open || safe < cluster.ReplicationFactor {
		return open
	}
	source := s.sourceFor(m)
	return source == nil || !source.swamped(source.outbound) || f.sendsLate(source, s)
}

func (f *fleet) refused(m *machine) {
	if f.now < m.avoidUntil {
		return // the rest of a window that was sent before the first refusal
	}
	m.avoidUntil = f.now + min(refusalRest<<min(m.refusals, 8), maxRefusalRest)
	m.refusals++
}

func (m *machine) swamped(t transfers) bool {
	return t.copies >= maxWindow || (t.copies >= minWindow && m.timeFor(t.bytes) >= windowTime)
}
