//go:build linux

// Quorum measures the least latency that any store with five copies could have on some machines.
// Each request is one datagram to each of five machines, and ends with the third answer. A machine
// answers a write once it has synced it. There is no leader, no order, no gateway and no data.
//
// Run it on every machine, with the same flags but for --box, and then merge what they print:
//
//	quorum run --boxes a,b,c,d,e --box 0 --dir DISK --start UNIX --for 60s > floor-0.json
//	quorum merge floor-*.json
package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"github.com/spotkv/spotkv/internal/lab/latency"
)

// result is what one machine saw, or all.
type result struct {
	Reads, Writes latency.Series
	// Unanswered counts the requests that had fewer than three answers at the end. They count as lasting until then.
	Unanswered int
}

type mergeCommand struct {
	Files []string `arg:"" type:"existingfile" help:"What the machines printed."`
}

func (c *mergeCommand) Run() error {
	var all result
	for _, path := range c.Files {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var one result
		err = json.Unmarshal(data, &one)
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		all.Reads = merged(all.Reads, one.Reads)
		all.Writes = merged(all.Writes, one.Writes)
		all.Unanswered += one.Unanswered
	}
	describe("reads", all.Reads)
	describe("writes", all.Writes)
	fmt.Println(all.Unanswered, "unanswered")
	return nil
}

func merged(into, from latency.Series) latency.Series {
	into = append(into, make(latency.Series, max(len(from)-len(into), 0))...)
	for second := range from {
		into[second].Merge(&from[second])
	}
	return into
}

func describe(name string, series latency.Series) {
	var sum latency.Histogram
	for second := range series {
		sum.Merge(&series[second])
	}
	s := sum.Summary()
	fmt.Printf("%d %s: p50 %.2f ms, p99 %.2f ms, worst 10 s p99 %.2f ms\n", s.Count, name, s.P50, s.P99, series.Worst(0).P99)
}

func main() {
	var commands struct {
		Run   runCommand   `cmd:"" help:"Answer the other machines, and send this one's requests."`
		Merge mergeCommand `cmd:"" help:"Print the figures of all machines together."`
	}
	parsed := kong.Parse(&commands)
	parsed.FatalIfErrorf(parsed.Run())
}
