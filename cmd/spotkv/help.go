package main

import "github.com/alecthomas/kong"

type helpCommand struct {
	Command []string `arg:"" optional:"" help:"The command to explain."`
}

func (c *helpCommand) Run(cli *kong.Context) error {
	_, err := cli.Parse(append(c.Command, "--help"))
	return err
}
