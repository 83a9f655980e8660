package main

import (
	"context"
	"fmt"
)

type trustClocksCommand struct{ operatorFlags }

func (c *trustClocksCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	told, err := client.TrustClocks(ctx)
	for _, cell := range told {
		fmt.Printf("Keys of cell %d expire by its clocks again.\n", cell.Cell)
	}
	if err == nil && len(told) == 0 {
		fmt.Println("No cell's clocks have jumped, so nothing was changed.")
	}
	return err
}
