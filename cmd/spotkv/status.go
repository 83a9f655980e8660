package main

import (
	"context"
	"os"

	"github.com/spotkv/spotkv/internal/ops/admin"
)

type statusCommand struct {
	operatorFlags
	statusFlags
}

// statusFlags decide how a status is printed.
type statusFlags struct {
	sizingFlags
	JSON bool `name:"json" help:"Print JSON."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	feed := askFeed(ctx, &c.operatorFlags)
	status, err := client.Status(ctx)
	if err != nil {
		return err
	}
	status.Feed = feed()
	return c.print(status)
}

func (f *statusFlags) print(status *admin.Status) error {
	if err := f.sizing().Check(); err != nil {
		return err
	}
	status.Pools = status.SumPools(f.sizing())
	if f.JSON {
		return printIndented(status)
	}
	return status.WriteText(os.Stdout)
}
