package report

import (
	"fmt"
	"math"
	"strings"
)

// Every chart has the same width and margins, so that they share a time axis.
const (
	chartWidth = 1100
	plotLeft   = 64
	plotRight  = chartWidth - 16
	plotTop    = 8
	axisHeight = 20
)

type point struct{ x, y float64 }

// series is one line or band. Class names its colour in the page's style sheet.
type series struct {
	Name, Class string
	// Path is filled in by the chart.
	Path   string
	points []point
}

func (s *series) add(x, y float64) { s.points = append(s.points, point{x, y}) }

type tick struct {
	At    float64
	Label string
}

// chart is a plot, ready for the template.
type chart struct {
	Title, Unit    string
	Height, Bottom float64
	Lines, Bands   []series
	YTicks         []tick
}

// timeAxis maps seconds to pixels.
type timeAxis struct{ from, to float64 }

func (a timeAxis) x(seconds float64) float64 {
	return round(plotLeft + (seconds-a.from)/(a.to-a.from)*(plotRight-plotLeft))
}

func (a timeAxis) ticks() []tick {
	step := 3600.0
	for _, s := range []float64{1800, 600, 300, 120, 60, 30, 20, 10, 5, 2, 1} {
		if (a.to-a.from)/s <= 14 {
			step = s
		}
	}
	var ticks []tick
	for at := math.Ceil(a.from/step) * step; at <= a.to; at += step {
		label := number(at) + " s"
		if step >= 60 {
			label = number(at/60) + " min"
		}
		ticks = append(ticks, tick{a.x(at), label})
	}
	return ticks
}

func round(pixels float64) float64 { return math.Round(pixels*10) / 10 }

func newChart(title, unit string, plotHeight float64) chart {
	return chart{Title: title, Unit: unit, Height: plotTop + plotHeight + axisHeight, Bottom: plotTop + plotHeight}
}

// y maps a share of the plot's height to pixels.
func (c *chart) y(share float64) float64 { return round(c.Bottom - share*(c.Bottom-plotTop)) }

// linear sets up an axis from zero, and returns its mapping.
func (c *chart) linear(highest float64) func(float64) float64 {
	if highest <= 0 {
		highest = 1
	}
	step := math.Pow(10, math.Floor(math.Log10(highest)))
	for _, factor := range []float64{0.5, 1, 2, 5} {
		if highest/(step*factor) <= 4 {
			step *= factor
			break
		}
	}
	steps := math.Ceil(highest / step)
	for i := range int(steps) + 1 {
		c.YTicks = append(c.YTicks, tick{c.y(float64(i) / steps), number(float64(i) * step)})
	}
	return func(v float64) float64 { return c.y(v / (steps * step)) }
}

// logarithmic sets up an axis of whole decades, and returns its mapping.
func (c *chart) logarithmic(lowest, highest float64) func(float64) float64 {
	lo := math.Floor(math.Log10(lowest))
	hi := max(math.Ceil(math.Log10(highest)), lo+1)
	for decade := lo; decade <= hi; decade++ {
		c.YTicks = append(c.YTicks, tick{c.y((decade - lo) / (hi - lo)), number(math.Pow(10, decade))})
	}
	return func(v float64) float64 { return c.y((math.Log10(max(v, lowest)) - lo) / (hi - lo)) }
}

// extent returns the lowest value above zero and the highest, or 1 and 1.
func extent(lines []series) (lowest, highest float64) {
	lowest = math.Inf(1)
	for _, s := range lines {
		for _, p := range s.points {
			if p.y > 0 {
				lowest, highest = min(lowest, p.y), max(highest, p.y)
			}
		}
	}
	if highest == 0 {
		return 1, 1
	}
	return lowest, highest
}

func (c *chart) plot(axis timeAxis, y func(float64) float64, lines []series) {
	for _, s := range lines {
		if len(s.points) > 0 {
			s.Path = path(axis, y, s.points)
			c.Lines = append(c.Lines, s)
		}
	}
}

// stack piles up series that have the same times, the first at the bottom, and
// leaves out those that are always zero.
func (c *chart) stack(axis timeAxis, bands []series) {
	var below []point
	for _, s := range bands {
		top, used := make([]point, len(s.points)), false
		outline := make([]point, 2*len(s.points))
		for i, p := range s.points {
			base := point{p.x, 0}
			if below != nil {
				base = below[i]
			}
			top[i], used = point{p.x, base.y + p.y}, used || p.y > 0
			outline[i], outline[len(outline)-1-i] = top[i], base
		}
		if below = top; used {
			s.points = outline
			c.Bands = append(c.Bands, s)
		}
	}
	_, highest := extent(c.Bands)
	y := c.linear(highest)
	for i := range c.Bands {
		c.Bands[i].Path = path(axis, y, c.Bands[i].points) + "Z"
	}
}

func path(axis timeAxis, y func(float64) float64, points []point) string {
	var d strings.Builder
	for i, p := range points {
		fmt.Fprintf(&d, "%c%g %g", "ML"[min(i, 1)], axis.x(p.x), y(p.y))
	}
	return d.String()
}
