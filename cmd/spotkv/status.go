package main

import (
	"context"
	"os"
)

type statusCommand struct {
	operatorFlags
	sizingFlags
	JSON bool `name:"json" help:"Print JSON."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	if err := c.sizing().Check(); err != nil {
		return err
	}
	client, err := c.connect()
	if err != nil {
		return err
	}
	status, err := client.Status(ctx)
	if err != nil {
		return err
	}
	status.Pools = status.SumPools(c.sizing())
	if c.JSON {
		return printIndented(status)
	}
	return status.WriteText(os.Stdout)
}
