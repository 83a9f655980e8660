package report

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{"number": number}).Parse(pageSource))

const (
	laneHeight = 18
	// maxRules is how many events may be ruled across the charts before they hide the data.
	maxRules = 60
)

// page is what the template shows.
type page struct {
	*Report
	Outcome          string
	Warnings, Errors []string
	Cards            []card
	Width            int
	Left, Right, Top int
	XTicks           []tick
	Lanes            []tick
	LanesHeight      float64
	Marks, Rules     []mark
	Charts           []chart
}

type card struct{ Label, Value, Detail string }

// mark is an event, placed on the time axis and in its kind's lane.
type mark struct {
	Event
	X, Y float64
}

// WriteHTML writes the report as one page that needs nothing else.
func (r *Report) WriteHTML(w io.Writer) error {
	axis := timeAxis{to: max(float64(len(r.Latency)), 1)}
	for _, s := range r.Samples {
		axis = timeAxis{min(axis.from, s.At.Seconds()), max(axis.to, s.At.Seconds())}
	}
	for _, e := range r.Events {
		axis = timeAxis{min(axis.from, e.At.Seconds()), max(axis.to, e.At.Seconds())}
	}
	p := page{
		Report: r, Outcome: r.outcome(), Warnings: r.warnings(), Errors: r.errorLines(), Cards: r.cards(),
		Width: chartWidth, Left: plotLeft, Right: plotRight, Top: plotTop, XTicks: axis.ticks(),
		Charts: slices.Concat(r.trafficCharts(axis), r.fleetCharts(axis), r.linkCharts(axis)),
	}
	p.placeEvents(axis)
	return pageTemplate.Execute(w, p)
}

func (p *page) placeEvents(axis timeAxis) {
	lanes := map[EventKind]float64{}
	for _, e := range slices.SortedStableFunc(slices.Values(p.Events), func(a, b Event) int { return cmp.Compare(a.At, b.At) }) {
		if lanes[e.Kind] == 0 {
			lanes[e.Kind] = p.LanesHeight + laneHeight/2
			p.Lanes = append(p.Lanes, tick{lanes[e.Kind], string(e.Kind)})
			p.LanesHeight += laneHeight
		}
		m := mark{e, axis.x(e.At.Seconds()), lanes[e.Kind]}
		p.Marks = append(p.Marks, m)
		if !slices.ContainsFunc(p.Rules, func(r mark) bool { return r.Kind == m.Kind && m.X-r.X < (plotRight-plotLeft)/maxRules }) {
			p.Rules = append(p.Rules, m)
		}
	}
}

func (r *Report) cards() []card {
	h, t := &r.Headline, r.Traffic
	var cards []card
	for _, s := range h.sides() {
		cards = append(cards, card{"Worst 10 s p99, " + s.name, quantity(s.Worst.P99, "ms"), "calm: " + quantity(s.Calm.P99, "ms")})
	}
	bound := number(h.RefusedShardSeconds) + " shard-seconds without writes"
	if several := r.repairsText(); several != "" {
		bound = several
	} else if r.CopyBound > 0 && r.standbysText() == "" {
		bound = "links' bound: " + quantity(r.CopyBound.Seconds(), "s")
	}
	cards = append(cards,
		card{"Longest stall", quantity(h.StallMillis, "ms"), fmt.Sprintf("shard %d, at %s s", t.Stall.Shard, number(t.Stall.At.Seconds()))},
		card{"Back to five copies", r.fiveCopiesText(), bound})
	if back := r.standbysText(); back != "" {
		cards = append(cards, card{"Standbys back", back, humanize.Bytes(uint64(r.Moved.Bytes)) + " moved, " + humanize.Bytes(uint64(r.LostBytes)) + " lost"})
	}
	return append(cards,
		card{"Client errors", number(float64(h.ClientErrors)), "in " + number(float64(h.Operations)) + " operations"},
		card{"Lost writes", number(float64(t.Lost)), number(float64(t.ReadBack)) + " keys read back"})
}

func (r *Report) trafficCharts(axis timeAxis) []chart {
	percentiles := func() []series {
		return []series{{Name: "p99.9", Class: "p999"}, {Name: "p99", Class: "p99"}, {Name: "p50", Class: "p50"}}
	}
	reads, writes := percentiles(), percentiles()
	stall, failures := series{Name: "longest wait or run of failures", Class: "stall"}, series{Name: "failed requests", Class: "bad"}
	for _, p := range r.Latency {
		at := float64(p.Second) + 0.5
		for i, ms := range []float64{p.Reads.P999, p.Reads.P99, p.Reads.P50, p.Writes.P999, p.Writes.P99, p.Writes.P50} {
			if ms > 0 {
				[][]series{reads, writes}[i/3][i%3].add(at, ms)
			}
		}
		stall.add(at, p.StallMillis)
		failures.add(at-0.5, float64(p.Errors))
		failures.add(at+0.5, float64(p.Errors))
	}
	logChart := func(title string, height float64, lines, sameScale []series) chart {
		c := newChart(title, "ms, second by second", height)
		c.plot(axis, c.logarithmic(extent(sameScale)), lines)
		return c
	}
	both := slices.Concat(reads, writes)
	charts := []chart{
		logChart("Read latency", 120, reads, both),
		logChart("Write latency", 120, writes, both),
		logChart("Worst shard", 70, []series{stall}, []series{stall}),
	}
	if r.Headline.ClientErrors > 0 {
		c := newChart("Client errors", "a second", 70)
		c.stack(axis, []series{failures})
		charts = append(charts, c)
	}
	return charts
}

