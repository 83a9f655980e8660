// Command fleet sums up the reports of traffic that ran side by side, for spans of time.
//
//	go run ./bench/fleet -span calm=1800000000+90s -span wave=1800000090+90s a.json b.json c.json
//
// A span is a name, its start in Unix seconds, and its length. Without any, it prints each second.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

type span struct {
	name          string
	start, length int64
}

func parseSpan(text string) (span, error) {
	name, when, _ := strings.Cut(text, "=")
	from, lasts, _ := strings.Cut(when, "+")
	start, err := strconv.ParseInt(from, 10, 64)
	if err != nil {
		return span{}, err
	}
	length, err := time.ParseDuration(lasts)
	return span{name, start, int64(length / time.Second)}, err
}

// timeline has every generator's requests, by the Unix second nearest to the start of theirs.
type timeline map[int64][]traffic.Second

func (t timeline) seconds(s span) (seconds []traffic.Second) {
	for at := range s.length {
		seconds = append(seconds, traffic.Sum(t[s.start+at]))
	}
	return seconds
}

func main() {
	var spans []span
	flag.Func("span", "NAME=START+LENGTH", func(text string) error {
		s, err := parseSpan(text)
		spans = append(spans, s)
		return err
	})
	flag.Parse()
	t, eachSecond := timeline{}, len(spans) == 0
	for n, path := range flag.Args() {
		r, err := report.Load(path)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s: passed %t, %d answers checked, %d keys read back\n", path, r.Passed, r.Traffic.Checked, r.Traffic.ReadBack)
		for i, second := range r.Traffic.Seconds {
			at := r.Start.Round(time.Second).Unix() + int64(i)
			if t[at] = append(t[at], second); eachSecond && n == 0 {
				spans = append(spans, span{fmt.Sprint(at), at, 1})
			}
		}
	}
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(out, "ms\tops/s\tread p50\tworst p99\twrite p50\tworst p99\tstall\terrors\t")
	for _, s := range spans {
		sum := traffic.Sum(t.seconds(s))
		reads, writes := traffic.Series(t.seconds(s))
		fmt.Fprintf(out, "%s\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.0f\t%d\t\n", s.name, sum.Operations()/uint64(max(s.length, 1)),
			latency.Millis(sum.Reads.Quantile(0.5)), reads.Worst(0).P99, latency.Millis(sum.Writes.Quantile(0.5)), writes.Worst(0).P99,
			latency.Millis(sum.Stall), sum.Errors)
	}
	out.Flush()
}
