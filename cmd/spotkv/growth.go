package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// growthFlags say how a cluster grows.
type growthFlags struct {
	SplitMB      *float64 `name:"split-mb" placeholder:"N" help:"The size by which a shard splits (default: 96). With 0 none splits."`
	CellMachines *int     `placeholder:"N" help:"Add a cell once each has this many machines (default: 144). With 0 none is added."`
}

// growth returns some setting with what the flags change.
func (f growthFlags) growth(g cluster.Growth) (cluster.Growth, error) {
	if mb := f.SplitMB; mb != nil {
		if g.SplitBytes = int64(min(*mb, 1e9) * 1e6); *mb != 0 && g.SplitBytes <= 0 {
			return g, errors.New("--split-mb must be 0, or a size from 0.01")
		}
	}
	if f.CellMachines != nil {
		g.CellMachines = *f.CellMachines
	}
	return g, g.Validate()
}

type growthCommand struct {
	operatorFlags
	growthFlags
	Setting string `arg:"" enum:"on,off" help:"on or off."`
}

func (c *growthCommand) Run(ctx context.Context) error {
	growth, err := c.growth(cluster.DefaultGrowth)
	if err != nil {
		return err
	}
	if c.Setting == "off" {
		if growth = (cluster.Growth{}); c.growthFlags != (growthFlags{}) {
			return errors.New("--split-mb and --cell-machines go with `growth on`")
		}
	}
	client, err := c.connect()
	if err != nil {
		return err
	}
	if err := client.SetGrowth(ctx, growth); err != nil {
		return err
	}
	fmt.Printf("Growth is %s. Every cell follows within seconds.\n", c.Setting)
	return nil
}
