package roster

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A guest is a machine of another cell that shares a shard with this node, or with the cell that it plans. Get finds it,
// and its notices and silence count as any peer's. It is not among the Peers, so it is no planner, witness or announcer,
// and has no say in the date. No gossip carries its record. It sends that itself, to all who have lately visited it.

const (
	// guestFor is how long a guest is kept that neither end has a use for.
	guestFor = 30 * time.Second
	// mostVisits bounds the guests that are probed in one WatchInterval. An anchor may have a whole cell of them.
	mostVisits = 12
)

// stay has the last times at which this node had a use for a guest, and the guest for this node.
type stay struct{ needed, visited time.Duration }

// Known returns the Peers and the guests, in id order.
func (r *Roster) Known() []*Peer { return r.known }

// IsGuest reports whether a machine is in the table, and of another cell.
func (r *Roster) IsGuest(p *Peer) bool { return p != nil && p.Cell != r.self.Cell }

// Admit is Merge, but also takes in machines of other cells.
func (r *Roster) Admit(list []cluster.Machine) {
	r.Merge(list)
	for _, m := range list {
		if m.ID != 0 && m.Cell != r.self.Cell && r.byID[m.ID] == nil {
			r.add(m)
			r.byID[m.ID].stay.visited = r.now
		}
	}
}

// Need keeps a guest, and has it watched, for a while longer. It returns the machine, or nil.
func (r *Roster) Need(id cluster.NodeID) *Peer {
	p := r.byID[id]
	if p != nil {
		p.stay.needed = r.now
	}
	return p
}

// stamp names a version of a record. It is never zero.
func stamp(m *cluster.Machine) uint64 { return (m.Version^uint64(m.Boot))<<1 | 1 }

// visit probes the guests in turn, and drops those that are of no more use.
func (r *Roster) visit() {
	if len(r.known) == len(r.peers) {
		return
	}
	var due []*Peer
	r.known = slices.DeleteFunc(r.known, func(p *Peer) bool {
		if r.IsGuest(p) && r.now-max(p.stay.needed, p.stay.visited) > guestFor {
			delete(r.byID, p.ID)
			return true
		}
		if r.IsGuest(p) && !p.Silent() && p.stay.needed != 0 && r.now-p.stay.needed < guestFor/10 {
			due = append(due, p)
		}
		return false
	})
	for range min(len(due), mostVisits) {
		r.visits++
		p := due[r.visits%len(due)]
		r.compare(p, &wire.Ping{Knows: stamp(&p.Machine)})
	}
}

func (r *Roster) onVisit(from cluster.NodeID, knows uint64) {
	if p := r.byID[from]; p != nil {
		p.stay.visited = r.now
	}
	if knows != stamp(&r.self.Machine) {
		r.out.Control(r.Contact(from), &wire.Machines{List: []cluster.Machine{r.self.Machine}})
	}
}

// naturalize makes a peer of a guest that this cell fences, so that its table and its row keep the fence for good.
func (r *Roster) naturalize(p *Peer) {
	p.Cell, r.peers = r.self.Cell, insert(r.peers, p)
	r.changed(Change{Node: p.ID})
}
