package autoscale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

const (
	bootTime  = 3 * time.Minute
	emptyTime = time.Minute
)

// world is a cloud and a cluster in one, for a bubble of synctest. It fails the test if a machine with data is ended.
type world struct {
	t        *testing.T
	groups   []*Group
	dry      map[string]bool
	machines []*machine
	// load is the operations a second, of which a machine should lead 100.
	load      float64
	unhealthy int
	bought    int
	// refuses has the groups whose orders fail. Dawdle, unless it is nil, is called before a machine is ended.
	refuses map[string]bool
	dawdle  func()
}

type machine struct {
	wire.MachineStatus
	// It joins at the first time, holds nothing from the second, and is reclaimed at the third. The last two may be zero.
	joins, empties, ends time.Time
}

// newWorld has six spot pools of four machines, which is what its load asks, and three empty on-demand groups.
func newWorld(t *testing.T) *world {
	w := &world{t: t, dry: map[string]bool{}, load: 2000}
	for i := range 6 {
		w.groups = append(w.groups, &Group{Name: fmt.Sprint("spot", i), Size: 4, Max: 20})
	}
	for i := range 3 {
		w.groups = append(w.groups, &Group{Name: fmt.Sprint("steady", i), OnDemand: true, Max: 20})
	}
	w.advance()
	time.Sleep(bootTime)
	w.bought = 0
	return w
}

func (w *world) group(name string) *Group {
	return w.groups[slices.IndexFunc(w.groups, func(g *Group) bool { return g.Name == name })]
}

func (w *world) in(group string) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return string(m.Pool) != group })
}

func passed(at time.Time) bool { return !at.IsZero() && !time.Now().Before(at) }

func (w *world) advance() {
	w.machines = slices.DeleteFunc(w.machines, func(m *machine) bool { return passed(m.ends) })
	for _, m := range w.machines {
		if passed(m.empties) {
			m.Replicas = 0
		}
	}
	for _, g := range w.groups {
		for len(w.in(g.Name)) < g.Size && !w.dry[g.Name] {
			w.bought++
			id := cluster.NodeID(time.Now().Unix()*1000 + int64(len(w.machines)))
			node := cluster.Machine{ID: id, Name: fmt.Sprint("i-", id, g.Name), Pool: cluster.PoolID(g.Name), OnDemand: g.OnDemand}
			w.machines = append(w.machines, &machine{MachineStatus: wire.MachineStatus{Machine: node, Replicas: 9}, joins: time.Now().Add(bootTime)})
		}
	}
}

func (w *world) reclaim(machines []*machine) {
	for _, m := range machines {
		m.Deadline, m.empties, m.ends = 1, time.Now().Add(emptyTime), time.Now().Add(2*time.Minute)
	}
}

func (w *world) Groups(context.Context) (groups []Group, _ error) {
	w.advance()
	for _, g := range w.groups {
		listed := *g
		for _, m := range w.in(g.Name) {
			listed.Machines = append(listed.Machines, m.Name)
		}
		groups = append(groups, listed)
	}
	return groups, nil
}

func (w *world) Grow(_ context.Context, group string, size int) error {
	if w.refuses[group] {
		return errors.New("over the quota")
	}
	w.group(group).Size = max(w.group(group).Size, size)
	return nil
}

func (w *world) Remove(_ context.Context, group, name string) error {
	if w.dawdle != nil {
		w.dawdle()
	}
	for _, m := range w.in(group) {
		if m.Name == name {
			if m.Replicas > 0 {
				w.t.Errorf("%s was ended with its data", name)
			}
			m.ends = time.Now()
			w.group(group).Size--
		}
	}
	w.advance()
	return nil
}

func (w *world) Status(context.Context) (*admin.Status, error) {
	status := &admin.Status{Spec: cluster.Spec{Cells: 1}, Cells: []admin.CellStatus{{Planner: 1}}}
	status.Shards = wire.ShardCounts{Total: 100, Healthy: 100 - w.unhealthy, Degraded: w.unhealthy}
	for _, m := range w.machines {
		if passed(m.joins) {
			status.Machines = append(status.Machines, m.MachineStatus)
		}
	}
	if len(status.Machines) > 0 {
		status.Machines[0].Load = w.load
	}
	return status, nil
}

func (w *world) BeginDrain(_ context.Context, ids []string) error {
	for _, m := range w.machines {
		if slices.Contains(ids, m.ID.String()) && !m.Draining {
			m.Draining, m.empties = true, time.Now().Add(emptyTime)
		}
	}
	return nil
}

func (w *world) Retire(_ context.Context, _ *admin.Status, nodes []*wire.MachineStatus) error {
	for _, m := range w.machines {
		m.Retired = m.Retired || slices.ContainsFunc(nodes, func(node *wire.MachineStatus) bool { return node.Name == m.Name })
	}
	return nil
}

func (w *world) MayEnd(_ context.Context, status *admin.Status, name string) bool {
	return slices.ContainsFunc(status.Machines, func(m wire.MachineStatus) bool { return m.Name == name && m.Retired && m.Replicas == 0 })
}

func (w *world) newLoop() *Loop {
	policy := Policy{Sizing: admin.Sizing{Fill: 0.7, Ops: 100}, DryAfter: 8 * time.Minute, ShrinkAfter: time.Hour}
	return &Loop{Policy: policy, Cluster: w, Cloud: w, Tell: func(Step) {}}
}

func (w *world) run(length time.Duration, loops ...*Loop) (last *Plan) {
	w.t.Helper()
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(10 * time.Second) {
		for _, loop := range loops {
			var err error
			if last, err = loop.Round(w.t.Context()); err != nil {
				w.t.Fatal(err)
			}
		}
	}
	return last
}

// runDespiteErrors returns the outcome of the last round.
func (w *world) runDespiteErrors(length time.Duration, loops ...*Loop) (last *Plan, err error) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(10 * time.Second) {
		for _, loop := range loops {
			last, err = loop.Round(w.t.Context())
		}
	}
	return last, err
}

// want checks how many machines each group has.
func (w *world) want(counts ...int) {
	w.t.Helper()
	var got []int
	for _, g := range w.groups {
		got = append(got, len(w.in(g.Name)))
	}
	if !slices.Equal(got, counts) {
		w.t.Fatalf("the groups have %v machines, want %v", got, counts)
	}
}
