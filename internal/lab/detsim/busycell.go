package detsim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/lab/report"
	workload "github.com/spotkv/spotkv/internal/lab/traffic"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// CellSize is a cell that has many gateways, and is short of processors and network.
type CellSize struct {
	// Pools has the number of spot machines in each.
	Pools                          []int
	Shards, Gateways, Boxes, Cores int
	// Rate is the operations a second of the calm.
	Rate int
	// PacketTime is what a packet takes of a box's network queue.
	PacketTime time.Duration
}

// The calm takes under half of the processors, and three fifths of the network queues, or in the full cell three quarters.
// A gateway sends a node only a few requests a second, so nothing batches by itself.
var (
	// SmallCell is like scenarios/cell-storm.yaml.
	SmallCell = CellSize{Pools: []int{12, 4, 3, 5, 5, 5, 5, 5, 4}, Shards: 2400, Gateways: 64, Boxes: 4, Cores: 2, Rate: 3600, PacketTime: 42 * time.Microsecond}
	// FullCell is like scenarios/cell-silent.yaml.
	FullCell = CellSize{Pools: []int{31, 10, 9, 13, 12, 12, 13, 13, 12}, Shards: 12500, Gateways: 256, Boxes: 16, Cores: 5, Rate: 41250, PacketTime: 21 * time.Microsecond}
)

const (
	writeShare = 0.3
	// One request in ten is for any key, as probes are. The others favour a few.
	evenShare = 0.1
	// A gateway gives a write less time than the router's default.
	gatewayWriteHold = 2500 * time.Millisecond
	// clientCost is a gateway's work on a client's socket for one request.
	clientCost = sendCost + receiveCost
)

// busyCell is a cell on boxes, under open-loop traffic. Its replicas are too many to watch
// after each step, so the only check of safety is on what clients see of their counters.
type busyCell struct {
	*world
	size     CellSize
	boxes    []*box
	gateways []*busyGateway
	counters []sharedCounter
	// times multiplies the rate. Zero ends the traffic.
	times float64
	// The report's times count from start, which is zero until then.
	start   time.Duration
	report  *report.Report
	senders []sender
	// counted has the totals at the end of the last second.
	counted    report.Sent
	unanswered int
	// slowSeconds sums the machines that said they were slow at each count.
	slowSeconds int
	// errors leaves out those of shards whose frozenVoters were a majority, and writes that a gateway held as it froze.
	errors       []error
	frozenVoters map[cluster.ShardID]int
	failures     []Failure
	// Latencies leave out the shards whose starvedVoters are a majority.
	starvedVoters map[cluster.ShardID]int
}

type busyGateway struct {
	host
	router *router.Router
	// backlog has the requests that wait for it to be ready, as in a listening socket.
	backlog []router.Call
	// pending counts the requests that its present process has not answered.
	pending int
	// frozen is when it last froze, or zero.
	frozen time.Duration
}

// sender is a process, past or present, and what it has sent.
type sender struct {
	role string
	sent *wire.Counters
}

// sharedCounter bounds a key's value: by the increments that were acknowledged, and by those that were not refused.
type sharedCounter struct{ least, most int }

func newBusyCell(w *world, size CellSize) *busyCell {
	c := &busyCell{world: w, size: size, counters: make([]sharedCounter, 4*size.Shards), report: &report.Report{Traffic: &workload.Result{}}}
	c.frozenVoters, c.starvedVoters = map[cluster.ShardID]int{}, map[cluster.ShardID]int{}
	w.maxEvents = math.MaxInt
	w.setup = setup{
		shards: size.Shards, cells: 1, standbys: true, memoryBytes: 256 << 20, checkpointBytes: 16 << 20,
		networkDelay: hop, syncTime: 2 * time.Millisecond, copyTime: 100 * time.Millisecond,
	}
	w.gatherFleet(c.fleet())
	for range size.Boxes {
		c.boxes = append(c.boxes, &box{w: w, idle: size.Cores})
	}
	for _, m := range w.machines {
		m.process.sent, m.process.stepped = nil, nil
		c.senders = append(c.senders, sender{"node", m.node.Stats().Sent})
	}
	w.create()
	w.pass(3 * time.Second)
	for i, m := range w.machines {
		m.box = c.boxes[i%size.Boxes]
	}
	for i := range size.Gateways {
		g := &busyGateway{host: w.newHost(fmt.Sprint("g", i))}
		g.box, c.gateways = c.boxes[i%size.Boxes], append(c.gateways, g)
		c.restart(g, spotMachine(i).Zone)
	}
	return c
}

