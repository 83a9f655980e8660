package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
	_ "github.com/spotkv/spotkv/internal/redis/topiclog" // registers the command that takes a parcel of events
)

const (
	// storyStep is the time that a frame, a sync or a job takes.
	storyStep                 = time.Millisecond
	storyEpoch cluster.Millis = 1e12
	// clientID is the session of a story's own requests. Each gateway takes a later one.
	clientID cluster.NodeID = 100
)

var storySpec = cluster.Spec{ID: 7, Shards: 1, Cells: 1}

// world is one shard on a few machines, each in a pool of its own.
// There is no planner, so nothing moves unless the story says so.
type world struct {
	t        *testing.T
	now      time.Duration
	memory   budget.Node
	machines []*machine
	// zones has each machine's. Without it, each has its own.
	zones []string
	// anchor names the machine that is on demand, if any.
	anchor string
	// crossed has the entries that were sent from one zone to another.
	crossed [][]byte
	boots   cluster.BootID
	frames  []*wire.Frame
	// cuts has the pairs of machines between which all is lost.
	cuts    map[[2]cluster.NodeID]bool
	filters []filter
	held    []*wire.Frame
	loads   []*load

	gateway  *router.Router
	gateways cluster.NodeID
	route    wire.Route
	// ticks has every machine tell the gateway that it ticks.
	ticks bool
	// learning lets the gateway take routes from replies. Without it, it keeps asking the voters that the story chose.
	learning  bool
	requests  []*storyRequest
	narration strings.Builder
	// sources are those of the latest order to fetch a snapshot.
	sources []string
	// floor is that of the story's own requests.
	floor uint64
}

// filter loses or holds back messages between replicas. Their machines still hear each other.
type filter struct {
	kinds    []wire.ShardKind // or all
	from, to []cluster.NodeID // or all
	hold     bool
}

type machine struct {
	cluster.Machine
	skew   time.Duration
	lead   cluster.Millis
	unsure bool
	backup *diskImage
	link   link
	// process is the latest, even if it is down. Twin is another that is frozen meanwhile.
	*process
	twin *process
}

// process stands in for package node around a host.
type process struct {
	*devices
	host         *Host
	down, paused bool
	fetching     bool
}

func (w *world) say(format string, args ...any) { fmt.Fprintf(&w.narration, format+"\n", args...) }

func (w *world) records() (list []cluster.Machine) {
	for _, m := range w.machines {
		list = append(list, m.Machine)
	}
	return list
}

func (w *world) found(machines, voters int) {
	for id := range cluster.NodeID(machines) {
		name := fmt.Sprint(uint64(id + 1))
		w.machines = append(w.machines, &machine{Machine: cluster.Machine{ID: id + 1, Addr: name, Pool: cluster.PoolID(name), Zone: cluster.ZoneID(name), OnDemand: name == w.anchor}})
	}
	for i, zone := range w.zones {
		w.machines[i].Zone = cluster.ZoneID(zone)
	}
	for _, m := range w.machines {
		w.start(m, emptyDisk(), nil)
		m.host.Found(0, cluster.NewConfig(w.records()[:voters]))
		if r := m.host.replicas[0]; r != nil && voters <= cluster.SavePools {
			r.voice.doubt = 0 // no shard is founded so small, and so few would not elect in doubt
		}
	}
}

func (w *world) start(m *machine, image *diskImage, mark []byte) {
	w.boots++
	m.Boot, m.Version = w.boots<<40, uint64(w.boots)<<20
	d := &devices{
		Evaluator: command.NewEvaluator(script.New), disk: image, mark: mark, appended: len(image.Log),
		queues: map[string][]func(){}, stalled: map[string]bool{},
	}
	out, random := wire.NewOutbox(w), rand.New(rand.NewPCG(uint64(w.boots), 0))
	out.Header = wire.Header{Cluster: storySpec.ID, From: m.ID, Boot: m.Boot}
	table := roster.New(m.Machine, out, random, w.now)
	table.Merge(w.records())
	table.Announce(func(*cluster.Machine) {})
	m.process = &process{devices: d, host: NewHost(Env{
		Spec: storySpec, Roster: table, Out: out, Disk: d, Spool: d, Evaluator: d, Marks: d, Boot: m.Boot,
		Rand: random, Log: slog.New(slog.DiscardHandler), Memory: w.memory,
	}, w.now)}
	m.host.Format = cluster.BuildFormats.Newest
	if err := m.host.Open(image.clone().Contents); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) wall() cluster.Millis { return storyEpoch.Add(w.now) }

