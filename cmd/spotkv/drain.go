package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/ops/admin"
)

// stuckAfter is how long a drain may stand still before its shards are listed.
const stuckAfter = 5 * time.Second

type drainCommand struct {
	operatorFlags
	Machines []string      `arg:"" name:"machine" help:"Names, ids or addresses of the machines."`
	Cancel   bool          `help:"Let the machines hold replicas again."`
	Timeout  time.Duration `default:"1h" help:"How long to wait. The machines go on draining afterwards."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	if c.Cancel {
		if err := client.CancelDrain(ctx, c.Machines); err != nil {
			return err
		}
		fmt.Println(c.subject(), "not draining.")
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	left, moved, shown := -1, time.Now(), ""
	err = client.Drain(ctx, c.Machines, func(p admin.DrainProgress) {
		if p.Replicas != left {
			left, moved = p.Replicas, time.Now()
		}
		if time.Since(moved) < stuckAfter {
			p.Troubles = nil
		}
		if text := p.String(); text != shown {
			shown = text
			fmt.Println(text)
		}
	})
	if err != nil {
		return err
	}
	fmt.Println(c.subject(), "empty, and can be stopped.")
	return nil
}

func (c *drainCommand) subject() string {
	if len(c.Machines) == 1 {
		return "The machine is"
	}
	return "The machines are"
}
