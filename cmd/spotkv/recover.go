package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/admin"
	"github.com/spotkv/spotkv/internal/ops/backup"
)

type recoverCommand struct {
	operatorFlags
	Lost            []string `arg:"" optional:"" help:"Names, ids or addresses of the machines that will never return."`
	AllSilent       bool     `help:"Take every machine that does not answer to be lost."`
	AcceptDataLoss  bool     `help:"Rebuild shards even if a saved write could be missing."`
	DiscardDamaged  bool     `help:"Rebuild a shard even if its last or latest copies have bad blocks. It is rebuilt from a sound copy that is older, or else from all that can be read."`
	LeaveDamaged    bool     `help:"Leave such a shard down and rebuild the others, though that fences machines with copies of it."`
	NothingElseRuns bool     `help:"Go ahead even if all survivors have been away: the cluster has not gone on among other machines."`
	FenceCommand    string   `placeholder:"COMMAND" help:"A shell command that switches one lost machine off, and exits 0 once it is off. It runs for each before anything changes, with FENCE_NAME, FENCE_HOST, FENCE_ADDRESS, FENCE_POOL, FENCE_ZONE and FENCE_ID set."`
	LostAreOff      bool     `help:"Your word that the lost machines are off, and not just cut off. Needed for any that --fence-command does not switch off."`
	DryRun          bool     `help:"Print the plan and change nothing."`
}

func (c *recoverCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	var planned string
	var switchOff func(context.Context, cluster.Machine) error
	if strings.TrimSpace(c.FenceCommand) != "" {
		switchOff = c.switchOff
	}
	done, err := client.Recover(ctx, admin.RecoverOptions{
		Lost: c.Lost, AllSilent: c.AllSilent, AcceptDataLoss: c.AcceptDataLoss, NothingElseRuns: c.NothingElseRuns, DryRun: c.DryRun,
		DiscardDamaged: c.DiscardDamaged, LeaveDamaged: c.LeaveDamaged, SwitchOff: switchOff, AreOff: c.LostAreOff,
		Reading: func(cell cluster.CellID) {
			fmt.Fprintf(os.Stderr, "Reading the copies in cell %d for bad blocks.\n", cell)
		},
		Planned: func(plan *admin.Recovery) {
			planned = describePlan(plan)
			fmt.Println(planned)
		},
	})
	if done != nil && describePlan(done) != planned {
		fmt.Printf("After fencing, the plan became:\n%v\n", describePlan(done))
	}
	if err == nil && !c.DryRun && len(done.Repairs) > 0 {
		fmt.Println("Done. Each shard takes writes again once three pools hold a copy: see `spotkv status`.")
	}
	return err
}

// describePlan ends with the restore that suits a plan. One of all keys would revive what has been deleted on the other shards.
func describePlan(plan *admin.Recovery) string {
	if len(plan.Recreated) == 0 {
		return plan.String()
	}
	return fmt.Sprintf("%v\nAfterwards, fill in only what is lost from a backup, by giving `spotkv restore` these flags:\n  --existing keep --hashes %v", plan, backup.Hashes(plan.Recreated))
}

// switchOff runs the fence command. A machine's facts go in variables, so that no name is ever read as shell code.
func (c *recoverCommand) switchOff(ctx context.Context, m cluster.Machine) error {
	host, _, _ := net.SplitHostPort(m.Addr)
	command := exec.CommandContext(ctx, "sh", "-c", c.FenceCommand)
	command.Env = append(os.Environ(), "FENCE_NAME="+m.Name, "FENCE_HOST="+host, "FENCE_ADDRESS="+m.Addr,
		"FENCE_POOL="+string(m.Pool), "FENCE_ZONE="+string(m.Zone), "FENCE_ID="+m.ID.String())
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	return command.Run()
}
