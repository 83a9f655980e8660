package node

import (
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/cluster"
	"github.com/spotkv/spotkv/internal/planner"
	"github.com/spotkv/spotkv/internal/wire"
)

// Until there is a cluster, machines wait at a seed. An operator's Create makes
// them its founders, and each then enters its cell as any machine that joins does.

// waitingFor is how long a machine counts as waiting after its last Join.
const waitingFor = 2 * time.Second

// welcomeCost is the share of a seed's time that each repeated Welcome may have.
const welcomeCost = 5 * time.Millisecond

type applicant struct {
	cluster.Machine
	asked time.Duration
}

// applicants returns this machine and those that wait with it.
func (n *Node) applicants() []cluster.Machine {
	j := &n.joining
	j.waiting = slices.DeleteFunc(j.waiting, func(a applicant) bool { return n.now.Mono-a.asked > waitingFor })
	machines := []cluster.Machine{n.Self()}
	for _, a := range j.waiting {
		machines = append(machines, a.Machine)
	}
	return machines
}

func (n *Node) noteApplicants(machines []cluster.Machine) {
	j := &n.joining
	for _, m := range machines {
		// A new node at an address has taken the place of the one before.
		i := slices.IndexFunc(j.waiting, func(a applicant) bool { return a.ID == m.ID || a.Addr == m.Addr })
		switch {
		case m.ID == 0 || m.ID == n.Self().ID || m.Addr == n.Self().Addr:
		case i < 0:
			j.waiting = append(j.waiting, applicant{m, n.now.Mono})
		case m.Version >= j.waiting[i].Version:
			j.waiting[i] = applicant{m, n.now.Mono}
		}
	}
}

// create founds a cluster of the machines that are waiting.
func (n *Node) create(operator cluster.NodeID, spec cluster.Spec) {
	founders := n.applicants()
	err := spec.Validate()
	if err == nil && spec.ID == 0 {
		err = errors.New("a cluster needs an id")
	}
	if err == nil {
		err = planner.Found(spec, founders)
	}
	if err != nil {
		n.done(operator, 0, err)
		return
	}
	n.spec = spec
	for cell := range cluster.CellID(spec.Cells) {
		n.directory.atlas = append(n.directory.atlas, n.summarize(cell, founders))
	}
	self := founders[slices.IndexFunc(founders, func(m cluster.Machine) bool { return m.ID == n.Self().ID })]
	n.joining.founders, n.joining.founded = founders, n.now.Mono
	n.onWelcome(n.foundingWelcome(founders, self.Cell))
	n.save(func() {
		for cell := range cluster.CellID(spec.Cells) {
			n.joining.unwelcomed = append(n.joining.unwelcomed, cell)
		}
		n.done(operator, 0, nil)
	})
}

// tickWelcomes tells the founders, a cell at a time. For 2,000 of them that is
// tens of MB, which would overrun the seed's link if sent at once.
func (n *Node) tickWelcomes() time.Duration {
	j := &n.joining
	if len(j.unwelcomed) > 0 && n.now.Mono >= j.nextWelcome {
		welcome := n.foundingWelcome(j.founders, j.unwelcomed[0])
		for _, m := range welcome.Machines {
			if m.ID != n.Self().ID {
				n.out.Control(m.Contact(), welcome)
			}
		}
		j.unwelcomed = j.unwelcomed[1:]
		j.nextWelcome = n.now.Mono + time.Duration(len(welcome.Machines))*welcomeCost/2
	}
	if len(j.unwelcomed) == 0 {
		return never
	}
	return j.nextWelcome
}

func (n *Node) summarize(cell cluster.CellID, founders []cluster.Machine) cluster.CellSummary {
	p := planner.New(n.spec, cell, n.Self().ID, n.env.Rand)
	p.Advance(n.now.Mono, n.time)
	machines := make([]planner.Machine, len(founders))
	for i, m := range founders {
		machines[i].Machine = m
	}
	p.SetMachines(machines)
	return p.Summary()
}

func (n *Node) foundingWelcome(founders []cluster.Machine, cell cluster.CellID) *wire.Welcome {
	inCell := slices.DeleteFunc(slices.Clone(founders), func(m cluster.Machine) bool { return m.Cell != cell })
	return &wire.Welcome{Spec: n.spec, Cell: cell, Atlas: n.directory.atlas, Machines: inCell, Founding: true}
}

// welcomeAgain answers a founder that still asks to join. A Welcome is large, and
// in a large fleet most such Joins left before the first one arrived, so the
// gap between repeats grows with the fleet.
func (n *Node) welcomeAgain(m cluster.Machine, cell cluster.CellID) {
	j := &n.joining
	if n.now.Mono-max(j.founded, j.welcomed[m.ID]) < time.Duration(len(j.founders))*welcomeCost {
		return
	}
	if j.welcomed == nil {
		j.welcomed = map[cluster.NodeID]time.Duration{}
	}
	j.welcomed[m.ID] = n.now.Mono
	n.out.Control(m.Contact(), n.foundingWelcome(j.founders, cell))
}
