package node

import (
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/planner"
)

// Until there is a cluster, machines wait at a seed. An operator's Create makes
// them its founders, and each then enters its cell as any machine that joins does.

const (
	// waitingFor is how long a machine counts as waiting after its last Join.
	waitingFor = 2 * time.Second
	// rememberedFor is how long it is then kept unlisted, so that another seed's word cannot revive it.
	rememberedFor = 15 * waitingFor
	// welcomeCost is the share of a seed's time that each repeated Welcome may have.
	welcomeCost = 5 * time.Millisecond
	// foundingFor is how long the founders are remembered, for any that missed the news.
	foundingFor = 10 * time.Minute
	// leaveToFounderFor is how long other nodes leave it to the founding seed to
	// answer machines that they do not know, which may be founders of other cells.
	leaveToFounderFor = 10 * time.Second
	// pledgeFor is how long a waiting machine is kept for one command's founding. Its seed founds only in the first half of that.
	pledgeFor = 20 * time.Second
)

// founding is a node's part in the start of a cluster.
type founding struct {
	// waiting are the machines that asked this node before there was a cluster.
	waiting []applicant
	// pledge is the cluster that this machine last agreed to be kept for, at pledgedAt.
	pledge    cluster.ID
	pledgedAt time.Duration
	// founders are those of this cell, or on the founding seed those of all.
	founders []cluster.Machine
	at       time.Duration
	// standbys is as in wire.Welcome. Every founder must compute the same placement, however late it hears.
	standbys bool
	// unwelcomed are the cells whose founders have yet to hear of the founding.
	unwelcomed  []cluster.CellID
	nextWelcome time.Duration
	// welcomed is when each founder was last sent its Welcome again.
	welcomed map[cluster.NodeID]time.Duration
}

type applicant struct {
	cluster.Machine
	asked time.Duration
}

// applicants returns this machine and those that wait with it.
func (n *Node) applicants() []cluster.Machine {
	f := &n.founding
	f.waiting = slices.DeleteFunc(f.waiting, func(a applicant) bool { return n.now.Mono-a.asked > rememberedFor })
	machines := []cluster.Machine{n.Self()}
	for _, a := range f.waiting {
		if n.now.Mono-a.asked <= waitingFor {
			machines = append(machines, a.Machine)
		}
	}
	return machines
}

func (n *Node) noteApplicants(machines []cluster.Machine) {
	f := &n.founding
	for _, m := range machines {
		// A new node at an address has taken the place of the one before.
		i := slices.IndexFunc(f.waiting, func(a applicant) bool { return a.ID == m.ID || a.Addr == m.Addr })
		switch {
		case m.ID == 0 || m.ID == n.Self().ID || m.Addr == n.Self().Addr:
		case i < 0:
			f.waiting = append(f.waiting, applicant{m, n.now.Mono})
		case m.Version > f.waiting[i].Version:
			f.waiting[i] = applicant{m, n.now.Mono}
		}
	}
}

// pledged returns the cluster for whose founding this machine is kept, or zero.
func (n *Node) pledged() cluster.ID {
	if n.now.Mono-n.founding.pledgedAt >= pledgeFor {
		return 0
	}
	return n.founding.pledge
}

// notePledges serves one command at a time. Machines may wait at several seeds, and each of those could found a cluster of them.
func (n *Node) notePledges(frame *wire.Frame) {
	for _, c := range frame.Control {
		q, ok := c.(*wire.Describe)
		switch f, held := &n.founding, n.pledged(); {
		case !ok || q.Pledge == 0 || (held != 0 && held != q.Pledge):
		case q.Release:
			f.pledge = 0
		default:
			f.pledge, f.pledgedAt = q.Pledge, n.now.Mono
		}
	}
}

// checkPledge refuses a founding that another may have overtaken. An older command asks for no pledges.
func (n *Node) checkPledge(id cluster.ID) error {
	f := &n.founding
	if (f.pledge == id && n.now.Mono-f.pledgedAt >= pledgeFor/2) || (f.pledge != id && n.pledged() != 0) {
		return errors.New("another `spotkv init` may be founding a cluster of these machines: run this again")
	}
	return nil
}

