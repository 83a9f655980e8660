package node

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// An orchestrator stops the next machine as soon as this one is ready. So a node that starts is ready only once
// it has seen that a machine can be spared: every shard is healthy. It asks its own cell and then each other,
// since the machine that it replaces may have been in any. The question is an operator's, which every release answers.

const (
	// statusLag is how long the loss of a machine may take to show in a status, beyond the suspicion timeout.
	statusLag = 3 * time.Second
	// A status costs its planner a pass over the shards, so a node that has waited long asks less often.
	leastAskGap, mostAskGap = time.Second, 8 * time.Second
	// remindEvery is how often the log says why the node waits.
	remindEvery = 30 * time.Second
)

// readiness is a starting node's inquiry whether a machine can be spared. Once that has ended it never begins again.
type readiness struct {
	roster *roster.Roster
	log    *slog.Logger
	// cells have yet to be seen healthy. The first is being asked.
	cells []cluster.CellID
	// healthy has the hashes of the cells that have been.
	healthy cluster.Coverage
	// why is the last reason to wait, or nil once there is none.
	why                     error
	began, nextAsk, nextLog time.Duration
	// unanswered counts the questions since the last answer.
	unanswered int
}

// begin starts the inquiry, in a cluster of so many cells.
func (r *readiness) begin(cells int, now time.Duration) {
	for i := range cells {
		r.cells = append(r.cells, cluster.CellID((int(r.roster.Self().Cell)+i)%cells))
	}
	r.began, r.why = now, errors.New("the node has only just started, and does not know yet whether a machine can be spared")
}

// whomToAsk returns the machine to ask for a status now, if any: a cell's planner, and failing that its machines in turn.
func (r *readiness) whomToAsk(now time.Duration, planner cluster.NodeID, atlas cluster.Atlas) (to cluster.Contact, due bool) {
	if len(r.cells) == 0 || now < max(r.nextAsk, r.began+statusLag+r.roster.SuspicionTimeout()) {
		return to, false
	}
	if atlas[r.cells[0]].Vacant || (r.unanswered > 0 && r.healthy.Whole()) {
		r.pass(now)
		return to, false
	}
	if r.unanswered > cluster.BriefContacts && len(r.cells) > 1 && r.cells[0] != r.roster.Self().Cell {
		r.cells, r.unanswered = append(r.cells[1:], r.cells[0]), 0 // the rest may show that it has no shard
	}
	cell, turn := r.cells[0], r.unanswered
	r.nextAsk, r.unanswered = now+min(max((now-r.began)/16, leastAskGap), mostAskGap), turn+1
	if turn > 0 {
		r.why = fmt.Errorf("the node does not know whether a machine can be spared: the planner of cell %d does not answer", cell)
	}
	if turn == 0 && cell == r.roster.Self().Cell {
		return r.roster.Contact(planner), true
	}
	if contacts := atlas[cell].Contacts; len(contacts) > 0 {
		return contacts[turn%len(contacts)], true
	}
	return to, false
}

// hear takes a cell's status.
func (r *readiness) hear(status *wire.CellStatus, now time.Duration) {
	if r.unanswered == 0 || status.Cell != r.cells[0] {
		return
	}
	r.unanswered = 0
	if why := objection(status, &r.roster.Self().Machine); why != nil {
		if r.why = why; now >= r.nextLog {
			r.nextLog = now + remindEvery
			r.log.Info("not ready yet", "why", why)
		}
		return
	}
	r.healthy += status.Healthy
	r.pass(now)
}

// pass goes on to the next cell.
func (r *readiness) pass(now time.Duration) {
	r.unanswered = 0
	if r.cells = r.cells[1:]; len(r.cells) > 0 {
		r.nextAsk, r.why = now+leastAskGap/2, fmt.Errorf("the node has yet to ask cell %d whether a machine can be spared", r.cells[0])
		return
	}
	r.why = nil
	r.log.Info("ready: a machine can be spared", "waited", now-r.began)
}

// objection says why a status does not let a machine be ready, or returns nil.
func objection(status *wire.CellStatus, self *cluster.Machine) error {
	if shards := status.Shards; shards.Healthy < shards.Total {
		why := ""
		if len(status.Troubles) > 0 {
			why = fmt.Sprintf(" (shard %v: %s)", status.Troubles[0].Shard, status.Troubles[0].Why)
		}
		return fmt.Errorf("cell %d cannot spare a machine: %d of its %d shards are healthy%s. See `spotkv status`. "+
			"To go on at the risk of its data, start this node with --ready-when=joined", status.Cell, shards.Healthy, shards.Total, why)
	}
	heard := func(m wire.MachineStatus) bool { return m.ID == self.ID && m.Boot == self.Boot && !m.Silent }
	if status.Cell == self.Cell && !slices.ContainsFunc(status.Machines, heard) {
		return errors.New("the cell's planner does not hear this node: check --advertise, and that its port is open both ways")
	}
	return nil
}

// unready is Stats.Unready. Trouble with its cell counts only while a node is starting: an orchestrator
// may stop a machine that is not ready, and the survivors of a loss are those that can least be spared.
func (r *readiness) unready(self *cluster.Machine, joined bool, trouble error) error {
	switch {
	case trouble != nil && (!joined || r.why != nil):
		return trouble
	case self.Leaving():
		return errors.New("the node is doomed, draining, ailing or long slow")
	}
	return r.why
}
