package main

import (
	"fmt"

	"github.com/spotkv/spotkv/internal/driver/transport"
)

type secretCommand struct {
	File string `arg:"" help:"File to create. It must not exist."`
}

func (c *secretCommand) Run() error {
	if err := transport.WriteSecret(c.File); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. If it is for --secret-file, copy it to every node and gateway.\n", c.File)
	return nil
}
