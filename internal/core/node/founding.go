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
	*site
	keeper *keeper
	cells  *cells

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
	// untold counts the cells whose founders have yet to hear of the founding.
	untold      int
	nextWelcome time.Duration
	// welcomed is when each founder was last sent its Welcome again.
	welcomed map[cluster.NodeID]time.Duration
}

type applicant struct {
	cluster.Machine
	asked time.Duration
}

// applicants returns this machine and those that wait with it.
func (f *founding) applicants() []cluster.Machine {
	f.waiting = slices.DeleteFunc(f.waiting, func(a applicant) bool { return f.now.Mono-a.asked > rememberedFor })
	machines := []cluster.Machine{f.Self()}
	for _, a := range f.waiting {
		if f.now.Mono-a.asked <= waitingFor {
			machines = append(machines, a.Machine)
		}
	}
	return machines
}

func (f *founding) noteApplicants(machines []cluster.Machine) {
	for _, m := range machines {
		// A new node at an address has taken the place of the one before.
		i := slices.IndexFunc(f.waiting, func(a applicant) bool { return a.ID == m.ID || a.Addr == m.Addr })
		switch {
		case m.ID == 0 || m.ID == f.Self().ID || m.Addr == f.Self().Addr:
		case i < 0:
			f.waiting = append(f.waiting, applicant{m, f.now.Mono})
		case m.Version > f.waiting[i].Version:
			f.waiting[i] = applicant{m, f.now.Mono}
		}
	}
}

// pledged returns the cluster for whose founding this machine is kept, or zero.
func (f *founding) pledged() cluster.ID {
	if f.now.Mono-f.pledgedAt >= pledgeFor {
		return 0
	}
	return f.pledge
}

// notePledges serves one command at a time. Machines may wait at several seeds, and each of those could found a cluster of them.
func (f *founding) notePledges(frame *wire.Frame) {
	for _, c := range frame.Control {
		q, ok := c.(*wire.Describe)
		switch held := f.pledged(); {
		case !ok || q.Pledge == 0 || (held != 0 && held != q.Pledge):
		case q.Release:
			f.pledge = 0
		default:
			f.pledge, f.pledgedAt = q.Pledge, f.now.Mono
		}
	}
}

// checkPledge refuses a founding that another may have overtaken. An older command asks for no pledges.
func (f *founding) checkPledge(id cluster.ID) error {
	if (f.pledge == id && f.now.Mono-f.pledgedAt >= pledgeFor/2) || (f.pledge != id && f.pledged() != 0) {
		return errors.New("another `spotkv init` may be founding a cluster of these machines: run this again")
	}
	return nil
}

// create founds a cluster of the machines that are waiting, and returns this one's Welcome.
func (f *founding) create(order *wire.Create) (*wire.Welcome, error) {
	spec, founders := order.Spec, f.applicants()
	err := spec.Validate()
	if err == nil && spec.ID == 0 {
		err = errors.New("a cluster needs an id")
	}
	if err == nil {
		err = errors.Join(f.checkPledge(spec.ID), order.Growth.Validate())
	}
	if err == nil {
		err = planner.Found(spec, founders)
	}
	if err != nil {
		return nil, err
	}
	f.spec, f.owners = spec, spec.FoundingMap()
	for cell := range cluster.CellID(spec.Cells) {
		f.cells.atlas = append(f.cells.atlas, f.summarize(cell, founders))
	}
	for cell := range f.cells.atlas {
		row := &f.cells.atlas[cell]
		row.Required, row.NoStandbys = f.cells.atlas.ReadableFormat(), order.NoStandbys
		if order.Growth != (cluster.Growth{}) {
			row.Growth, row.GrowthSet = order.Growth, 1
		}
	}
	self := founders[slices.IndexFunc(founders, func(m cluster.Machine) bool { return m.ID == f.Self().ID })]
	f.founders, f.at = founders, f.now.Mono
	f.standbys = f.cells.atlas.Standbys(self.Cell)
	return f.welcome(founders, self.Cell), nil
}

// tick tells the founders, a cell at a time. For 2,000 of them that is
// tens of MB, which would overrun the seed's link if sent at once.
func (f *founding) tick() time.Duration {
	if f.founders != nil && f.now.Mono-f.at > foundingFor {
		f.founders, f.standbys, f.untold, f.keeper.stale = nil, false, 0, true
		clear(f.welcomed)
	}
	if f.untold > 0 && f.now.Mono >= f.nextWelcome {
		welcome := f.welcome(f.founders, cluster.CellID(int(f.spec.Cells)-f.untold))
		for _, m := range welcome.Machines {
			if m.ID != f.Self().ID {
				f.out.Control(m.Contact(), welcome)
			}
		}
		f.untold--
		f.nextWelcome = f.now.Mono + time.Duration(len(welcome.Machines))*welcomeCost/2
	}
	if f.untold == 0 {
		return never
	}
	return f.nextWelcome
}

func (f *founding) summarize(cell cluster.CellID, founders []cluster.Machine) cluster.CellSummary {
	p := planner.New(f.spec, cell, f.Self().ID, f.env.Rand)
	p.Advance(f.now.Mono, f.time)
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

func (f *founding) welcome(founders []cluster.Machine, cell cluster.CellID) *wire.Welcome {
	inCell := slices.DeleteFunc(slices.Clone(founders), func(m cluster.Machine) bool { return m.Cell != cell })
	return &wire.Welcome{Spec: f.spec, Cell: cell, Atlas: f.cells.atlas, Machines: inCell, Founding: true, Standbys: f.standbys}
}

// answerFounder deals with a new machine's Join, and reports true, if it is a
// founder or could be one of another cell.
func (f *founding) answerFounder(m cluster.Machine) bool {
	if i := slices.IndexFunc(f.founders, func(founder cluster.Machine) bool { return founder.ID == m.ID }); i >= 0 {
		f.welcomeAgain(m, f.founders[i].Cell)
		return true
	}
	knowsAll := f.spec.Cells == 1 || slices.ContainsFunc(f.founders, func(founder cluster.Machine) bool { return founder.Cell != f.Self().Cell })
	return !knowsAll && f.founders != nil && f.now.Mono-f.at < leaveToFounderFor
}

// welcomeAgain answers a founder that still asks to join. A Welcome is large, and
// in a large fleet most such Joins left before the first one arrived, so the
// gap between repeats grows with the fleet.
func (f *founding) welcomeAgain(m cluster.Machine, cell cluster.CellID) {
	if f.now.Mono-max(f.at, f.welcomed[m.ID]) < time.Duration(len(f.founders))*welcomeCost {
		return
	}
	f.welcomed[m.ID] = f.now.Mono
	f.out.Control(m.Contact(), f.welcome(f.founders, cell))
}