// Send implements wire.Network.
func (w *world) Send(to cluster.Contact, sent *wire.Frame) {
	f, err := wire.Decode(sent.Append(nil))
	if err != nil {
		w.t.Fatal(err)
	}
	if w.cuts[[2]cluster.NodeID{f.From, to.ID}] {
		return
	}
	w.sift(f, w.filters...)
	for _, m := range f.Shard {
		for _, e := range m.Entries {
			if w.machines[f.From-1].Zone != w.machines[f.To-1].Zone {
				w.crossed = append(w.crossed, e.Data)
			}
		}
	}
	w.queueAppends(f)
	w.frames = append(w.frames, f)
}

func (w *world) sift(f *wire.Frame, filters ...filter) {
	among := func(ids []cluster.NodeID, id cluster.NodeID) bool { return ids == nil || slices.Contains(ids, id) }
	f.Shard = slices.DeleteFunc(f.Shard, func(m wire.ShardMessage) bool {
		at := slices.IndexFunc(filters, func(x filter) bool {
			return among(x.from, f.From) && among(x.to, f.To) && (x.kinds == nil || slices.Contains(x.kinds, m.Kind))
		})
		if at >= 0 && filters[at].hold {
			w.held = append(w.held, &wire.Frame{Header: f.Header, Shard: []wire.ShardMessage{m}})
		}
		return at >= 0
	})
}

// runUntil reports false if the time runs out first.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); w.step() {
		if w.now >= end {
			return false
		}
	}
	return true
}

func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

func (w *world) step() {
	w.now += storyStep
	w.stepLoads()
	w.stepLinks()
	arrived := w.frames
	w.frames = nil
	for _, m := range w.machines {
		if !m.down && !m.paused {
			w.stepMachine(m, arrived)
		}
	}
	w.stepGateway(arrived)
	for _, f := range arrived {
		for i := range f.Replies {
			if f.To == clientID {
				w.takeReply(&f.Replies[i])
			}
		}
	}
}

func (w *world) stepMachine(m *machine, arrived []*wire.Frame) {
	h := m.host
	h.Roster.Advance(w.now)
	h.Advance(w.now, cluster.Moment{Time: w.wall().Add(m.skew), Lead: m.lead, Unsure: m.unsure})
	h.Out.Header.Wall = w.wall()
	m.finishWork()
	for _, f := range arrived {
		if f.To == m.ID {
			receiveFrame(h, f, func(order *wire.Fetch) { w.fetch(m, f.From, order) })
		}
	}
	endStep(h)
}

func endStep(h *Host) {
	h.Roster.Tick()
	for _, c := range h.Roster.TakeChanges() {
		h.OnPeerChange(c)
	}
	h.Flush()
	h.Out.Flush()
}

func receiveFrame(h *Host, f *wire.Frame, fetch func(*wire.Fetch)) {
	h.Roster.Heard(f.From)
	for _, c := range f.Control {
		switch c := c.(type) {
		case *wire.Ping:
			h.Roster.OnPing(f.From, c, wire.Pong{})
		case *wire.Pong:
			h.Roster.OnPong(f.From, c)
		case *wire.Machines:
			h.Roster.Merge(c.List)
		case *wire.Suspect:
			if c.Node == h.self().ID {
				h.AuditAll()
			} else {
				h.Roster.OnSuspect(c.Node)
			}
		case *wire.Order:
			h.Obey(c)
		case *wire.Fetch:
			fetch(c)
		}
	}
	for i := range f.Shard {
		h.Receive(f.From, &f.Shard[i])
	}
	for i := range f.Replies {
		h.Serving.PassBack(f.From, &f.Replies[i])
	}
	for i := range f.Requests {
		h.Serving.Serve(f.From, &f.Requests[i])
	}
}

