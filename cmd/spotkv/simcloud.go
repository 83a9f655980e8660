package main

import (
	"github.com/alecthomas/kong"

	"github.com/spotkv/spotkv/internal/lab/provider"
)

// simCloudCommand takes the words that autoscale --exec adds to its command.
type simCloudCommand struct {
	simDir
	Groups simGroupsCommand `cmd:"" help:"List the pools as groups, and start the machines that they lack."`
	Grow   simGrowCommand   `cmd:"" help:"Raise a group's size."`
	Remove simRemoveCommand `cmd:"" help:"End a machine, and lower its group's size."`
	Dry    simDryCommand    `cmd:"" help:"Start no more machines in a group."`
	Refill simDryCommand    `cmd:"" help:"Start them again."`
}

type simGroupsCommand struct{}

func (simGroupsCommand) Run(cloud *simCloudCommand) error {
	return cloud.with(func(client *provider.Client) error {
		groups, err := client.Groups()
		if err != nil {
			return err
		}
		return printIndented(groups)
	})
}

type simGrowCommand struct {
	Group string `arg:"" help:"A pool."`
	Size  int    `arg:"" help:"How many machines it should have."`
}

func (c *simGrowCommand) Run(cloud *simCloudCommand) error {
	return cloud.change(provider.GroupChange{Group: c.Group, Size: c.Size})
}

type simRemoveCommand struct {
	Group   string `arg:"" help:"A pool."`
	Machine string `arg:"" help:"One of its machines."`
}

func (c *simRemoveCommand) Run(cloud *simCloudCommand) error {
	return cloud.change(provider.GroupChange{Group: c.Group, Remove: c.Machine})
}

type simDryCommand struct {
	Group string `arg:"" help:"A pool."`
}

func (c *simDryCommand) Run(cloud *simCloudCommand, cli *kong.Context) error {
	return cloud.change(provider.GroupChange{Group: c.Group, Dry: new(cli.Selected().Name == "dry")})
}

func (c *simCloudCommand) change(change provider.GroupChange) error {
	return c.with(func(client *provider.Client) error { return client.ChangeGroup(change) })
}
