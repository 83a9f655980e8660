package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/ops/admin"
)

type waitCommand struct {
	operatorFlags
	Machine  string        `placeholder:"NAME" help:"Also wait until this machine answers, and is not leaving. Give its name, id, address or host."`
	Standbys bool          `help:"Also wait until every shard has its standby."`
	Steady   time.Duration `default:"3s" help:"How long the cluster must stay healthy."`
	Timeout  time.Duration `default:"10m" help:"When to give up."`
}

func (c *waitCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	var told time.Time
	if err := client.Await(ctx, admin.Goal{Machine: c.Machine, Standbys: c.Standbys, Steady: c.Steady}, func(unmet string) {
		if time.Since(told) >= 2*time.Second {
			told = time.Now()
			fmt.Println("waiting:", unmet)
		}
	}); err != nil {
		return err
	}
	fmt.Println("Every shard is healthy.")
	return nil
}
