package main

import (
	"context"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"

	"github.com/spotkv/spotkv/internal/lab/provider"
)

type simCommand struct {
	Play     simRunCommand      `cmd:"" name:"run" help:"Play a scenario under traffic, and judge it."`
	Merge    simMergeCommand    `cmd:"" help:"Merge the parts of a run across boxes, and judge it."`
	Seconds  simSecondsCommand  `cmd:"" help:"Show a report second by second: what was served, and what was sent."`
	Time     simTimeCommand     `cmd:"" help:"Show where a run's time went: its phases, and what the machines did in each."`
	Up       simUpCommand       `cmd:"" help:"Start a cluster on this box, and keep it running."`
	Machines simMachinesCommand `cmd:"" help:"List the machines."`
	Status   simStatusCommand   `cmd:"" help:"Show the cluster's status."`
	Locate   simLocateCommand   `cmd:"" help:"Show which machines hold a key."`
	Add      simAddCommand      `cmd:"" help:"Start more spot machines."`
	Cloud    simCloudCommand    `cmd:"" help:"Act as the cloud of spotkv autoscale --exec."`
	Reclaim  simReclaimCommand  `cmd:"" help:"Take back a machine or a pool, with its disk."`
	Crash    simActCommand      `cmd:"" help:"Kill a machine's process, and keep its disk."`
	PowerOff simActCommand      `cmd:"" help:"Crash a machine so that its next start is a reboot."`
	Restart  simActCommand      `cmd:"" help:"Start a machine's process on whatever its directory holds."`
	Pause    simActCommand      `cmd:"" help:"Freeze a machine's process."`
	Resume   simActCommand      `cmd:"" help:"Wake a frozen process."`
	Cut      simActCommand      `cmd:"" help:"Drop all of a machine's packets."`
	CutIn    simActCommand      `cmd:"" help:"Drop the packets sent to a machine."`
	CutOut   simActCommand      `cmd:"" help:"Drop the packets that a machine sends."`
	Heal     simActCommand      `cmd:"" help:"End a machine's cuts."`
	Slow     simSlowCommand     `cmd:"" help:"Make a machine slow, or with no way given end that."`
	Provider simProviderCommand `cmd:"" hidden:""`
}

// simDir is the flag of the commands that talk to a running simulation.
type simDir struct {
	Dir string `required:"" placeholder:"DIR" help:"The simulation's directory."`
}

func (d simDir) with(f func(*provider.Client) error) error {
	client, err := provider.Dial(d.Dir)
	if err != nil {
		return err
	}
	defer client.Close()
	return f(client)
}

type simMachinesCommand struct {
	simDir
	JSON bool `name:"json" help:"Print JSON."`
}

func (c *simMachinesCommand) Run() error {
	return c.with(func(client *provider.Client) error {
		snapshot, err := client.Snapshot()
		if err != nil {
			return err
		} else if c.JSON {
			return printIndented(snapshot.Machines)
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "ID\tROLE\tPOOL\tZONE\tSTATE\tPID\tHTTP")
		for _, m := range snapshot.Machines {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%s\n", m.ID, m.Role, m.Pool, m.Zone, m.State, m.PID, m.HTTP)
		}
		return table.Flush()
	})
}

type simStatusCommand struct {
	simDir
	statusFlags
}

func (c *simStatusCommand) Run() error {
	return c.with(func(client *provider.Client) error {
		status, err := client.Status(5 * time.Second)
		if err != nil {
			return err
		}
		return c.print(status)
	})
}

type simLocateCommand struct {
	simDir
	Key  string `required:"" help:"The key."`
	JSON bool   `name:"json" help:"Print JSON."`
}

func (c *simLocateCommand) Run() error {
	return c.with(func(client *provider.Client) error {
		location, err := client.Locate(c.Key)
		if err != nil {
			return err
		} else if c.JSON {
			return printIndented(location)
		}
		fmt.Println(location)
		return nil
	})
}

type simAddCommand struct {
	simDir
	Pool  string `required:"" placeholder:"NAME" help:"Their pool, which may be new."`
	Count int    `default:"1" help:"How many."`
}

func (c *simAddCommand) Run() error {
	return c.with(func(client *provider.Client) error { return client.Add(provider.Add{Pool: c.Pool, Count: c.Count}) })
}

type simReclaimCommand struct {
	simDir
	Machine string        `required:"" xor:"target" placeholder:"ID" help:"The machine to take."`
	Pool    string        `required:"" xor:"target" placeholder:"NAME" help:"The pool to take."`
	Notice  time.Duration `required:"" help:"How long each machine has. 0s is a silent loss."`
	Over    time.Duration `help:"Spread a pool's notices over this time."`
}

func (c *simReclaimCommand) Run() error {
	return c.with(func(client *provider.Client) error {
		return client.Reclaim(provider.Reclaim{Machine: c.Machine, Pool: c.Pool, Notice: c.Notice, Over: c.Over})
	})
}

// simActCommand does to a machine the verb that is its own name.
type simActCommand struct {
	simDir
	Machine string `required:"" placeholder:"ID" help:"The machine."`
}

func (c *simActCommand) Run(cli *kong.Context) error {
	return c.with(func(client *provider.Client) error {
		return client.Act(provider.Action{Do: provider.Verb(cli.Selected().Name), Machines: []string{c.Machine}})
	})
}

type simSlowCommand struct {
	simActCommand
	Delay     time.Duration `help:"How late the packets that it sends are."`
	Loss      float64       `placeholder:"SHARE" help:"The share of them that is lost, such as 0.05."`
	CPU       float64       `name:"cpu" placeholder:"SHARE" help:"The share of the time that its process runs."`
	Stall     time.Duration `help:"Stop it at random, for about this long at a time."`
	DiskDelay time.Duration `help:"Added to each read and sync."`
	DiskIOPS  int           `name:"disk-iops" placeholder:"N" help:"Reads and syncs a second."`
	DiskPause time.Duration `help:"How long reads and syncs stop at a time."`
	Every     time.Duration `help:"From one pause's start to the next (default: twice the pause)."`
}

func (c *simSlowCommand) Run() error {
	return c.with(func(client *provider.Client) error {
		return client.Act(provider.Action{Do: provider.Slow, Machines: []string{c.Machine}, Slowness: provider.Slowness{
			Delay: c.Delay, Loss: c.Loss, CPU: c.CPU, Stall: c.Stall,
			Disk: provider.DiskSlowness{Delay: c.DiskDelay, IOPS: c.DiskIOPS, Pause: c.DiskPause, Every: c.Every},
		}})
	})
}

type simProviderCommand struct{}

func (simProviderCommand) Run(ctx context.Context) error {
	return provider.Serve(ctx, os.Stdin, os.Stdout)
}
