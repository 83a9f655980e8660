package main

import (
	"context"
	"fmt"
)

type locateCommand struct {
	operatorFlags
	Key  string `required:"" help:"The key, which need not exist."`
	JSON bool   `name:"json" help:"Print JSON."`
}

func (c *locateCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	location, err := client.Locate(ctx, []byte(c.Key))
	if err != nil {
		return err
	}
	if c.JSON {
		return printIndented(location)
	}
	fmt.Println(location)
	return nil
}