func (c *busyCell) fleet() (machines []cluster.Machine) {
	for i := range cluster.ReplicationFactor {
		machines = append(machines, onDemandMachine(i))
	}
	for pool, n := range c.size.Pools {
		machines = append(machines, slices.Repeat([]cluster.Machine{spotMachine(pool)}, n)...)
	}
	return machines
}

// restart gives a gateway a new process. The requests that the last one held are never answered.
func (c *busyCell) restart(g *busyGateway, zone cluster.ZoneID) {
	if g.pending > 0 {
		c.second(c.now).Disconnected += g.pending
	}
	c.unanswered, g.pending, g.backlog = c.unanswered-g.pending, 0, nil
	p := c.newProcess(&g.host)
	options := router.Options{Session: cluster.NodeID(c.rand.Uint64()), Seeds: c.seeds.fixed, WriteHold: gatewayWriteHold, Zone: zone, ConnectAhead: true}
	g.router = router.New(options, p, c.newRand())
	p.logic, c.senders = g.router, append(c.senders, sender{"gateway", g.router.Sent()})
	p.stepped = func() {
		if backlog := g.backlog; len(backlog) > 0 && g.ready() {
			g.backlog = nil
			g.submit(backlog...)
		}
	}
	p.step()
}

func (g *busyGateway) ready() bool { return g.router.Ready() }

func (g *busyGateway) submit(calls ...router.Call) {
	p := g.process
	p.post(func() {
		for _, call := range calls {
			p.task.owed += clientCost
			g.router.Submit(call)
		}
	})
}

// offer sends one request, and arranges for the next.
func (c *busyCell) offer() {
	if c.times == 0 {
		return
	}
	c.after(time.Duration(c.rand.ExpFloat64()*float64(time.Second)/(c.times*float64(c.size.Rate))), c.offer)
	// As in a scenario, each box has keys of its own.
	i, own := c.rand.IntN(len(c.gateways)), len(c.counters)/len(c.boxes)
	rank := int(math.Pow(float64(own), c.rand.Float64())) - 1
	if c.chance(evenShare) {
		rank = c.rand.IntN(own)
	}
	g := c.gateways[i]
	call := c.newCall(g, i%len(c.boxes)*own+rank, c.chance(writeShare))
	g.pending, c.unanswered = g.pending+1, c.unanswered+1
	if g.ready() {
		g.submit(call)
	} else {
		g.backlog = append(g.backlog, call)
	}
}

func (c *busyCell) newCall(g *busyGateway, key int, write bool) router.Call {
	name, counter, due := fmt.Sprint("k", key), &c.counters[key], c.now
	tag, verb, least := cluster.Hash([]byte(name)), "GET", counter.least
	if write {
		verb, least, counter.most = "INCR", least+1, counter.most+1
	}
	return router.Call{Write: write, Tag: tag, Patience: router.Impatient, Newcomer: true, Body: command.Body([]string{verb, name}), Done: func(r router.Result) {
		g.pending, c.unanswered = g.pending-1, c.unanswered-1
		c.measure(g, c.owners.ShardOf(tag), due, write, r.Err)
		switch {
		case write && errors.Is(r.Err, router.ErrNotApplied):
			counter.most--
		case r.Err == nil:
			value := counterValue(r.Body)
			if value < least || value > counter.most {
				fail("a counter has a value that it cannot have", "%s %s gave %q, not %d to %d", verb, name, r.Body, least, counter.most)
			}
			counter.least = max(counter.least, value)
		}
	}}
}

// counterValue reads the reply to a GET or an INCR. No value is zero.
func counterValue(reply []byte) int {
	lines := strings.Fields(string(reply))
	value, _ := strconv.Atoi(strings.TrimPrefix(lines[len(lines)-1], ":"))
	return max(value, 0)
}

