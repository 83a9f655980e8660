package traffic

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// Generator is one source of traffic, with keys of its own.
type Generator struct {
	cfg      Config
	keys     *keyspace
	epoch    time.Time // zero on the generator's clock
	gateways []*gateway
	// clients are dealt round the gateways. Each carries one round trip at a time, because replies
	// come in order and a request held for one shard would hold up all behind it.
	clients []*client
	lastID  atomic.Uint32
	// orders has the value last seen in each order, which its next swap expects.
	orders   []atomic.Uint32
	writes   []keyWrites
	sweeping atomic.Pointer[loadgen.Sweep]
	// patience is how long Preload and Finish go on trying without any success.
	patience time.Duration
	// dialTimeout is how long a gateway has to take a connection.
	dialTimeout time.Duration

	mu      sync.Mutex
	start   time.Duration
	history history
	stalls  stalls
	result  Result
}

const maxBacklog = 1 << 18

// keyWrites tells whether a write to a key overlapped a read of it.
type keyWrites struct {
	pending atomic.Int32
	// ended is when the last one did. It is under the generator's lock.
	ended time.Duration
}

// New checks a configuration. It opens no connection.
func New(cfg Config) (*Generator, error) {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, fmt.Errorf("traffic: %w", err)
	}
	g := &Generator{cfg: cfg, epoch: time.Now(), patience: 3 * cfg.Timeout, dialTimeout: dialTimeout, stalls: stalls{}}
	g.result = Result{Workload: cfg.Workload, Errors: map[ErrorKind]int{}}
	if g.keys, err = newKeyspace(&g.cfg); err != nil {
		return nil, fmt.Errorf("traffic: %w", err)
	}
	g.orders = make([]atomic.Uint32, g.keys.active)
	g.writes = make([]keyWrites, g.keys.recorded)
	for _, addr := range cfg.Gateways {
		g.gateways = append(g.gateways, &gateway{addr: addr})
	}
	for i := range max(cfg.Connections, len(g.gateways)) {
		g.clients = append(g.clients, &client{g: g, home: i % len(g.gateways)})
	}
	return g, nil
}

func (g *Generator) now() time.Duration { return time.Since(g.epoch) }

// Run sends traffic from start, which may be in the future, until ctx ends, and
// then waits for the requests in flight. Failed requests are no error of Run's.
func (g *Generator) Run(ctx context.Context, start time.Time) error {
	// A start that came from another box has no monotonic reading.
	start = time.Now().Add(time.Until(start))
	g.mu.Lock()
	g.start = start.Sub(g.epoch)
	g.mu.Unlock()

	dealer, operations := newDealer(g), 0
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	load := loadgen.Load[trip]{Rate: dealer.allTrips / float64(g.cfg.Count), Changes: g.cfg.RateChanges, Lanes: len(g.gateways), Backlog: maxBacklog, Drop: g.drop}
	for _, c := range g.clients {
		defer c.close()
		load.Callers = append(load.Callers, func(trips []trip) error {
			g.serve(c, trips[0])
			return nil
		})
	}
	load.Draw = func(rng *rand.Rand, due time.Time) trip {
		t := dealer.draw(rng, due.Sub(g.epoch))
		for _, j := range t.jobs {
			if j.kind != check.Read {
				g.writes[j.key].pending.Add(1)
			}
		}
		operations += len(t.jobs)
		if operations >= maxOperations {
			stop()
		}
		return t
	}
	if err := load.Run(ctx, start, rand.New(rand.NewPCG(g.cfg.Seed, uint64(g.cfg.Index)))); err != nil {
		return err
	}
	if operations >= maxOperations {
		return fmt.Errorf("traffic: one generator records at most %d operations; shorten the run or add generators", maxOperations)
	}
	return nil
}

func (g *Generator) newRequest(key keyID, kind check.Kind) request {
	r := request{key: key, kind: kind}
	switch {
	case kind == check.Read:
	case kind == check.Add, g.keys.family(key) == archive:
		r.value = 1
	default:
		r.value = valueID(g.lastID.Add(1))
	}
	if kind == check.Swap {
		// Before any value is known, expect one that cannot match.
		if r.expect = valueID(g.orders[key].Load()); r.expect == absent {
			r.expect = garbled - 1
		}
	}
	return r
}

