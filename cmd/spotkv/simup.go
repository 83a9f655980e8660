package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/provider"
)

type simUpCommand struct {
	Dir           string         `required:"" placeholder:"DIR" help:"Directory for disks and logs. A cluster left there is resumed."`
	Port          uint16         `required:"" help:"The gateway's port on 127.0.0.1. 0 picks a free one."`
	ClusterPort   *uint16        `placeholder:"PORT" help:"Another port of the gateway, for clients in cluster mode. 0 picks a free one."`
	Nodes         int            `default:"12" help:"Spot nodes."`
	Pools         int            `default:"6" help:"Pools that they are spread over, at least 5."`
	Shards        uint32         `default:"256" help:"Shards."`
	Cells         uint16         `default:"1" help:"Cells."`
	LinkMbit      float64        `placeholder:"M" help:"Limit each spot node's link, each way."`
	ZoneMbit      float64        `placeholder:"M" help:"Limit the link between each two zones, each way."`
	ZoneDelay     time.Duration  `help:"Delay each packet from one zone to another."`
	DiskReadDelay time.Duration  `help:"Add this to every read that a node's own caches miss."`
	SlowDisk      []string       `placeholder:"ID" help:"Machines whose disks sim slow may slow. Each read and sync of theirs costs a little more."`
	ReplaceAfter  *time.Duration `placeholder:"DURATION" help:"Start a new machine this long after one is reclaimed."`
	NoStandbys    bool           `help:"Found the cluster with its standbys turned off."`
	AllowFlush    bool           `help:"Turn on FLUSHALL, FLUSHDB and KEYS."`
	MemoryMB      int            `name:"memory-mb" placeholder:"N" help:"Each node's memory (default: its share of 768 for each of this box's processors, from 256 to 2048)."`
	OnDemandMB    int            `name:"on-demand-mb" placeholder:"N" help:"What each on-demand machine may hold, which bounds the anchors (default: no limit)."`
	CPUs          int            `name:"cpus" placeholder:"N" help:"Each node's processors (default: twice its share of this box's, from 2 to 8)."`
	Cloud         string         `default:"aws" enum:"aws,gcp,azure" help:"Whose format the notices have: aws, gcp or azure."`
	NoNamespaces  bool           `help:"Run on plain loopback, with no link limits and no cuts."`
	growthFlags
}

func (c *simUpCommand) check() error {
	rate := func(mbit float64) bool { return mbit == 0 || (mbit >= 0.1 && mbit <= 1e6) }
	switch most := provider.MaxMachines / 2; {
	case c.Pools < cluster.ReplicationFactor:
		return fmt.Errorf("--pools is %d, but a shard's five copies need at least five pools", c.Pools)
	case c.Nodes < c.Pools || c.Nodes > most:
		return fmt.Errorf("--nodes is %d, but must be from %d, one for each pool, to %d", c.Nodes, c.Pools, most)
	case !rate(c.LinkMbit) || !rate(c.ZoneMbit):
		return errors.New("--link-mbit and --zone-mbit must be from 0.1 to 1000000")
	case c.MemoryMB < 0 || c.OnDemandMB < 0 || c.CPUs < 0 || (c.ReplaceAfter != nil && *c.ReplaceAfter < 0):
		return errors.New("--memory-mb, --on-demand-mb, --cpus and --replace-after cannot be negative")
	case min(c.ZoneDelay, c.DiskReadDelay) < 0 || max(c.ZoneDelay, c.DiskReadDelay) > time.Second:
		return errors.New("--zone-delay and --disk-read-delay must be from 0s to 1s")
	}
	return cluster.Spec{Shards: c.Shards, Cells: c.Cells}.Validate()
}

func (c *simUpCommand) Run(ctx context.Context) error {
	if err := c.check(); err != nil {
		return err
	}
	growth, err := c.growth(cluster.DefaultGrowth)
	if err != nil {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	machines := provider.SteadyMachines(provider.OnDemandMachines, 1)
	for i := range machines {
		if machines[i].Role == provider.OnDemand {
			machines[i].CapacityMB = c.OnDemandMB
		}
	}
	for i := range c.Nodes {
		pool, zone := provider.EvenPool(i % c.Pools)
		machines = append(machines, provider.Spec{
			ID: provider.MachineID(provider.Spot, i+1), Role: provider.Spot, Pool: pool, Zone: zone, InMbit: c.LinkMbit, OutMbit: c.LinkMbit,
		})
	}
	sim, err := provider.Launch(ctx, provider.Options{
		Dir: c.Dir, Binary: binary, Machines: machines, Shards: c.Shards, Cells: c.Cells, Port: int(c.Port), ClusterPort: c.ClusterPort, AllowFlush: c.AllowFlush,
		MemoryMB: cmp.Or(c.MemoryMB, c.share(768, 256, 2048)), CPUs: cmp.Or(c.CPUs, c.share(2, 2, 8)),
		Cloud: c.Cloud, ZoneMbit: c.ZoneMbit, ReplaceAfter: c.ReplaceAfter, NoNamespaces: c.NoNamespaces,
		ZoneDelay: c.ZoneDelay, DiskReadDelay: c.DiskReadDelay, SlowDisks: c.SlowDisk, NoStandbys: c.NoStandbys, Growth: growth,
	}, printLine)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	// The wait fails only when the simulation is over, and Stop then says why.
	if sim.AwaitHealthy(ctx, printLine) == nil {
		if snapshot, err := sim.Snapshot(); err == nil {
			gateway := slices.IndexFunc(snapshot.Machines, func(m provider.Machine) bool { return m.Role == provider.Gateway })
			fmt.Printf("status page: http://%s/\n", snapshot.Machines[gateway].HTTP)
		}
		if sim.ClusterAddr != "" {
			fmt.Printf("clients in cluster mode connect to %s\n", sim.ClusterAddr)
		}
		fmt.Printf("ready: every shard is healthy, and the gateway is on %s\n", sim.Gateways[0])
	}
	select {
	case <-ctx.Done():
	case <-sim.Done():
	}
	return sim.Stop()
}

// share divides an amount for each processor of this box among the spot nodes.
func (c *simUpCommand) share(perProcessor, least, most int) int {
	return min(max(perProcessor*runtime.NumCPU()/max(c.Nodes, 1), least), most)
}
