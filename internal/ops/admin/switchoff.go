package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A dead machine and one that is cut off send the same nothing, and a majority that is cut off goes on confirming
// writes. Only something outside the cluster, such as the cloud, can make sure that the lost machines are off.

// switchesAtOnce is how many machines are switched off together.
const switchesAtOnce = 16

// ErrStillOn stops a recovery whose lost machines could not all be switched off.
var ErrStillOn = errors.New("some machines may still run, so nothing was fenced or rebuilt: run this again")

// ErrMayBeOn stops a recovery that would give up machines of which nothing shows that they are off.
var ErrMayBeOn = errors.New("nothing shows that the lost machines are off, and if they are only cut off they will confirm writes that are then lost. " +
	"Nothing was changed: give a --fence-command, or switch off those that the plan lists and pass --lost-are-off")

// chooseSwitches sorts the machines that a plan fences into those to switch off and those that are only taken to be off.
// A switch goes by name or address, so it is spared a machine that lacks either, or shares one with a machine that answers.
// Even one that shares both may still run: a pod is made anew while its cut-off self goes on.
func (r *Recovery) chooseSwitches(cells []*cellRecovery, answering []cluster.Machine, haveSwitch bool) {
	known := map[cluster.NodeID]cluster.Machine{}
	for _, cell := range cells {
		for _, m := range cell.quiet {
			known[m.ID] = m
		}
	}
	for _, id := range r.Fenced {
		m := known[id]
		named := m.Name != "" && m.Addr != "" && (m.Name != m.Addr || m.Version > 0) // a node calls one that it never met by its address
		if haveSwitch && named && !slices.ContainsFunc(answering, func(live cluster.Machine) bool { return live.Addr == m.Addr || live.Name == m.Name }) {
			r.SwitchOff = append(r.SwitchOff, m)
		} else {
			r.TakenForOff = append(r.TakenForOff, id)
		}
	}
}

// switchOff tries every machine, whatever becomes of the others.
func (r *Recovery) switchOff(ctx context.Context, off func(context.Context, cluster.Machine) error) error {
	var group errgroup.Group
	group.SetLimit(switchesAtOnce)
	failures := make([]error, len(r.SwitchOff))
	for i, m := range r.SwitchOff {
		group.Go(func() error {
			if err := off(ctx, m); err != nil {
				failures[i] = fmt.Errorf("switch off %s: %w", Label(&m), err)
			}
			return failures[i]
		})
	}
	if group.Wait() != nil {
		return errors.Join(append(failures, ErrStillOn)...)
	}
	return nil
}
