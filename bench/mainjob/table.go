//go:build linux

package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

const (
	// warmSeconds are left out of the tail and the stall, since gateways are still opening their connections.
	warmSeconds = 5
	// A run is marked if its host took over this share of the processors. The tail is then the host's, and not the build's.
	tooStolen = 0.03
)

// figure is one column. Its value is NaN where a run did not measure it.
type figure struct {
	heading, label string
	of             func(*report.Report) float64
}

var figures = []figure{
	{"Reads' p99, ms", "reads", func(r *report.Report) float64 { return worstP99(r, r.Headline.Reads, readsOf(r)) }},
	{"Writes' p99, ms", "writes", func(r *report.Report) float64 { return worstP99(r, r.Headline.Writes, writesOf(r)) }},
	{"Longest stall, ms", "stall", func(r *report.Report) float64 { return latency.Millis(warm(r).Stall) }},
	{"Errors", "errors", func(r *report.Report) float64 { return float64(r.Headline.ClientErrors) }},
	{"Refused", "refused", func(r *report.Report) float64 { return float64(traffic.Sum(r.Traffic.Seconds).Refused.Total) }},
	{"CPU, µs", "cpu", cost(func(c *report.Cost) float64 { return c.CPUMicrosPerOperation })},
	{"Bytes between zones", "bytes", cost(func(c *report.Cost) float64 { return c.PerOperation })},
	{"Packets", "packets", cost(func(c *report.Cost) float64 { return c.PacketsPerOperation })},
}

func readsOf(r *report.Report) latency.Series {
	reads, _ := traffic.Series(r.Traffic.Seconds)
	return reads
}

func writesOf(r *report.Report) latency.Series {
	_, writes := traffic.Series(r.Traffic.Seconds)
	return writes
}

// worstP99 is that of the worst ten seconds from the first event on, or in a run with none, from warmSeconds on.
func worstP99(r *report.Report, side report.Side, series latency.Series) float64 {
	if len(r.Events) > 0 {
		return side.Disturbed.P99
	}
	return series.Worst(warmSeconds).P99
}

func warm(r *report.Report) traffic.Second {
	seconds := r.Traffic.Seconds
	return traffic.Sum(seconds[min(warmSeconds, len(seconds)):])
}

// cost is for an operation, before the first event. Only a run with network namespaces has it.
func cost(of func(*report.Cost) float64) func(*report.Report) float64 {
	return func(r *report.Report) float64 {
		if r.Cost == nil {
			return math.NaN()
		}
		return of(r.Cost)
	}
}

// describe returns one run's figures in a line.
func describe(r *report.Report) string {
	var words []string
	for _, f := range figures {
		words = append(words, f.label, number(f.of(r)))
	}
	if len(r.Stopped) > 0 {
		words = append(words, fmt.Sprintf("stopped %.0f%%", 100*r.Stopped.Mean()))
	}
	return fmt.Sprintf("%s stolen %.1f%%", strings.Join(words, " "), 100*r.Stolen.Mean())
}

// printTable writes Markdown. Every run that has a report counts, however it fared.
func printTable(w io.Writer, rows []row, builds []build, runs []run) {
	fmt.Fprint(w, "| Row | Build | Runs |")
	for _, f := range figures {
		fmt.Fprintf(w, " %s |", f.heading)
	}
	fmt.Fprintf(w, "\n|---|---|%s\n", strings.Repeat("--:|", 1+len(figures)))
	for _, row := range rows {
		for _, b := range builds {
			var reports []*report.Report
			for _, r := range runs {
				if r.row == row && r.build.name == b.name && r.report != nil {
					reports = append(reports, r.report)
				}
			}
			fmt.Fprintf(w, "| %s | %s | %s |", row.name, b.name, count(reports))
			for _, f := range figures {
				fmt.Fprintf(w, " %s |", spread(reports, f))
			}
			fmt.Fprintln(w)
		}
	}
}

func count(reports []*report.Report) string {
	stolen := 0
	for _, r := range reports {
		if r.Stolen.Mean() > tooStolen {
			stolen++
		}
	}
	if stolen > 0 {
		return fmt.Sprintf("%d, of which %d had over %g%% stolen", len(reports), stolen, 100*tooStolen)
	}
	return fmt.Sprint(len(reports))
}

// spread returns a figure's median and range.
func spread(reports []*report.Report, f figure) string {
	var values []float64
	for _, r := range reports {
		values = append(values, f.of(r))
	}
	values = slices.DeleteFunc(values, math.IsNaN)
	if len(values) == 0 {
		return ""
	}
	middle, least, most := number(median(values)), number(slices.Min(values)), number(slices.Max(values))
	if least == most {
		return middle
	}
	return fmt.Sprintf("%s (%s–%s)", middle, least, most)
}

func median(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func number(value float64) string {
	if value < 20 && value != math.Trunc(value) {
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.0f", value)
}
