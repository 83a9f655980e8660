package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

type trafficCommand struct {
	Addr         []string      `required:"" placeholder:"HOST:PORT" help:"The gateways."`
	Shards       uint32        `default:"1024" help:"Probe this many equal ranges of the hashes. To reach every shard, give their number, or four times that once they have split."`
	Duration     time.Duration `default:"1m" help:"How long to send."`
	Rate         int           `default:"2000" help:"Operations a second."`
	Pipeline     int           `default:"1" placeholder:"N" help:"Send up to this many requests in one round trip, in order."`
	Transactions float64       `placeholder:"SHARE" help:"The share of writes that go in a MULTI of two, across tags."`
	ProbeRate    int           `help:"Probes a second, dealt round the shards (default: a tenth of the rate)."`
	Uniform      bool          `help:"Choose all keys equally often, instead of by Zipf 0.99."`
	HotReads     float64       `placeholder:"SHARE" help:"The share of reads that go to one key, which is reported apart."`
	JSONValues   bool          `name:"json-values" help:"Write JSON like a cart's, which compresses, instead of noise."`
	DataMB       uint32        `name:"data-mb" default:"20" help:"How much to write first. It is left behind."`
	Report       string        `placeholder:"FILE" help:"Write a JSON report, with a page beside it."`
	ClientErrors *int          `placeholder:"N" help:"Also fail if more requests than this fail."`
	Stall        time.Duration `help:"Also fail if a shard stalls for longer."`
	clientFlags
}

func (c *trafficCommand) Run(ctx context.Context) error {
	if c.Duration <= 0 {
		return fmt.Errorf("--duration must be positive, not %v", c.Duration)
	}
	dial, password, err := c.access()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(c.Report), 0o755); err != nil {
		return err
	}
	// The seed names the keys, which must be new, so it cannot be chosen.
	r := &report.Report{
		Scenario: "traffic", Description: "Checked traffic to " + strings.Join(c.Addr, ", "), Seed: rand.Uint64N(1 << 53), Outside: true,
	}
	generator, err := traffic.New(traffic.Config{
		Workload: traffic.Workload{
			Rate: c.Rate, Pipeline: c.Pipeline, Transactions: c.Transactions,
			ProbeRate: c.ProbeRate, Uniform: c.Uniform, HotReads: c.HotReads, JSONValues: c.JSONValues,
		},
		Gateways: c.Addr, Password: password, Dial: dial,
		Spec: cluster.Spec{Shards: c.Shards, Cells: 1}, DataBytes: int64(c.DataMB) * 1e6, Seed: r.Seed,
	})
	if err != nil {
		return err
	}
	fmt.Printf("Loading %d MB\n", c.DataMB)
	if err := generator.Preload(ctx); err != nil {
		return err
	}
	r.Start = time.Now()
	fmt.Printf("Sending %d operations a second for %s, from %s\n", c.Rate, c.Duration, r.Start.Format(time.RFC3339))
	if err := c.send(ctx, generator, r.Start); err != nil {
		return err
	}
	fmt.Println("Reading everything back")
	if r.Traffic, err = generator.Finish(ctx); err != nil {
		return err
	}
	r.Judge(report.Limits{ClientErrors: c.ClientErrors, Stall: c.Stall})
	return present(r, c.Report)
}

func (c *trafficCommand) send(ctx context.Context, generator *traffic.Generator, start time.Time) error {
	const tellEvery = 5
	ctx, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	done := make(chan error)
	go func() { done <- generator.Run(ctx, start) }()
	for tick := time.Tick(tellEvery * time.Second); ; {
		select {
		case err := <-done:
			return err
		case <-tick:
			s := generator.Recent(tellEvery)
			fmt.Printf("%5.0fs  %d answered, p99 read %.1f ms, write %.1f ms, %d errors\n", time.Since(start).Seconds(),
				s.Operations(), latency.Millis(s.Reads.Quantile(0.99)), latency.Millis(s.Writes.Quantile(0.99)), s.Errors)
		}
	}
}
