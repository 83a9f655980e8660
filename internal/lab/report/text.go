package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/dustin/go-humanize"

	"github.com/spotkv/spotkv/internal/lab/traffic"
)

const (
	unshapedNote = "Links were not shaped, so this run says nothing about bandwidth."
	// textFindings is how many findings the summary spells out.
	textFindings = 3
)

// number keeps three significant digits, and all of a whole number's.
func number(v float64) string {
	if v == 0 {
		return "0"
	}
	digits := min(max(2-int(math.Floor(math.Log10(math.Abs(v)))), 0), 9)
	scale := math.Pow10(digits)
	return humanize.Commaf(math.Round(v*scale) / scale)
}

// plain keeps a scenario's or a server's text from steering the terminal.
func plain(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\n' {
			return ' '
		}
		return r
	}, text)
}

func (r *Report) warnings() []string {
	if r.Shaped || r.Outside {
		return r.Notes
	}
	return append([]string{unshapedNote}, r.Notes...)
}

// outcome says in a few words how the limits fared.
func (r *Report) outcome() string {
	broken := 0
	for _, v := range r.Verdicts {
		if !v.Held {
			broken++
		}
	}
	if broken == 0 {
		return fmt.Sprintf("all %d limits held", len(r.Verdicts))
	}
	return fmt.Sprintf("%d of %d limits did not hold", broken, len(r.Verdicts))
}

func (r *Report) errorLines() []string {
	var lines []string
	for _, kind := range slices.Sorted(maps.Keys(r.Traffic.Errors)) {
		lines = append(lines, fmt.Sprintf("%s × %s, first: %s", number(float64(r.Traffic.Errors[kind])), kind, r.Traffic.ErrorSamples[kind]))
	}
	return lines
}

// Text returns a short summary for a terminal.
func (r *Report) Text() string {
	var text strings.Builder
	h, t := &r.Headline, r.Traffic
	w := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	fmt.Fprintln(w, "latency, ms\tp50\tp99\tp99.9\tmax\tworst 10 s p99\tcalm 10 s p99\tfrom the first event")
	for _, s := range h.sides() {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", s.name, number(s.Overall.P50), number(s.Overall.P99),
			number(s.Overall.P999), number(s.Overall.Max), number(s.Worst.P99), number(s.Calm.P99), number(s.Disturbed.P99))
	}
	if hot := h.HotKey; hot.Count > 0 {
		fmt.Fprintf(w, "hot key\t%s\t%s\t%s\t%s\t\n", number(hot.P50), number(hot.P99), number(hot.P999), number(hot.Max))
	}
	fmt.Fprintf(w, "\n%s operations, %s client errors, %s keys read back; generator lag p99 %s ms\n",
		number(float64(h.Operations)), number(float64(h.ClientErrors)), number(float64(t.ReadBack)), number(h.GeneratorLag.P99))
	h.Overload.write(w)
	r.Stopped.write(w)
	r.Stolen.write(w)
	fmt.Fprintf(w, "longest stall %s ms; %s shard-seconds without writes\n", number(h.StallMillis), number(h.RefusedShardSeconds))
	if t.Stall.Failures > 0 {
		fmt.Fprintf(w, "  that was %s\n  the longest unbroken one was %s\n", stallText(t.Stall), stallText(t.UnbrokenStall))
	}
	if end := h.AtEnd; end != (Unhealthy{}) {
		fmt.Fprintf(w, "not healthy at the end: %d with five voters and one late, %d unrepaired, %d unreported with a majority that answers, %d stopped\n",
			end.LateVoter, end.Unrepaired, end.Unreported, end.Stopped)
	}
	fmt.Fprintf(w, "from the first event until every shard had five copies for good: %s", r.fiveCopiesText())
	if several := r.repairsText(); several != "" {
		fmt.Fprintf(w, " (%s)", several)
	}
	fmt.Fprintln(w)
	if back := r.standbysText(); back != "" {
		fmt.Fprintf(w, "until every standby was back: %s\n", back)
	}
	if h.MovedOverLost != nil && h.MovedBetweenZones != nil {
		fmt.Fprintf(w, "moved %s times the bytes lost, %s%% of them between zones\n", number(*h.MovedOverLost), number(100**h.MovedBetweenZones))
	}
	if r.Cost != nil {
		fmt.Fprintln(w, strings.Join(r.Cost.Lines(), "\n"))
		fmt.Fprintln(w, "  "+strings.ReplaceAll(r.Cost.Basis, ", at ", ",\n  at "))
	}
	fmt.Fprintln(w)
	for _, v := range r.Verdicts {
		mark := "ok  "
		if !v.Held {
			mark = "FAIL"
		}
		fmt.Fprintf(w, "%s  %s\t%s\tlimit %s\n", mark, v.Name, v.MeasuredText(), v.LimitText())
	}
	_ = w.Flush() // a Builder cannot fail
	for _, line := range r.errorLines() {
		fmt.Fprintf(&text, "\nerrors: %s", line)
	}
	for _, f := range t.Findings[:min(len(t.Findings), textFindings)] {
		fmt.Fprintf(&text, "\n%s", f)
	}
	for _, note := range r.warnings() {
		fmt.Fprintf(&text, "\nnote: %s", note)
	}
	verdict := "FAIL"
	if r.Passed {
		verdict = "PASS"
	}
	return plain(fmt.Sprintf("%s\n\n%s: %s, seed %d: %s\n", strings.TrimRight(text.String(), "\n"), verdict, r.Scenario, r.Seed, r.outcome()))
}

func stallText(s traffic.Stall) string {
	text := fmt.Sprintf("%s s on shard %d from second %s", number(s.Length.Seconds()), s.Shard, number(s.At.Seconds()))
	if s.Failures == 0 {
		return text + ", for a request that succeeded"
	}
	return fmt.Sprintf("%s, with %d failed, last: %s", text, s.Failures, s.LastFailure)
}

func (r *Report) fiveCopiesText() string {
	if r.Headline.FiveCopiesSeconds == nil {
		return "not seen"
	}
	return quantity(*r.Headline.FiveCopiesSeconds, "s")
}

// standbysText is empty unless there were standbys, and the run lost some.
func (r *Report) standbysText() string {
	fault, _ := r.firstFault()
	before, after := r.standbysAround(fault)
	switch back := r.Headline.StandbysSeconds; {
	case back != nil && *back > 0:
		return quantity(*back, "s")
	case back == nil && before > 0:
		return fmt.Sprintf("%d%% by the end", int(100*after))
	}
	return ""
}

// repairsText is empty unless the time back to five copies spans several repairs, and the quiet between them.
func (r *Report) repairsText() string {
	all := r.Headline.RepairSeconds
	if len(all) < 2 {
		return ""
	}
	return fmt.Sprintf("%d separate repairs, the longest of %s", len(all), quantity(slices.Max(all), "s"))
}
