//go:build linux

package main

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

func TestAPlotHasTheMedianOfEachBuildsRuns(t *testing.T) {
	played := func(name string, millis ...time.Duration) run {
		seconds := make([]traffic.Second, len(millis))
		for i, ms := range millis {
			seconds[i].Writes.Add(ms * time.Millisecond)
		}
		return run{build: build{name: name}, report: &report.Report{Traffic: &traffic.Result{Seconds: seconds}}}
	}
	runs := []run{played("a<b", 10, 90, 5), played("a<b", 20, 40), played("a<b", 900, 50), played("other", 1, 1)}
	line := p99BySecond(build{name: "a<b"}, runs)
	if len(line) != 2 || math.Abs(line[0]-20) > 1 || math.Abs(line[1]-50) > 2 {
		t.Errorf("the line is %v", line)
	}
	svg := plot(row{}, []build{{name: "a<b"}, {name: "other"}}, append(runs, run{build: build{name: "other"}}))
	if strings.Count(svg, "<polyline") != 2 || !strings.Contains(svg, ">a&lt;b<") {
		t.Error(svg)
	}
}
