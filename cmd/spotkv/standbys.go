package main

import (
	"context"
	"fmt"
)

type standbysCommand struct {
	operatorFlags
	Setting string `arg:"" enum:"on,off" help:"on or off."`
}

func (c *standbysCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	if err := client.SetStandbys(ctx, c.Setting == "on"); err != nil {
		return err
	}
	fmt.Printf("Standbys are %s. `spotkv status` counts them as they come and go.\n", c.Setting)
	return nil
}