func (r *Report) fleetCharts(axis timeAxis) []chart {
	if len(r.Samples) == 0 {
		return nil
	}
	machines := []series{{Name: "up", Class: "good"}, {Name: "doomed", Class: "warn"}, {Name: "paused", Class: "odd"},
		{Name: "cut", Class: "worse"}, {Name: "down", Class: "bad"}, {Name: "gone", Class: "gone"}}
	// The worst go at the bottom, where a thin band is easiest to see.
	states := []series{{Name: "unavailable", Class: "bad"}, {Name: "parked", Class: "odd"}, {Name: "degraded", Class: "warn"}, {Name: "healthy", Class: "good"}}
	copies := []series{{Name: "0", Class: "dead"}, {Name: "1", Class: "odd"}, {Name: "2", Class: "bad"},
		{Name: "3", Class: "worse"}, {Name: "4", Class: "warn"}, {Name: "5", Class: "good"}}
	for _, s := range r.Samples {
		for _, state := range slices.Sorted(maps.Keys(s.Machines)) {
			if !slices.ContainsFunc(machines, func(m series) bool { return m.Name == state }) {
				machines = append(machines, series{Name: state, Class: "p999"})
			}
		}
	}
	for _, s := range r.Samples {
		at := s.At.Seconds()
		for i := range machines {
			machines[i].add(at, float64(s.Machines[machines[i].Name]))
		}
		shards := cmp.Or(s.Shards, &Shards{}) // no status shows as a gap
		for i, n := range []int{shards.Unavailable, shards.Parked, shards.Degraded, shards.Healthy} {
			states[i].add(at, float64(n))
		}
		for n := range cluster.ReplicationFactor + 1 {
			copies[n].add(at, float64(shards.BySafeCopies[n]))
		}
	}
	charts := []chart{newChart("Machines", "by state", 90), newChart("Shards", "by safe copies", 110), newChart("Shards", "by state", 70)}
	for i, bands := range [][]series{machines, copies, states} {
		charts[i].stack(axis, bands)
	}
	if slices.ContainsFunc(r.Samples, func(s Sample) bool { return s.Shards != nil && s.Shards.Standbys > 0 }) {
		charts = append(charts, r.standbyChart(axis))
	}
	return append(charts, r.stragglerChart(axis))
}

func (r *Report) standbyChart(axis timeAxis) chart {
	bands := []series{{Name: "without", Class: "gone"}, {Name: "ready", Class: "good"}}
	for _, s := range r.Samples {
		shards := cmp.Or(s.Shards, &Shards{})
		bands[0].add(s.At.Seconds(), float64(shards.total()-shards.Standbys))
		bands[1].add(s.At.Seconds(), float64(shards.Standbys))
	}
	c := newChart("Shards", "by standby", 70)
	c.stack(axis, bands)
	return c
}

// stragglerChart shows the last few shards, which are too thin a band to see among thousands.
func (r *Report) stragglerChart(axis timeAxis) chart {
	lines := []series{{Name: "under five safe copies", Class: "worse"}, {Name: "taking no writes", Class: "bad"}}
	for _, s := range r.Samples {
		if s.Shards != nil {
			lines[0].add(s.At.Seconds(), float64(s.Shards.total()-s.Shards.BySafeCopies[cluster.ReplicationFactor]))
			lines[1].add(s.At.Seconds(), float64(s.Shards.Parked+s.Shards.Unavailable))
		}
	}
	c := newChart("Shards in trouble", "down to the last one", 90)
	_, highest := extent(lines)
	y := c.logarithmic(0.1, highest)
	c.YTicks[0].Label = "0" // the decade below one holds only zero
	c.plot(axis, y, lines)
	return c
}

func (r *Report) linkCharts(axis timeAxis) []chart {
	const megabit = 1e6 / 8
	nodes := []series{{Name: "limit", Class: "limit"}, {Name: "busiest, out", Class: "stall"}, {Name: "busiest, in", Class: "p99"}, {Name: "mean, in", Class: "p50"}}
	zones := series{Name: humanize.Bytes(uint64(r.Headline.BytesBetweenZones)) + " in all", Class: "p999"}
	busy := false
	for _, s := range r.Samples {
		for i, rate := range []float64{s.Links.Limit, s.Links.MaxOut, s.Links.MaxIn, s.Links.Mean} {
			if i > 0 || rate > 0 {
				nodes[i].add(s.At.Seconds(), rate/megabit)
			}
		}
		zones.add(s.At.Seconds(), s.Links.BetweenZones/megabit)
		busy = busy || s.Links.MaxIn > 0
	}
	var charts []chart
	if busy {
		c := newChart("Nodes' links", "Mbit/s", 110)
		_, highest := extent(nodes)
		c.plot(axis, c.linear(highest), nodes)
		charts = append(charts, c)
	}
	if r.Headline.BytesBetweenZones > 0 {
		c := newChart("Between zones", "Mbit/s", 70)
		c.stack(axis, []series{zones})
		charts = append(charts, c)
	}
	return charts
}
