// Package autoscale buys the machines that a cluster lacks, and gives back those that it can spare.
//
// A Policy decides, with no I/O, from the cluster's status and the cloud's groups. A Loop carries its steps out.
// Nothing is stored, and every step may be repeated, so an autoscaler can die at any time, and two can run at once.
// No step lowers a group's size, since the cloud would then choose which machine to end.
package autoscale

import (
	"context"
	"errors"
	"fmt"
)

// Group is machines of one pool, which the cloud keeps at some number whenever it can.
type Group struct {
	Name     string `json:"name"`
	OnDemand bool   `json:"on_demand,omitempty"`
	// Cluster labels the groups of one cluster. It may be empty.
	Cluster string `json:"cluster,omitempty"`
	// Size is how many machines are ordered, those that run included.
	Size int `json:"size"`
	// Min is the fewest that should stay. Max bounds Size.
	Min int `json:"min"`
	Max int `json:"max"`
	// Machines are those that start or run. Each is its node's name, or the host of its address.
	Machines []string `json:"machines"`
}

// Cloud is where machines come from.
type Cloud interface {
	Groups(ctx context.Context) ([]Group, error)
	// Grow raises a group's size, unless it is as large already.
	Grow(ctx context.Context, group string, size int) error
	// Remove ends a machine and lowers its group's size by one. It does neither if the machine has left the group.
	Remove(ctx context.Context, group, machine string) error
}

func checkGroups(groups []Group) error {
	if len(groups) == 0 {
		return errors.New("the cloud lists no group")
	}
	names, machines := map[string]bool{}, map[string]bool{}
	for _, g := range groups {
		switch {
		case g.Name == "" || names[g.Name]:
			return fmt.Errorf("each group needs a name of its own, and %q is none", g.Name)
		case g.Size < 0 || g.Min < 0 || g.Max < max(g.Min, 1):
			return fmt.Errorf("the group %q needs a size and a min of at least 0, and a max of at least 1 and its min", g.Name)
		}
		names[g.Name] = true
		for _, machine := range g.Machines {
			if machine == "" || machines[machine] {
				return fmt.Errorf("the group %q lists the machine %q, which is empty or listed twice", g.Name, machine)
			}
			machines[machine] = true
		}
	}
	return nil
}
