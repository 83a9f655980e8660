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
	Machine string        `arg:"" help:"The machine's name, id or address."`
	Cancel  bool          `help:"Let the machine hold replicas again."`
	Timeout time.Duration `default:"1h" help:"How long to wait. The machine goes on draining afterwards."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	if c.Cancel {
		if err := client.CancelDrain(ctx, c.Machine); err != nil {
			return err
		}
		fmt.Println("The machine is not draining.")
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	left, moved, shown := -1, time.Now(), ""
	err = client.Drain(ctx, c.Machine, func(p admin.DrainProgress) {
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
	fmt.Println("The machine is empty, and can be stopped.")
	return nil
}
