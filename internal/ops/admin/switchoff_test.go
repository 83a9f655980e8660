package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// silentAddress is that of a listener which never answers.
func silentAddress(t *testing.T) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	return l.Addr().String()
}

func TestRecoverSwitchesLostMachinesOffBeforeItChangesAnything(t *testing.T) {
	for name, c := range map[string]struct {
		options RecoverOptions
		failure error
		events  string
		want    error
	}{
		"it works":             {RecoverOptions{AreOff: true, AcceptDataLoss: true}, nil, "off off order", nil},
		"it fails":             {RecoverOptions{AreOff: true, AcceptDataLoss: true}, errors.New("denied"), "off off", ErrStillOn},
		"a dry run":            {RecoverOptions{AreOff: true, AcceptDataLoss: true, DryRun: true}, nil, "", nil},
		"the plan is declined": {RecoverOptions{}, nil, "", ErrDataLoss},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, oneCell)
			f.seeds = nil
			var events []string
			lost := []cluster.Machine{{ID: 22, Name: "b", Addr: silentAddress(t)}, {ID: 23, Name: "c", Addr: silentAddress(t)}, {ID: 24, Name: "reused", Addr: silentAddress(t)}, {ID: 25}}
			f.addSeed(t, oneCell.ID, cluster.Machine{ID: 21, Name: "reused"}, func(self cluster.Machine, question wire.Control) wire.Control {
				table := append([]cluster.Machine{self}, lost...)
				switch question.(type) {
				case *wire.Describe:
					return &wire.Description{Spec: oneCell, Self: self, Planner: self.ID, Machines: table, Silent: []cluster.NodeID{22, 23, 24, 25}}
				case *wire.Inspect:
					return &wire.Inspection{Replicas: []wire.ReplicaFacts{{Replica: 1, Config: cluster.NewConfig(table)}}}
				}
				if !slices.Contains(events, "order") {
					events = append(events, "order")
				}
				return &wire.Done{}
			})
			c.options.AllSilent, c.options.SwitchOff = true, func(context.Context, cluster.Machine) error {
				f.change(func() { events = append(events, "off") })
				return c.failure
			}
			plan, err := f.Recover(t.Context(), c.options)
			f.change(func() {
				if got := strings.Join(events, " "); got != c.events || !errors.Is(err, c.want) {
					t.Errorf("got %q and %v, want %q and %v", got, err, c.events, c.want)
				}
			})
			for _, line := range []string{"Switch off first: b, c\n", fmt.Sprintf("Take your word that these are off: reused, %v.", cluster.NodeID(25))} {
				if !strings.Contains(plan.String(), line) {
					t.Errorf("the plan lacks %q:\n%v", line, plan)
				}
			}
		})
	}
}
