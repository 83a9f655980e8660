package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

// row is one line of the table. A figure is NaN if it was not measured.
type row struct {
	measure, name, format string
	figure                func(*figures) float64
	// less means that a lower figure is the better one.
	less bool
	// ratio is the target for spotkv over the better peer, and limit for spotkv's own figure. Zero is none.
	ratio, limit float64
}

var rows = []row{
	{measure: "mixed", name: "Peak at 70% reads, pipelined", format: "%.0f/s", ratio: 2, figure: func(f *figures) float64 { return f.Mixed.PerSecond }},
	{measure: "unpipelined", name: "The same, one request a connection", format: "%.0f/s", figure: func(f *figures) float64 { return f.Unpipelined.PerSecond }},
	{measure: "writes", name: "Peak at 100% writes, pipelined", format: "%.0f/s", ratio: 2, figure: func(f *figures) float64 { return f.Writes.PerSecond }},
	{measure: "light", name: "p99 at 5,000 a second", format: "%.2f ms", less: true, figure: func(f *figures) float64 { return ifRun(f.Light, f.Light.All.P99) }},
	{measure: "light", name: "CPU an operation at 5,000 a second", format: "%.0f µs", less: true, figure: func(f *figures) float64 { return f.Light.ServerCPU.Seconds() * 1e6 }},
	{measure: "wave", name: "Worst 10 s p99 in a wave, reads", format: "%.2f ms", less: true, ratio: 0.5, figure: func(f *figures) float64 { return ifRun(f.Wave, f.Wave.WorstReads) }},
	{measure: "wave", name: "The same, writes", format: "%.2f ms", less: true, ratio: 0.5, figure: func(f *figures) float64 { return ifRun(f.Wave, f.Wave.WorstWrites) }},
	{measure: "wave", name: "Longest wait in the wave", format: "%.0f ms", less: true, figure: func(f *figures) float64 { return ifRun(f.Wave, f.Wave.All.Max) }},
	{measure: "wave", name: "Requests that failed in the wave", format: "%.0f", less: true, figure: func(f *figures) float64 { return ifRun(f.Wave, float64(f.Wave.Errors)) }},
	{measure: "hot", name: "INCR on one hot key", format: "%.0f/s", limit: 20_000, figure: func(f *figures) float64 { return ifRun(f.Hot, f.Hot.HotPerSecond) }},
	{measure: "hot", name: "p99 of the other keys meanwhile", format: "%.2f ms", less: true, limit: 10, figure: func(f *figures) float64 { return ifRun(f.Hot, f.Hot.All.P99) }},
}

func ifRun(r bench.Result, figure float64) float64 {
	if r.Load.Duration == 0 {
		return math.NaN()
	}
	return figure
}

// printTable prints the medians of the rounds, and spotkv's over the better peer's.
func (o *options) printTable(results map[string][]*figures) {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
	defer w.Flush()
	stores := o.stores()
	fmt.Fprint(w, "\n")
	for _, s := range stores {
		fmt.Fprint(w, "\t", s.name)
	}
	fmt.Fprintln(w, "\tover the better with five copies\ttarget")
	for _, r := range rows {
		if !o.wants(r.measure) {
			continue
		}
		fmt.Fprint(w, r.name)
		ours, better := math.NaN(), math.NaN()
		for i, s := range stores {
			figure := r.median(results[s.name])
			fmt.Fprint(w, "\t", cell(r.format, figure))
			switch {
			case i == 0:
				ours = figure
			case !s.rival:
			case math.IsNaN(better) || r.less && figure < better || !r.less && figure > better:
				better = figure
			}
		}
		clean := !slices.ContainsFunc(results[stores[0].name], func(f *figures) bool {
			return r.measure == "wave" && f.Wave.Errors > 0 || r.measure == "hot" && f.Hot.Errors > 0
		})
		fmt.Fprintf(w, "\t%s\t%s%s\n", cell("%.2f", ours/better), r.verdict(ours/better, r.ratio, clean), r.verdict(ours, r.limit, clean))
	}
}

func (r row) median(rounds []*figures) float64 {
	if len(rounds) == 0 {
		return math.NaN()
	}
	var all []float64
	for _, f := range rounds {
		all = append(all, r.figure(f))
	}
	slices.Sort(all)
	return (all[(len(all)-1)/2] + all[len(all)/2]) / 2
}

func cell(format string, figure float64) string {
	if math.IsNaN(figure) {
		return "-"
	}
	return fmt.Sprintf(format, figure)
}

// verdict holds a figure against a target. No target is met unless the runs were clean of errors.
func (r row) verdict(figure, target float64, clean bool) string {
	if target == 0 {
		return ""
	}
	bound, met := "at least", figure >= target
	if r.less {
		bound, met = "at most", figure <= target
	}
	switch text := fmt.Sprint(bound, " ", target); {
	case math.IsNaN(figure):
		return text
	case met && clean:
		return text + ": met"
	default:
		return text + ": MISSED"
	}
}
