package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/poller"
	"github.com/spotkv/spotkv/internal/driver/transport"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// The shape of the full fleet, as one of its gateways sees it.
const (
	fleetCells, nodesPerCell, fleetShards = 16, 129, 200_000
	// Each cell's planner has changedRoutes for a gateway in each turn: 2,300 a second in all.
	routeTurn, changedRoutes = 2500 * time.Millisecond, 360
	routePage                = 2048
	// A node answers after leastDelay, and up to as long again, as on the shared hosts of journal/where-the-time-goes.md.
	leastDelay = 40 * time.Millisecond
)

var fleetSpec = cluster.Spec{ID: 1, Shards: fleetShards, Cells: fleetCells}

// standIns is one process that answers for every node of a fleet, each on its own port and over the real transport. All share one
// table of rows in memory, and none ever fails. So only a gateway's figures mean anything, and only for commands that take no locks.
type standIns struct {
	Seed       string `arg:""`
	SecretFile string `arg:""`

	mu       sync.Mutex
	machines []cluster.Machine
	atlas    cluster.Atlas
	// routes has those of each cell, and leaders each shard's.
	routes  [fleetCells][]wire.Route
	leaders [fleetShards]cluster.NodeID
	rows    *commandtest.Shard
}

// Run serves until ctx ends.
func (s *standIns) Run(ctx context.Context) error {
	poller.AllowLongTicks()
	poller.SetPolicy(poller.Always) // as the full fleet's nodes did
	err := s.found()
	if err != nil {
		return err
	}
	fmt.Println("ready")
	<-ctx.Done()
	return nil
}

func (s *standIns) found() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rows = commandtest.NewShard(cluster.AllHashes)
	s.atlas = make(cluster.Atlas, fleetCells)
	for place := range fleetCells * nodesPerCell {
		err := s.addNode(place)
		if err != nil {
			return err
		}
	}
	for shard := range cluster.ShardID(fleetShards) {
		cell := fleetSpec.FoundedIn(shard)
		first := rand.IntN(nodesPerCell)
		route := wire.Route{Shard: shard, Epoch: 1, Term: 1}
		for i := range cluster.ReplicationFactor { // neighbours are in different zones
			route.Voters = append(route.Voters, s.machinesOf(cell)[(first+i)%nodesPerCell].ID)
		}
		route.Leader = route.Voters[0]
		s.leaders[shard] = route.Leader
		s.routes[cell] = append(s.routes[cell], route)
	}
	return nil
}

func (s *standIns) machinesOf(cell cluster.CellID) []cluster.Machine {
	return s.machines[int(cell)*nodesPerCell:][:nodesPerCell]
}

func (s *standIns) addNode(place int) (err error) {
	m := cluster.Machine{
		ID: cluster.NodeID(rand.Uint64()), Boot: 1, Version: 1, Addr: loopback(0), Cell: cluster.CellID(place / nodesPerCell),
		Zone: cluster.ZoneID("zone-" + "abc"[place%3:][:1]), Pool: cluster.PoolID(fmt.Sprint("pool-", place%9)),
	}
	if place == 0 {
		m.Addr = s.Seed
	}
	var network *transport.Transport
	network, err = transport.Listen(m.Addr, transport.Options{SecretFile: s.SecretFile}, func(f *wire.Frame) {
		delay := leastDelay + rand.N(leastDelay)
		time.AfterFunc(delay, func() { network.Send(cluster.Contact{ID: f.From}, s.answer(place, f, delay)) })
	}, nil)
	if err != nil {
		return err
	}
	m.Addr = network.Addr().String()
	s.machines = append(s.machines, m)
	row := &s.atlas[m.Cell]
	row.Cell, row.Stamp = m.Cell, 1
	row.Contacts = append(row.Contacts, m.Contact())
	return nil
}

// answer returns a node's answer to a frame that it has held for some time.
func (s *standIns) answer(place int, f *wire.Frame, held time.Duration) *wire.Frame {
	s.mu.Lock()
	defer s.mu.Unlock()
	self := &s.machines[place]
	now := cluster.Millis(time.Now().UnixMilli())
	out := &wire.Frame{Header: wire.Header{Cluster: fleetSpec.ID, From: self.ID, Boot: self.Boot, To: f.From, Wall: now, Applied: 1}}
	for _, control := range f.Control {
		switch c := control.(type) {
		case *wire.Ping:
			out.Control = append(out.Control, &wire.Pong{Sent: c.Sent})
		case *wire.MapQuery:
			out.Control = append(out.Control, s.answerMap(self, c))
		}
	}
	for _, q := range f.Requests {
		reply := wire.Reply{Seq: q.Seq, Attempt: q.Attempt, Term: 1, Index: 1, Since: 1, Stamp: q.Stamp.Add(held)}
		if q.Poll.Want == 0 || q.Poll.Want == wire.WantValue {
			reply.Body = bytes.Clone(s.rows.Evaluate(now, q.Write, q.Body))
		}
		switch q.Poll.Want {
		case 0:
			out.Replies = append(out.Replies, reply)
		case wire.WantPresence:
			reply.Status, reply.Leader = wire.Leading, s.leaders[q.Shard]
			out.Replies = append(out.Replies, reply)
		default:
			out.Replies = s.attest(out.Replies, self.ID, &q, reply)
		}
	}
	return out
}

// attest adds a voter's answer to a poll, and the answers of those that it carries the poll to.
func (s *standIns) attest(replies []wire.Reply, voter cluster.NodeID, q *wire.Request, own wire.Reply) []wire.Reply {
	own.Status = wire.Attested
	own.Attestation = wire.Attestation{Epoch: wire.Epoch{Version: 1}, Voters: cluster.ReplicationFactor, Written: 1, Leads: voter == s.leaders[q.Shard]}
	replies = append(replies, own)
	for _, other := range q.Poll.Also {
		if other != 0 {
			carried := wire.Reply{Seq: q.Seq, Status: wire.Attested, From: other, Term: 1, Index: 1, Attestation: own.Attestation}
			carried.Attestation.Leads = other == s.leaders[q.Shard]
			replies = append(replies, carried)
		}
	}
	return replies
}

// answerMap gives a cell's first node the planner's part. A cursor counts the routes that have been sent, which go round and round.
func (s *standIns) answerMap(self *cluster.Machine, q *wire.MapQuery) *wire.MapReply {
	machines, routes := s.machinesOf(self.Cell), s.routes[self.Cell]
	reply := &wire.MapReply{
		Spec: fleetSpec, Cell: self.Cell, Planner: machines[0].ID, Format: cluster.BuildFormats.Newest, Digest: 1, Base: q.Digest, Since: q.Since,
	}
	if q.Digest == 0 {
		reply.Machines = machines
	}
	if q.Atlas != s.atlas.Version() {
		reply.Atlas = s.atlas
	}
	if self.ID != reply.Planner || q.Paging == wire.NoPage {
		return reply
	}
	sent := int(q.Since.Version)
	count := min(routePage, len(routes)-sent)
	reply.Turn = time.Millisecond
	if count <= 0 {
		count, reply.Turn = changedRoutes, routeTurn
	}
	for i := range count {
		reply.Routes = append(reply.Routes, routes[(sent+i)%len(routes)])
	}
	reply.Cursor = wire.MapCursor{Epoch: 1, Version: uint64(sent + count)}
	reply.More = sent+count < len(routes)
	return reply
}
