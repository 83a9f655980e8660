// Package usage sums up the gateways' reports of the last minutes, for the status page.
package usage

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	interval = wire.UsageInterval
	// kept is how many intervals a history has.
	kept = int(5 * time.Minute / interval)
	// A gateway that has not reported for goneAfter is no longer listed.
	goneAfter   = 15 * time.Second
	maxGateways = 20_000
	maxNotable  = 10
	maxName     = 100
)

// tally has counts that may be fractions, since a report is divided among the intervals that it spans.
type tally struct {
	reads, writes       times
	notApplied, unknown float64
}

type times [len(wire.CallTimes{})]float64

func (t *tally) add(u *wire.Usage, share float64) {
	for i := range t.reads {
		t.reads[i] += share * float64(u.Reads[i])
		t.writes[i] += share * float64(u.Writes[i])
	}
	t.notApplied += share * float64(u.NotApplied)
	t.unknown += share * float64(u.Unknown)
}

func (t *tally) over(span time.Duration) wire.Moment {
	s := span.Seconds()
	return wire.Moment{Reads: t.reads.over(s), Writes: t.writes.over(s), NotApplied: float32(t.notApplied / s), Unknown: float32(t.unknown / s)}
}

func (t *times) over(seconds float64) wire.Calls {
	var all float64
	for _, n := range t {
		all += n
	}
	if all == 0 {
		return wire.Calls{}
	}
	return wire.Calls{Rate: float32(all / seconds), P50: float32(t.at(all * .5)), P99: float32(t.at(all * .99))}
}

// at returns the time of the command with some rank, as if times lay evenly between two bounds.
func (t *times) at(rank float64) (low float64) {
	for i, high := range wire.CallBounds {
		if rank < t[i] {
			return low + (high-low)*rank/t[i]
		}
		low, rank = high, rank-t[i]
	}
	return low
}

type gateway struct {
	wire.GatewayUsage
	heard time.Duration
}

// History is empty at its zero value.
type History struct {
	// tallies ends with that of the interval whose number is last.
	tallies  []tally
	last     int
	gateways map[cluster.NodeID]gateway
}

func (h *History) advance(now time.Duration) {
	number := int(now / interval)
	if h.gateways == nil {
		h.tallies, h.last, h.gateways = make([]tally, 1), number, map[cluster.NodeID]gateway{}
	} else if number > h.last {
		h.tallies = append(h.tallies, make([]tally, min(number-h.last, kept))...)
		h.tallies, h.last = h.tallies[max(len(h.tallies)-kept, 0):], number
		maps.DeleteFunc(h.gateways, func(_ cluster.NodeID, g gateway) bool { return now-g.heard > goneAfter })
	}
}

// Add takes a gateway's report, whose span ends now.
func (h *History) Add(from cluster.NodeID, u *wire.Usage, now time.Duration) {
	if h.advance(now); u.Span < time.Millisecond {
		return
	}
	for i, end := len(h.tallies)-1, now; i >= 0 && now-end < u.Span; i-- {
		start := max(time.Duration(h.last+i+1-len(h.tallies))*interval, now-u.Span)
		h.tallies[i].add(u, float64(end-start)/float64(u.Span))
		end = start
	}
	if _, known := h.gateways[from]; known || len(h.gateways) < maxGateways {
		var own tally
		own.add(u, 1)
		name := strings.Clone(strings.ToValidUTF8(u.Gateway[:min(len(u.Gateway), maxName)], ""))
		h.gateways[from] = gateway{wire.GatewayUsage{Name: name, Clients: u.Clients, Last: own.over(u.Span)}, now}
	}
}

// Clients returns nil if no gateway has ever reported. It leaves out the last two intervals, whose reports are not all in.
func (h *History) Clients(now time.Duration) *wire.Clients {
	if h.gateways == nil {
		return nil
	}
	h.advance(now)
	c := &wire.Clients{Gateways: len(h.gateways)}
	for i := range len(h.tallies) - 2 {
		c.Moments = append(c.Moments, h.tallies[i].over(interval))
	}
	failures := func(g gateway) float32 { return g.Last.NotApplied + g.Last.Unknown }
	rate := func(g gateway) float32 { return g.Last.Reads.Rate + g.Last.Writes.Rate }
	ranked := slices.SortedFunc(maps.Values(h.gateways), func(a, b gateway) int {
		return cmp.Or(cmp.Compare(failures(b), failures(a)), cmp.Compare(rate(b), rate(a)), cmp.Compare(a.Name, b.Name))
	})
	for _, g := range ranked[:min(len(ranked), maxNotable)] {
		c.Notable = append(c.Notable, g.GatewayUsage)
	}
	return c
}
