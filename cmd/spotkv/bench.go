package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

type benchCommand struct {
	Addr           []string      `required:"" placeholder:"HOST:PORT" help:"Gateways, or any server that speaks the Redis protocol."`
	Connections    []int         `default:"64" help:"Connections. Several values make a run each."`
	Pipeline       []int         `default:"1" help:"Requests that a connection sends together. Several values make a run each."`
	Unordered      bool          `help:"Let a gateway apply a pipeline's requests on different keys in any order."`
	Rate           int           `help:"Send this many a second, timed from when each is due, instead of as many as possible."`
	Reads          float64       `default:"0.7" help:"The share of requests that read."`
	HotConnections int           `help:"More connections, which INCR one key as fast as they can."`
	Keys           int           `default:"200000" help:"How many keys."`
	Uniform        bool          `help:"Choose all keys equally often, instead of by Zipf 0.99."`
	ValueBytes     int           `default:"1024" help:"The size of each value."`
	Prefix         string        `default:"bench:" help:"The start of every key. Keys there are overwritten, and left behind."`
	Warmup         time.Duration `default:"1s" help:"How long each run goes before it is measured."`
	Duration       time.Duration `default:"10s" help:"How long each run is measured."`
	JSON           bool          `help:"Print a line of JSON for each run."`
	clientFlags
}

func (c *benchCommand) Run(ctx context.Context) (err error) {
	var loads []bench.Load
	for _, connections := range c.Connections {
		for _, pipeline := range c.Pipeline {
			load := bench.Load{
				Connections: connections, Pipeline: pipeline, ReadShare: c.Reads, Rate: c.Rate,
				HotConnections: c.HotConnections, Warmup: c.Warmup, Duration: c.Duration,
			}
			if err := load.Validate(); err != nil {
				return err
			}
			loads = append(loads, load)
		}
	}
	if len(loads) == 0 || len(c.Addr) == 0 {
		return fmt.Errorf("--addr, --connections and --pipeline each need a value")
	}
	dial, password, err := c.access()
	if err != nil {
		return err
	}
	dialer := bench.RedisOver(dial, c.Addr, password)
	if c.Unordered {
		dialer = bench.Unordered(dialer)
	} else {
		dialer = bench.Impatient(dialer)
	}
	b, err := bench.New(dialer, bench.Data{Prefix: c.Prefix, Keys: c.Keys, ValueBytes: c.ValueBytes, Uniform: c.Uniform})
	if err != nil {
		return err
	}
	if err := b.Preload(ctx, 16, 128); err != nil {
		return err
	}
	failed := 0
	for _, load := range loads {
		result, err := b.Run(ctx, load)
		if err != nil {
			return err
		}
		failed += result.Errors + result.Wrong
		if !c.JSON {
			fmt.Println(result)
		} else if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
			return err
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d requests failed or got a wrong answer", failed)
	}
	return nil
}
