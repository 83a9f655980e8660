package node

import (
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/planner"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/roster"
	"github.com/spotkv/spotkv/internal/core/slowness"
)

const (
	joinInterval = 200 * time.Millisecond
	// rejoinInterval is how often a member that hears few others tries its seeds.
	rejoinInterval = time.Second
	// Any member visits a seed once in so many of those intervals, times the number
	// of cells. That is how seeds replaced by empty nodes find the cluster again.
	visitSeedEvery = 20
	// greetings is how often a member pings all its seeds when it starts, to learn of any in another cluster.
	greetings = 3
	// pingEvery is how many of a waiting machine's Joins go with one Ping, whose answer shows that a seed is up.
	pingEvery = 8
	// deathKnownWithin is how long a death takes to reach every atlas: the planner's 5 s, and three rounds.
	deathKnownWithin = 6*time.Second + 3*atlasInterval
	// referFor is how long a seed leaves a new machine to another node, which may hold it back or be out of reach.
	referFor = deathKnownWithin + 3*atlasInterval
)

// joining is a node's way into a cluster.
type joining struct {
	next, entered time.Duration
	// asked counts the rounds of asking seeds, and turn the contacts that were tried.
	asked, turn      int
	nextIntroduction time.Duration
	// seedAnsweredAt is when a seed that is in no cluster last answered, and foreignAt one in the cluster foreign.
	seedAnsweredAt, foreignAt time.Duration
	foreign                   cluster.ID
	// held has when each new machine first asked that has lately been kept waiting for its cell.
	held map[cluster.NodeID]time.Duration
	// sent are the machines that this node has lately sent to a cell that had none of their pool.
	sent []arrival
	// refusal says why this release cannot be in the cluster.
	refusal error
}

type arrival struct {
	cluster.Machine
	at time.Duration
}

func (n *Node) join() *wire.Join {
	return &wire.Join{Machines: n.applicants(), Stamps: n.cells.atlas.Stamps()}
}

func (n *Node) tellSeeds(c wire.Control) {
	for _, seed := range n.options.Seeds {
		n.out.Control(cluster.Contact{Addr: seed}, c)
	}
}

func (n *Node) tickJoin() time.Duration {
	j := &n.joining
	if n.now.Mono < j.next {
		return j.next
	}
	j.next = n.now.Mono.Truncate(rejoinInterval) + rejoinInterval
	j.asked++
	switch seeds := n.options.Seeds; {
	case n.host == nil:
		// Seeds pass on who waits, perhaps in a ring. Only a new version shows that it still does.
		n.roster.Self().Version++
		n.tellSeeds(n.join())
		if j.asked%pingEvery == 2 {
			n.tellSeeds(&wire.Ping{})
		}
		// Thousands may wait at one seed.
		j.next = n.now.Mono + min(joinInterval+time.Duration(j.asked)*joinInterval/20, waitingFor/4)
	case n.roster.Isolated():
		n.tellSeeds(n.join())
		contacts := n.cells.atlas[n.Self().Cell].Contacts
		for range min(len(contacts), cluster.BriefContacts) {
			n.out.Control(contacts[j.turn%len(contacts)], n.join())
			j.turn++
		}
	case j.asked <= greetings:
		n.tellSeeds(&wire.Ping{})
	case len(seeds) > 0 && n.env.Rand.IntN(visitSeedEvery*int(n.spec.Cells)) == 0:
		n.out.Control(cluster.Contact{Addr: seeds[n.env.Rand.IntN(len(seeds))]}, n.join())
	}
	return j.next
}

// receiveUnjoined takes a frame before there is a cluster.
func (n *Node) receiveUnjoined(f *wire.Frame) {
	if f.Cluster != 0 && f.To == 0 {
		n.send(f.From, n.join())
	}
	for _, c := range f.Control {
		if n.host != nil {
			n.receiveControl(&f.Header, c)
			continue
		}
		switch c := c.(type) {
		case *wire.Ping:
			n.send(f.From, &wire.Pong{})
		case *wire.Pong:
			n.joining.seedAnsweredAt = n.now.Mono
		case *wire.Join:
			if f.Cluster == 0 {
				n.noteApplicants(c.Machines)
			}
		case *wire.Welcome:
			n.onWelcome(c)
		case *wire.Describe, *wire.StatusQuery:
			n.send(f.From, n.describe())
		case *wire.Create:
			n.create(f.From, c)
		}
	}
}

// onJoin gives a machine its cell.
func (n *Node) onJoin(h *wire.Header, join *wire.Join) {
	if len(join.Machines) == 0 || join.Machines[0].ID != h.From {
		return
	}
	m := join.Machines[0]
	if h.Cluster == 0 {
		if n.answerFounder(m) || n.refer(&m) || !n.assignCell(&m) {
			return
		}
	} else {
		n.roster.Merge([]cluster.Machine{m})
		n.tellOutbid(&m)
	}
	n.welcome(&m, join.Stamps)
}

func (n *Node) welcome(m *cluster.Machine, stamps []cluster.Millis) {
	welcome := &wire.Welcome{Spec: n.spec, Cell: m.Cell, Atlas: n.cells.atlas.Since(stamps)}
	if m.Cell == n.Self().Cell {
		welcome.Machines = n.roster.Machines()
	}
	n.out.Control(m.Contact(), welcome)
}