// second returns the figures of the second in which a time falls. Those before the start are thrown away.
func (c *busyCell) second(at time.Duration) *workload.Second {
	if c.start == 0 || at < c.start {
		return &workload.Second{}
	}
	return c.report.Traffic.Second(int((at - c.start) / time.Second))
}

func (c *busyCell) measure(g *busyGateway, shard cluster.ShardID, due time.Duration, write bool, err error) {
	if err == nil {
		c.second(c.now).Completed++
	}
	s, took := c.second(due), c.now-due
	if errors.Is(err, router.ErrNotApplied) && strings.Contains(err.Error(), workload.Refusal) {
		s.Refused.Add(took)
		return
	}
	if s.Stall = max(s.Stall, took); err == nil && (g.stalls.starves() || c.starvedVoters[shard] > cluster.ReplicationFactor/2) {
		return // no cell can make that prompt
	}
	if write {
		s.Writes.Add(took)
	} else {
		s.Reads.Add(took)
	}
	if err == nil {
		s.Served.Add(took)
		s.InFlight.Add(took)
		return
	}
	if s.Errors++; errors.Is(err, router.ErrUnknown) {
		s.Unknown++
	}
	// A freeze of 2 s leaves a write too little of its hold.
	if c.frozenVoters[shard] <= cluster.ReplicationFactor/2 && (!write || due > g.frozen) {
		c.errors = append(c.errors, fmt.Errorf("%s on box %d, due at %v: %w", g.name, slices.Index(c.boxes, g.box), due-c.start, err))
	}
}

// totals returns all that has been counted so far, with the names of a report.
func (c *busyCell) totals() report.Sent {
	totals := report.Sent{}
	for _, s := range c.senders {
		add := func(counter string, n uint64) { totals[s.role+"."+counter] += float64(n) }
		for kind, sent := range s.sent.Kinds() {
			add(report.Messages+"."+kind, sent.Messages)
			add(report.Frames+"."+kind, sent.Frames)
		}
		add(report.Routes, s.sent.Routes.Load())
		add(report.Messages+".takeovers", s.sent.Takeovers.Load())
		add(report.Verdicts, s.sent.Verdicts.Load())
		add(report.FalseVerdicts, s.sent.FalseVerdicts.Load())
	}
	for _, b := range c.boxes {
		totals[busyCores] += b.used.Seconds()
		totals["queue."+report.Messages+".percent_busy"] += 100 * b.queue.used.Seconds() / float64(len(c.boxes))
		totals["queue."+report.Messages+".dropped"] += float64(b.queue.dropped)
	}
	c.slowSeconds += len(c.machinesWhere((*machine).saysSlow))
	totals["cell."+report.Messages+".slow_machines"] = float64(c.slowSeconds)
	return totals
}

const busyCores = "box.cores"

// serve lets some seconds pass, and counts what is sent in each.
func (c *busyCell) serve(seconds int) {
	for range seconds {
		c.pass(time.Second)
		totals, sent := c.totals(), c.report.SentIn(len(c.report.Sent))
		sent.Add(totals, 1)
		sent.Add(c.counted, -1)
		c.counted = totals
		c.report.Samples = append(c.report.Samples, report.Sample{At: c.now - c.start, Use: report.Use{NodeCores: sent[busyCores]}})
	}
}

// warmUp starts the traffic, and limits the queues only once the gateways have their connections.
func (c *busyCell) warmUp() {
	c.pass(2 * time.Second)
	c.times = 1
	c.offer()
	c.pass(3 * time.Second)
	for _, b := range c.boxes {
		b.queue.packetTime = c.size.PacketTime
	}
	c.start, c.counted = c.now, c.totals()
}

// finish ends the traffic, and waits for its answers.
func (c *busyCell) finish() {
	c.times = 0
	if !c.await(2*router.DefaultHold, func() bool { return c.unanswered == 0 }) {
		fail("a request was never answered", "%d of them", c.unanswered)
	}
	c.report.Judge(report.Limits{})
}