// create founds a cluster of the machines that are waiting.
func (n *Node) create(operator cluster.NodeID, order *wire.Create) {
	spec, founders := order.Spec, n.applicants()
	err := spec.Validate()
	if err == nil && spec.ID == 0 {
		err = errors.New("a cluster needs an id")
	}
	if err == nil {
		err = n.checkPledge(spec.ID)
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
		n.cells.atlas = append(n.cells.atlas, n.summarize(cell, founders))
	}
	for cell := range n.cells.atlas {
		row := &n.cells.atlas[cell]
		row.Required, row.NoStandbys = n.cells.atlas.ReadableFormat(), order.NoStandbys
	}
	self := founders[slices.IndexFunc(founders, func(m cluster.Machine) bool { return m.ID == n.Self().ID })]
	n.founding.founders, n.founding.at = founders, n.now.Mono
	n.founding.standbys = n.cells.atlas.Standbys(self.Cell)
	n.onWelcome(n.foundingWelcome(founders, self.Cell))
	n.save(func() {
		for cell := range cluster.CellID(spec.Cells) {
			n.founding.unwelcomed = append(n.founding.unwelcomed, cell)
		}
		n.done(operator, 0, nil)
	})
}

// tickFounding tells the founders, a cell at a time. For 2,000 of them that is
// tens of MB, which would overrun the seed's link if sent at once.
func (n *Node) tickFounding() time.Duration {
	f := &n.founding
	if f.founders != nil && n.now.Mono-f.at > foundingFor {
		*f, n.keeper.stale = founding{}, true
	}
	if len(f.unwelcomed) > 0 && n.now.Mono >= f.nextWelcome {
		welcome := n.foundingWelcome(f.founders, f.unwelcomed[0])
		for _, m := range welcome.Machines {
			if m.ID != n.Self().ID {
				n.out.Control(m.Contact(), welcome)
			}
		}
		f.unwelcomed = f.unwelcomed[1:]
		f.nextWelcome = n.now.Mono + time.Duration(len(welcome.Machines))*welcomeCost/2
	}
	if len(f.unwelcomed) == 0 {
		return never
	}
	return f.nextWelcome
}

func (n *Node) summarize(cell cluster.CellID, founders []cluster.Machine) cluster.CellSummary {
	p := planner.New(n.spec, cell, n.Self().ID, n.env.Rand)
	p.Advance(n.now.Mono, n.time)
	machines := make([]planner.Machine, len(founders))
	for i, m := range founders {
		machines[i].Machine = m
	}
	p.SetMachines(machines)
	// Thousands of Welcomes carry the row. The cell's own planner soon fills it in.
	row := p.Summary().Brief()
	row.Leaderless = false
	return row
}

func (n *Node) foundingWelcome(founders []cluster.Machine, cell cluster.CellID) *wire.Welcome {
	inCell := slices.DeleteFunc(slices.Clone(founders), func(m cluster.Machine) bool { return m.Cell != cell })
	return &wire.Welcome{Spec: n.spec, Cell: cell, Atlas: n.cells.atlas, Machines: inCell, Founding: true, Standbys: n.founding.standbys}
}

// answerFounder deals with a new machine's Join, and reports true, if it is a
// founder or could be one of another cell.
func (n *Node) answerFounder(m cluster.Machine) bool {
	f := &n.founding
	if i := slices.IndexFunc(f.founders, func(founder cluster.Machine) bool { return founder.ID == m.ID }); i >= 0 {
		n.welcomeAgain(m, f.founders[i].Cell)
		return true
	}
	knowsAll := n.spec.Cells == 1 || slices.ContainsFunc(f.founders, func(founder cluster.Machine) bool { return founder.Cell != n.Self().Cell })
	return !knowsAll && f.founders != nil && n.now.Mono-f.at < leaveToFounderFor
}

// welcomeAgain answers a founder that still asks to join. A Welcome is large, and
// in a large fleet most such Joins left before the first one arrived, so the
// gap between repeats grows with the fleet.
func (n *Node) welcomeAgain(m cluster.Machine, cell cluster.CellID) {
	f := &n.founding
	if n.now.Mono-max(f.at, f.welcomed[m.ID]) < time.Duration(len(f.founders))*welcomeCost {
		return
	}
	if f.welcomed == nil {
		f.welcomed = map[cluster.NodeID]time.Duration{}
	}
	f.welcomed[m.ID] = n.now.Mono
	n.out.Control(m.Contact(), n.foundingWelcome(f.founders, cell))
}
