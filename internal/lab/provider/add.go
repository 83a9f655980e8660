package provider

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// mostAdded bounds the machines that one Add starts.
const mostAdded = 1000

var poolName = regexp.MustCompile(`^\w[\w.-]{0,62}$`)

// Add orders more spot machines.
type Add struct {
	Pool  string
	Count int
}

// grow starts machines like the last of their pool. A new pool goes to the next zone in turn.
func (f *fleet) grow(a Add) error {
	all := f.all()
	switch most := min(mostAdded, MaxMachines-len(all)); {
	case f.opts.Boxes.Several():
		return errors.New("a simulation on several boxes gets its machines from its scenario")
	case a.Count < 1 || a.Count > most:
		return fmt.Errorf("the count must be from 1 to %d", most)
	}
	like, pools := Spec{Role: Spot}, []string{}
	for _, m := range all {
		if m.spec.Pool == a.Pool || (m.spec.Role == Spot && like.Pool != a.Pool) {
			like = m.spec
		}
		if m.spec.Role == Spot && !slices.Contains(pools, m.spec.Pool) {
			pools = append(pools, m.spec.Pool)
		}
	}
	if like.Role != Spot || (like.Pool != a.Pool && !poolName.MatchString(a.Pool)) {
		return fmt.Errorf("%q cannot be a pool of spot machines", a.Pool)
	}
	if like.Pool != a.Pool {
		_, like.Zone = EvenPool(len(pools))
		like.Pool, like.Family = a.Pool, ""
	}
	for range a.Count {
		if err := f.replace(like); err != nil {
			return err
		}
	}
	return nil
}

func (c *control) Add(a Add, _ *struct{}) error { return c.fleet.grow(a) }

// Add returns once the machines have been started. They then join by themselves.
func (c *Client) Add(a Add) error { return c.do("Add", a) }