func (g *Generator) serve(c *client, t trip) {
	if g.now()-t.jobs[0].due > g.cfg.Timeout {
		g.drop(t)
		return
	}
	requests := make([]request, len(t.jobs))
	for i, j := range t.jobs {
		requests[i] = g.newRequest(j.key, j.kind)
	}
	unanswered := t.jobs
	c.exchange(requests, t.atomic, func(r request, a answer, sent, ended time.Duration) {
		j := unanswered[0]
		unanswered = unanswered[1:]
		g.mu.Lock()
		defer g.mu.Unlock()
		g.recordLocked(r, a, sent, ended)
		g.measureLocked(j, a, sent, ended)
		g.result.Lag.Add(sent - j.due)
	})
}

// drop gives up a trip that found no connection. Its jobs count as having timed out.
func (g *Generator) drop(t trip) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, j := range t.jobs {
		g.measureLocked(j, answer{failure: Dropped, detail: "every connection was busy"}, g.now(), max(g.now(), j.due+g.cfg.Timeout))
	}
}

func (g *Generator) recordLocked(r request, a answer, sent, ended time.Duration) {
	g.history.add(r, a, sent, ended)
	if a.failure == "" && g.keys.family(r.key) == order {
		holds := a.result
		if r.kind == check.Write || (r.kind == check.Swap && a.result == r.expect) {
			holds = r.value
		}
		g.orders[r.key].Store(uint32(holds))
	}
}

func (g *Generator) measureLocked(j job, a answer, sent, ended time.Duration) {
	due, sent, ended := j.due-g.start, sent-g.start, ended-g.start
	served := a.failure == "" && j.key < g.keys.active
	if served {
		g.result.Second(int(ended/time.Second)).Completed++
	}
	second := g.result.Second(int(due / time.Second))
	if second.Lag = max(second.Lag, sent-due); served {
		second.Served.Add(ended - due)
		second.InFlight.Add(ended - sent)
	}
	if a.failure == Overloaded {
		second.Refused.Add(ended - due)
		if j.kind != check.Read {
			g.writes[j.key].pending.Add(-1)
		}
		return
	}
	switch {
	case j.key >= g.keys.active:
		g.result.Probes++
	case j.key == hotKey && g.cfg.HotReads > 0:
		second.Hot.Add(ended - due)
	case j.kind == check.Read:
		second.Reads.Add(ended - due)
	default:
		second.Writes.Add(ended - due)
	}
	if writes := &g.writes[j.key]; j.kind != check.Read {
		writes.pending.Add(-1)
		writes.ended, second.WriteWait = ended, max(second.WriteWait, ended-due)
	} else if writes.pending.Load() == 0 && writes.ended <= due {
		second.ReadWait = max(second.ReadWait, ended-due)
	}
	if a.restarted {
		second.Disconnected++
		return
	}
	failure := ""
	if a.failure != "" {
		failure = cmp.Or(a.detail, string(a.failure))
		if second.Errors++; a.outcome() == check.Unknown {
			second.Unknown++
		}
		g.result.countErrors(a.failure, 1, a.detail)
	}
	stall, unbroken := g.stalls.observe(lane{g.keys.shardOf(g.keys.name(j.key)), j.kind == check.Read}, due, ended, failure)
	second.Stall = max(second.Stall, stall.Length)
	g.result.Stall = longer(g.result.Stall, stall)
	g.result.UnbrokenStall = longer(g.result.UnbrokenStall, unbroken)
}

// Recent returns the last n whole seconds of Run as one. Any goroutine may call it.
func (g *Generator) Recent(n int) Second {
	g.mu.Lock()
	defer g.mu.Unlock()
	end := max(int((g.now()-g.start)/time.Second), 0)
	have := len(g.result.Seconds)
	return Sum(g.result.Seconds[min(max(end-n, 0), have):min(end, have)])
}

// Progress returns how much of Preload or Finish is done, from 0 to 1. Any goroutine may call it.
func (g *Generator) Progress() float64 {
	sweep := g.sweeping.Load()
	if sweep == nil {
		return 0
	}
	return float64(sweep.Done()) / float64(sweep.Keys)
}
