//go:build linux

package main

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/report"
)

// The plot's size and the edges of its axes, in pixels.
const (
	plotWidth, plotHeight = 720, 300
	left, right           = 50, 610
	top, bottom           = 50, 270
)

var colours = []string{"#b45309", "#1d4ed8", "#15803d", "#a21caf"}

// plot draws a row as an SVG picture. Each build is a line of the writes' p99 in each second, as the median of its runs.
func plot(shown row, builds []build, runs []run) string {
	runs = slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return r.row != shown || r.report == nil })
	var lines [][]float64
	highest, seconds := 1.0, 1
	for _, b := range builds {
		line := p99BySecond(b, runs)
		lines = append(lines, line)
		highest = slices.Max(append([]float64{highest}, line...))
		seconds = max(seconds, len(line))
	}
	step := math.Pow(10, math.Floor(math.Log10(highest)))
	highest = step * math.Ceil(highest/step)
	x := func(second float64) float64 { return left + (right-left)*second/float64(seconds) }
	y := func(ms float64) float64 { return bottom - (bottom-top)*ms/highest }

	var svg strings.Builder
	label := func(x, y float64, anchor, colour, text string) {
		fmt.Fprintf(&svg, "<text x='%.0f' y='%.0f' text-anchor='%s' fill='%s'>%s</text>\n", x, y, anchor, colour, html.EscapeString(text))
	}
	fmt.Fprintf(&svg, "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>\n", plotWidth, plotHeight)
	svg.WriteString("<rect width='100%' height='100%' fill='white'/>\n")
	label(left, 18, "start", "black", "The p99 of writes in each second, in ms")
	for ms := 0.0; ms <= highest; ms += step {
		fmt.Fprintf(&svg, "<path d='M%d %.0fH%d' stroke='#ddd'/>\n", left, y(ms), right)
		label(left-6, y(ms)+4, "end", "black", fmt.Sprint(ms))
	}
	for second := 0; second <= seconds; second += 10 {
		label(x(float64(second)), bottom+18, "middle", "black", fmt.Sprint(second, " s"))
	}
	for _, event := range eventsOf(runs) {
		fmt.Fprintf(&svg, "<path d='M%.0f %dV%d' stroke='gray' stroke-dasharray='4'/>\n", x(event.At.Seconds()), top, bottom)
		what, _, _ := strings.Cut(event.Text, ":")
		label(x(event.At.Seconds()), top-8, "middle", "gray", what)
	}
	for i, line := range lines {
		colour := colours[i%len(colours)]
		fmt.Fprintf(&svg, "<polyline fill='none' stroke-width='2' stroke='%s' points='", colour)
		for second, ms := range line {
			fmt.Fprintf(&svg, "%.0f,%.0f ", x(float64(second)+0.5), y(ms))
		}
		svg.WriteString("'/>\n")
		label(right+10, float64(top+12+18*i), "start", colour, builds[i].name)
	}
	return svg.String() + "</svg>\n"
}

// p99BySecond returns the median of a build's runs for each second that all of them have.
func p99BySecond(b build, runs []run) (line []float64) {
	var all []latency.Series
	for _, r := range runs {
		if r.build.name == b.name {
			all = append(all, writesOf(r.report))
		}
	}
	for second := 0; len(all) > 0; second++ {
		var p99s []float64
		for _, series := range all {
			if second >= len(series) {
				return line
			}
			p99s = append(p99s, latency.Millis(series[second].Quantile(0.99)))
		}
		line = append(line, median(p99s))
	}
	return line
}

// eventsOf returns the first run's events. All runs of a row have theirs at the same times.
func eventsOf(runs []run) []report.Event {
	if len(runs) == 0 {
		return nil
	}
	return runs[0].report.Events
}
