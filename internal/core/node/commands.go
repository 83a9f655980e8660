package node

import (
	"errors"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// receiveCommand answers an operator's message.
func (n *Node) receiveCommand(from cluster.NodeID, c wire.Control) {
	switch c := c.(type) {
	case *wire.Describe:
		if c.Census {
			n.send(from, n.describeAll())
		} else {
			n.send(from, n.describe())
		}
	case *wire.StatusQuery:
		if n.planning.planner != nil {
			n.planning.askers.add(asker{from, c.Brief}, n.now.Mono)
			return
		}
		if n.send(from, n.describe()); c.Relay {
			n.planning.askers.add(asker{from, c.Brief}, n.now.Mono)
			n.send(n.reporting.to, &wire.StatusQuery{})
		}
	case *wire.Usage:
		n.planning.usage.Add(from, c, n.now.Mono)
		n.planning.connect(n.now.Mono, from, c)
	case *wire.Question, *wire.Answer:
		n.planning.connect(n.now.Mono, from, c)
	case *wire.CellStatus:
		if n.readiness.hear(c, n.now.Mono); from == n.reporting.to {
			n.planning.askers.answer(n, c)
		}
	case *wire.Create:
		if c.Spec != n.spec {
			n.done(from, 0, errors.New("this node is already in a cluster"))
		} else if n.keeper.saving == 0 {
			n.done(from, 0, nil)
		}
	case *wire.Drain:
		n.onDrain(from, c)
	case *wire.SetStandbys, *wire.SetGrowth, *wire.Retire:
		if n.planning.planner == nil {
			n.done(from, 0, errors.New("this node no longer plans for its cell: try again"))
			return
		}
		err := n.cells.grant(n.narrowToSpared(c))
		n.keeper.save(func() { n.done(from, 0, err) })
	case *wire.Fence:
		n.env.Log.Warn("fencing machines", "nodes", c.Nodes)
		n.roster.Condemn(c.Nodes, true)
		n.inquiry.leaveToRecovery()
		n.cells.next = 0 // a planner tells the other cells at once
		n.keeper.save(func() { n.done(from, 0, nil) })
	case *wire.Inspect:
		n.inspect(from, c)
	case *wire.Rebuild:
		if err := n.host.Rebuild(c); !errors.Is(err, replica.ErrRebuilding) {
			n.env.Log.Warn("rebuild of a shard", "shard", c.Replica.Shard, "error", err)
			n.done(from, c.Replica.Shard, err)
		}
	}
}

// onDrain gives no answer to an order that a later one has overruled. If its sender still waits, that looks again and repeats it.
func (n *Node) onDrain(from cluster.NodeID, order *wire.Drain) {
	if order.Cancel && n.Self().Retired {
		n.done(from, 0, errRetired)
		return
	}
	draining := !order.Cancel
	if order.After >= n.drainedAt || (order.After == 0 && draining != n.Self().Draining) {
		n.roster.Announce(func(m *cluster.Machine) { m.Draining = draining })
		n.drainedAt = n.Self().Version
	}
	if draining == n.Self().Draining {
		n.keeper.save(func() { n.done(from, 0, nil) })
	}
}

func (n *Node) done(to cluster.NodeID, shard cluster.ShardID, err error) {
	done := &wire.Done{Shard: shard}
	if err != nil {
		done.Error = err.Error()
	}
	n.send(to, done)
}

func (n *Node) describe() *wire.Description {
	if n.host == nil {
		return &wire.Description{Self: n.Self(), Machines: n.founding.applicants(), Pledged: n.founding.pledged()}
	}
	d := &wire.Description{Spec: n.spec, Self: n.Self(), Planner: n.reporting.to, Machines: n.roster.Machines(), Atlas: n.cells.atlas.Brief()}
	d.Founding = n.founding.founders != nil
	if n.cells.atlas[d.Self.Cell].Leaderless || n.host.Empty() {
		// They may hold the cell's shards, so a recovery must ask them, and fence them.
		for _, c := range n.cells.strangers() {
			d.Machines = append(d.Machines, n.cells.atlas[d.Self.Cell].Machine(c))
			d.Silent = append(d.Silent, c.ID)
		}
	}
	d.Silent = append(d.Silent, n.silentPeers()...)
	return d
}

func (n *Node) silentPeers() (silent []cluster.NodeID) {
	for _, p := range n.roster.Peers() {
		if p.Silent() {
			silent = append(silent, p.ID)
		}
	}
	return silent
}