// fetch takes a snapshot from the leader that ordered it, and installs it later.
func (w *world) fetch(m *machine, leader cluster.NodeID, order *wire.Fetch) {
	w.sources = nil
	for _, id := range order.Sources {
		w.sources = append(w.sources, w.machines[id-1].Addr)
	}
	p := m.process
	least := order.MinIndex
	if p.host.Wants(order) {
		if p.host.Arrivals.Ordered(leader, order); !p.fetching {
			least = p.host.Arrivals.Begin(order)
		}
	}
	image, err := w.machines[leader-1].host.OpenSnapshot(&wire.SnapshotRequest{MinIndex: least, Tail: order.Replica == cluster.Salvaged})
	if p.fetching || !p.host.Wants(order) || err != nil {
		return
	}
	p.fetching = true
	p.later(snapshotWork, func() {
		staged := &rowView{Overlay: rows.Overlay{Top: rows.NewLayer()}}
		image.Rows().Scan(image.Span, func(key, value []byte) bool {
			staged.Top.Set(rows.Change{Key: key, Value: value})
			return true
		})
		if p.fetching = false; image.Stored.Close() != nil {
			return
		}
		if err := p.host.Install(order, image.State, staged); err != nil {
			w.say("%s discards a snapshot: %v", m.Addr, err)
		} else {
			w.say("%s installs a snapshot", m.Addr)
		}
	})
}

// startGateway starts a real router that knows of only some voters. The first
// is in its zone, and so is asked for the value.
func (w *world) startGateway(voters []cluster.NodeID, leader cluster.NodeID) {
	w.gateways++
	w.route = wire.Route{Voters: voters, Leader: leader, Term: 1}
	options := router.Options{Session: clientID + w.gateways, Seeds: []string{"1"}, Hold: time.Second, Zone: w.machines[voters[0]-1].Zone}
	w.gateway = router.New(options, gatewayNetwork{w}, rand.New(rand.NewPCG(1, 1)))
	w.run(5 * storyStep)
	for _, id := range voters {
		if w.ticks {
			w.gateway.Receive(&wire.Frame{Header: wire.Header{Cluster: storySpec.ID, From: id, To: options.Session, Wall: w.wall(), Tick: 4}})
		}
	}
}

// gatewayNetwork answers a gateway's queries for the map, in the name of the voter in its zone.
type gatewayNetwork struct{ *world }

func (w gatewayNetwork) Send(to cluster.Contact, f *wire.Frame) {
	for i := range f.Requests {
		if !w.learning {
			f.Requests[i].WantedEpoch = 0
		}
	}
	for _, c := range f.Control {
		if q, ok := c.(*wire.MapQuery); ok {
			planner := w.route.Voters[0]
			w.frames = append(w.frames, &wire.Frame{
				Header: wire.Header{Cluster: storySpec.ID, From: planner, To: f.From, Wall: w.wall()},
				Control: []wire.Control{&wire.MapReply{
					Spec: storySpec, Format: cluster.BuildFormats.Newest, Planner: planner, Machines: w.records(), Since: q.Since, Cursor: wire.MapCursor{Epoch: 1, Version: 1}, Routes: wire.Routes{w.route},
				}},
			})
		}
	}
	w.world.Send(to, f)
}

func (w *world) stepGateway(arrived []*wire.Frame) {
	if w.gateway == nil {
		return
	}
	w.gateway.Advance(cluster.Now{Mono: w.now, Wall: w.wall()})
	for _, f := range arrived {
		if w.ticks {
			f.Tick = 4
		}
		w.gateway.Receive(f)
	}
	w.gateway.Flush()
}
