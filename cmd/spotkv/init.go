package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/ops/admin"
)

type initCommand struct {
	Seed       []string      `required:"" placeholder:"HOST:PORT" help:"The seeds that the nodes were given."`
	SecretFile string        `placeholder:"FILE" help:"The cluster's secret. Required off loopback."`
	Shards     uint32        `required:"" help:"Number of shards, about 100 for each spot machine that you expect. It cannot change later."`
	Cells      uint16        `default:"1" help:"Number of cells, one for about 128 machines. It cannot change later."`
	Machines   uint16        `default:"5" help:"Wait until this many machines are at the seed, itself included."`
	NoStandbys bool          `help:"Keep no sixth copy of each shard, until 'spotkv standbys on'."`
	Timeout    time.Duration `default:"5m" help:"How long to wait for them, and for their shards to be stored."`
	configFlag
}

func (c *initCommand) Run(ctx context.Context) error {
	client, err := admin.Connect(c.Seed, c.SecretFile)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	fmt.Printf("Waiting for %d machines at %s.\n", c.Machines, strings.Join(client.Seeds(), ", "))
	machines, isNew := int(c.Machines), false
	spec, err := client.Init(ctx, admin.InitOptions{
		Shards: c.Shards, Cells: c.Cells, Machines: int(c.Machines), NoStandbys: c.NoStandbys,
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
	if isNew && int(spec.Shards) < admin.FewShardsPerMachine*machines {
		fmt.Fprintf(os.Stderr, "Warning: so few shards cannot be spread evenly over %d machines, and their number cannot change. About %d would suit them. "+
			"To choose again, stop the nodes, empty their directories and start over.\n", machines, admin.ShardsPerMachine*machines)
	}
	return nil
}