// refer reports whether it has left the choice of a new machine's cell to the planner of the first cell that answers.
// Those that may fill a gap must all be counted by one node, whichever seeds they ask.
func (n *Node) refer(m *cluster.Machine) bool {
	c := &n.cells
	if len(c.atlas) == 1 || (!planner.Needs(c.atlas, m.Pool) && !planner.MayReplace(c.atlas, c.silent, m.Pool)) {
		return false
	}
	first := slices.IndexFunc(c.atlas, func(row cluster.CellSummary) bool {
		return len(row.Contacts) > 0 && !slices.Contains(c.silent, row.Cell)
	})
	if first < 0 || c.atlas[first].Contacts[0].ID == n.Self().ID || n.waited(m.ID) >= referFor {
		return false
	}
	to := c.atlas[first].Contacts[0]
	n.out.Control(to, &wire.Relay{From: n.Self().ID, To: to.ID, Applicant: m})
	return true
}

// assignCell sets a new machine's cell, or reports that it must wait. It counts those
// that the atlas may not show yet, or all the replacements of a pool could fill the same gap.
func (n *Node) assignCell(m *cluster.Machine) bool {
	j := &n.joining
	j.sent = slices.DeleteFunc(j.sent, func(a arrival) bool { return n.now.Mono-a.at > deathKnownWithin })
	atlas := slices.Clone(n.cells.atlas)
	for _, a := range j.sent {
		if a.ID == m.ID {
			m.Cell = a.Cell
			return true
		}
		// One at the same address has started again, with a new id.
		if row := &atlas[a.Cell]; row.Pools[a.Pool] == 0 && a.Addr != m.Addr {
			pools := map[cluster.PoolID]int{}
			maps.Copy(pools, row.Pools)
			row.Pools, pools[a.Pool] = pools, 1
		}
	}
	if n.holdsBack(atlas, m) {
		return false
	}
	if m.Cell = planner.ChooseCell(atlas, n.cells.silent, m); atlas[m.Cell].Pools[m.Pool] == 0 {
		j.sent = append(j.sent, arrival{*m, n.now.Mono})
	}
	return true
}

// holdsBack reports whether a new machine must wait for the atlas to show if some cell needs it.
func (n *Node) holdsBack(atlas cluster.Atlas, m *cluster.Machine) bool {
	return planner.MayReplace(atlas, n.cells.silent, m.Pool) && n.waited(m.ID) < deathKnownWithin
}

// waited returns how long a new machine has been kept waiting, and begins to count if this is the first time.
func (n *Node) waited(id cluster.NodeID) time.Duration {
	j := &n.joining
	if _, asked := j.held[id]; !asked {
		if j.held == nil {
			j.held = map[cluster.NodeID]time.Duration{}
		}
		maps.DeleteFunc(j.held, func(_ cluster.NodeID, since time.Duration) bool { return n.now.Mono-since > 2*deathKnownWithin })
		j.held[id] = n.now.Mono
	}
	return n.now.Mono - j.held[id]
}

func (n *Node) onWelcome(w *wire.Welcome) {
	if w.Spec.ID == 0 || w.Spec.Validate() != nil || uint16(w.Cell) >= w.Spec.Cells || len(w.Atlas) != int(w.Spec.Cells) {
		return
	}
	if n.joining.refusal = n.Self().Formats.Check(w.Atlas); n.joining.refusal != nil {
		return
	}
	n.cells.atlas = w.Atlas
	n.enter(w.Spec, w.Cell, w.Machines)
	if w.Founding && n.founding.founders == nil { // the founding seed has those of all cells
		n.founding.founders, n.founding.at, n.founding.standbys = w.Machines, n.now.Mono, w.Standbys
	}
	n.save(nil)
	// A founder that has restarted since has a new id, and so no part in the placement.
	if w.Founding {
		for _, p := range planner.Place(w.Spec, w.Cell, w.Machines, w.Standbys) {
			n.host.Found(p.Shard, p.Config)
		}
	}
}

// enter makes the node a member of a cell.
func (n *Node) enter(spec cluster.Spec, cell cluster.CellID, machines []cluster.Machine) {
	n.out.Flush() // what was said before joining must not seem to come from a member
	self := n.Self()
	self.Cell = cell
	n.spec, n.out.Header.Cluster = spec, spec.ID
	n.founding.waiting, n.joining.next, n.joining.entered = nil, 0, n.now.Mono
	n.roster = roster.New(self, n.out, n.env.Rand, n.now.Mono)
	n.slowness = slowness.New(n.roster, n.out, n.env.Log, n.now.Mono)
	n.roster.Merge(machines)
	if n.readiness = (readiness{roster: n.roster, log: n.env.Log}); n.options.AwaitSpare {
		n.readiness.begin(len(n.cells.atlas), n.now.Mono)
	}
	for i := range n.cells.atlas {
		n.heedRow(&n.cells.atlas[i])
	}
	n.roster.Announce(func(*cluster.Machine) {})
	n.host = replica.NewHost(replica.Env{
		Spec: spec, Roster: n.roster, Out: n.out, Disk: n.env.Disk, Evaluator: n.env.Evaluator, FirstKey: n.options.FirstKey,
		Marks: n.env.Marks, Boot: self.Boot, Rand: n.env.Rand, Log: n.env.Log, Spool: n.env.Spool, Memory: n.options.Memory,
	}, n.now.Mono)
	n.host.Advance(n.now.Mono, n.reached, n.expiry)
	n.spreadChanges()
	n.env.Log.Info("in the cluster", "node", self.ID, "cell", cell, "machines", len(n.roster.Peers()))
}
