package main

import (
	"fmt"
	"os"
	"text/tabwriter"
)

// printTable prints the figures beside the project's targets. Either store may be missing.
func printTable(spotkv, etcd *figures) {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
	defer w.Flush()
	fmt.Fprintln(w, "\n\tspotkv\tetcd\tratio\ttarget")
	for _, row := range []struct {
		name, format string
		figure       func(*figures) float64
		target       float64
	}{
		{"Peak at 70% reads, pipelined", "%.0f/s", func(f *figures) float64 { return f.Mixed.PerSecond }, 4},
		{"The same, one request a connection", "%.0f/s", func(f *figures) float64 { return f.Unpipelined.PerSecond }, 2.5},
		{"Peak at 100% writes, pipelined", "%.0f/s", func(f *figures) float64 { return f.Writes.PerSecond }, 3},
		{"p99 at 5,000 a second", "%.2f ms", func(f *figures) float64 { return f.Light.All.P99 }, 2.0 / 3},
		{"CPU an operation at 5,000 a second", "%.0f µs", func(f *figures) float64 { return f.Light.ServerCPU.Seconds() * 1e6 }, 1.0 / 3},
	} {
		cell := func(f *figures) (float64, string) {
			if f == nil {
				return 0, "-"
			}
			return row.figure(f), fmt.Sprintf(row.format, row.figure(f))
		}
		ours, ourText := cell(spotkv)
		theirs, theirText := cell(etcd)
		ratio, bound, met := ours/theirs, "at least", ours >= row.target*theirs
		if row.target < 1 {
			bound, met = "at most", ours <= row.target*theirs && spotkv != nil && spotkv.Light.Errors == 0
		}
		ratioText, verdict := "-", ""
		if spotkv != nil && theirs > 0 {
			ratioText, verdict = fmt.Sprintf("%.2f", ratio), mark(met)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s %.2f\t%s\n", row.name, ourText, theirText, ratioText, bound, row.target, verdict)
	}
	if spotkv != nil {
		hot := spotkv.Hot
		fmt.Fprintf(w, "INCR on one hot key\t%.0f/s\t-\t-\tat least 20000\t%s\n", hot.HotPerSecond, mark(hot.HotPerSecond >= 20_000 && hot.Errors == 0))
		fmt.Fprintf(w, "p99 of the other keys meanwhile\t%.2f ms\t-\t-\tunder 10\t%s\n", hot.All.P99, mark(hot.All.P99 < 10 && hot.Errors == 0))
	}
}

func mark(met bool) string {
	if met {
		return "met"
	}
	return "MISSED"
}
