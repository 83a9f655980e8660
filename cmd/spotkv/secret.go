package main

import (
	"fmt"
	"os"

	"github.com/spotkv/spotkv/internal/driver/transport"
)

type secretCommand struct {
	File          string `arg:"" help:"File to create. It must not exist."`
	ForGatewaysOf string `placeholder:"FILE" help:"Derive from this cluster's secret the one for gateways and Go clients, which can only read and write. It may replace an earlier such file, and - prints it."`
}

func (c *secretCommand) Run() error {
	if c.ForGatewaysOf != "" {
		return c.derive()
	}
	if err := transport.WriteSecret(c.File); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. If it is for --secret-file, copy it to every node, and derive the gateways' with --for-gateways-of.\n", c.File)
	return nil
}

func (c *secretCommand) derive() error {
	text, err := transport.GatewaySecret(c.ForGatewaysOf)
	if err != nil {
		return err
	} else if c.File == "-" {
		_, err = os.Stdout.WriteString(text)
		return err
	}
	if err := transport.WriteGatewaySecret(c.File, text); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. Give it to gateways and Go clients as their secret file.\n", c.File)
	return nil
}
