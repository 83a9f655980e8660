package report

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spotkv/spotkv/internal/lab/latency"
)

// usualKinds is how many kinds a table shows unless it is told which.
const usualKinds = 12

// table lays out rows of cells that each end in a tab.
func table(write func(w *tabwriter.Writer)) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 1, ' ', tabwriter.AlignRight)
	write(w)
	_ = w.Flush() // a Builder cannot fail
	return plain(text.String())
}

// SecondsTable returns a row for each second of the run, with its events. Latency is in ms.
func (r *Report) SecondsTable() string {
	return table(func(w *tabwriter.Writer) {
		fmt.Fprintln(w, "s\tserved\trefused\terrors\tunknown\tp50\tp99\tsent:p99\tstall\trefusal\tlag\tcores\tframes\tdials\troutes\tverdicts\tfalse\t")
		for i := range r.Traffic.Seconds {
			s, sent := &r.Traffic.Seconds[i], Sent{}
			if i < len(r.Sent) {
				sent = r.Sent[i]
			}
			fmt.Fprintf(w, "%d\t%d\t%d\t%d\t%d\t%.1f\t", i, s.Completed, s.Refused.Total, s.Errors, s.Unknown, latency.Millis(s.Served.Quantile(0.5)))
			for _, d := range []time.Duration{s.Served.Quantile(0.99), s.InFlight.Quantile(0.99), s.Stall, s.Refused.Quantile(1), s.Lag} {
				fmt.Fprintf(w, "%.0f\t", latency.Millis(d))
			}
			fmt.Fprintf(w, "%.1f\t", r.coresIn(i))
			for _, counter := range []string{Frames, Dials, Routes, Verdicts, FalseVerdicts} {
				fmt.Fprintf(w, "%.0f\t", sent.Total(counter))
			}
			if at := slices.IndexFunc(r.Events, func(e Event) bool { return int(e.At/time.Second) == i }); at >= 0 {
				fmt.Fprint(w, " * ", r.Events[at].Text)
			}
			fmt.Fprintln(w)
		}
	})
}

// coresIn returns the processors that nodes and gateways kept busy in the middle of a second.
func (r *Report) coresIn(second int) float64 {
	middle := time.Duration(second)*time.Second + time.Second/2
	if i := slices.IndexFunc(r.Samples, func(s Sample) bool { return s.At >= middle }); i >= 0 {
		return r.Samples[i].Use.NodeCores + r.Samples[i].Use.GatewayCores
	}
	return 0
}

// KindsTable returns a row for each second, and a column of messages or frames for each
// kind that matches, such as node.ping. An empty pattern gives those that vary most.
func (r *Report) KindsTable(match *regexp.Regexp, frames bool) string {
	counter := map[bool]string{false: ".messages.", true: ".frames."}[frames]
	columns := map[string][]float64{}
	for i, sent := range r.Sent {
		for name, n := range sent {
			if kind := strings.Replace(name, counter, ".", 1); kind != name && match.MatchString(kind) {
				if columns[kind] == nil {
					columns[kind] = make([]float64, len(r.Sent))
				}
				columns[kind][i] = n
			}
		}
	}
	kinds := slices.Sorted(maps.Keys(columns))
	if match.String() == "" && len(kinds) > usualKinds {
		surge := func(kind string) float64 { return slices.Max(columns[kind]) - median(columns[kind]) }
		slices.SortStableFunc(kinds, func(a, b string) int { return cmp.Compare(surge(b), surge(a)) })
		kinds = slices.Sorted(slices.Values(kinds[:usualKinds]))
	}
	senders, names := "\t", "s\t"
	for _, kind := range kinds {
		sender, name, _ := strings.Cut(kind, ".")
		senders, names = senders+sender+"\t", names+name+"\t"
	}
	return table(func(w *tabwriter.Writer) {
		fmt.Fprintf(w, "%s\n%s\n", senders, names)
		for i := range r.Sent {
			fmt.Fprintf(w, "%d\t", i)
			for _, kind := range kinds {
				fmt.Fprintf(w, "%.0f\t", columns[kind][i])
			}
			fmt.Fprintln(w)
		}
	})
}
