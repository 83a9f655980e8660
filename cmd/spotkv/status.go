package main

import (
	"context"
	"os"
)

type statusCommand struct {
	operatorFlags
	JSON bool `name:"json" help:"Print JSON."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	status, err := client.Status(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return printIndented(status)
	}
	return status.WriteText(os.Stdout)
}
