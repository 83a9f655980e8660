package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

type initCommand struct {
	Seed       []string      `required:"" placeholder:"HOST:PORT" help:"The seeds that the nodes were given."`
	SecretFile string        `placeholder:"FILE" help:"The cluster's secret. Required off loopback."`
	Shards     *uint32       `placeholder:"N" help:"Shards to begin with (default: 16 for each machine, or 4 for each of under 16 machines. Without splits, at least 256)."`
	Cells      *uint16       `placeholder:"N" help:"Cells to begin with (default: as many as the machines need)."`
	Machines   uint16        `default:"5" help:"Wait until this many machines are at the seed, itself included."`
	NoStandbys bool          `help:"Keep no sixth copy of each shard, until 'spotkv standbys on'."`
	Timeout    time.Duration `default:"5m" help:"How long to wait for them, and for their shards to be stored."`
	growthFlags
	configFlag
}

func (c *initCommand) Run(ctx context.Context) error {
	growth, err := c.growth(cluster.DefaultGrowth)
	if err != nil {
		return err
	}
	shards, cells := *cmp.Or(c.Shards, new(uint32)), *cmp.Or(c.Cells, new(uint16))
	if (c.Shards != nil && shards == 0) || (c.Cells != nil && cells == 0) {
		return errors.New("--shards and --cells must be at least 1, or be left out")
	}
	client, err := admin.Connect(c.Seed, c.SecretFile)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	fmt.Printf("Waiting for %d machines at %s.\n", c.Machines, strings.Join(client.Seeds(), ", "))
	machines, isNew := int(c.Machines), false
	spec, err := client.Init(ctx, admin.InitOptions{
		Shards: shards, Cells: cells, Growth: growth, Machines: int(c.Machines), NoStandbys: c.NoStandbys,
		Waiting: func(n int) {
			machines, isNew = max(machines, n), true
			fmt.Printf("%d of %d are there.\n", n, c.Machines)
		},
	})
	if err == nil && isNew {
		err = client.AwaitFounding(ctx)
	}
	if err != nil {
		return err
	}
	fmt.Printf("Cluster %016x is founded. Shards: %d. Cells: %d.\n", uint64(spec.ID), spec.Shards, spec.Cells)
	if isNew && growth.SplitBytes == 0 && int(spec.Shards) < admin.FewShardsPerMachine*machines {
		fmt.Fprintf(os.Stderr, "Warning: so few shards cannot be spread evenly over %d machines, and none splits until `spotkv growth on`.\n", machines)
	}
	return nil
}
