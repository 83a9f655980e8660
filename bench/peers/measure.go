package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

const (
	p99Limit  = 50 // ms
	lightRate = 5000
	// A search doubles the requests in flight from fewest to most.
	fewestInFlight, mostInFlight = 128, 16384
	pipelinedConnections         = 32
	// mostConnections is the limit of a gateway, which closes any more.
	mostConnections = 10_000
)

type store struct {
	name string
	// start returns the ways to connect that are worth trying. The first is the usual one.
	start func(context.Context, *options, *servers) ([]route, error)
	// redis means that the store pipelines and has INCR. etcd's gRPC connections
	// always carry many requests at once, so it has one peak for both kinds of client.
	redis bool
}

type route struct {
	name string
	dial bench.Dialer
}

type figures struct {
	Light       bench.Result `json:"light"`
	Mixed       bench.Result `json:"mixed_peak"`
	Unpipelined bench.Result `json:"unpipelined_peak"`
	Writes      bench.Result `json:"write_peak"`
	Hot         bench.Result `json:"hot_key,omitzero"`
}

// session measures one running store. After the first error it does nothing more.
type session struct {
	ctx            context.Context
	bench          *bench.Bench
	routes         []route
	route          route
	sample, verify time.Duration
	err            error
}

func (o *options) measure(ctx context.Context, s store) (_ *figures, err error) {
	dir, err := os.MkdirTemp(o.Dir, "compare-"+s.name+"-")
	if err != nil {
		return nil, err
	}
	running := &servers{cores: o.ServerCores, dir: dir}
	defer func() {
		running.stop()
		if err != nil {
			err = fmt.Errorf("%w\n%s", err, running.logTail())
		}
		err = errors.Join(err, os.RemoveAll(dir))
	}()
	fmt.Println(s.name)
	routes, err := s.start(ctx, o, running)
	if err != nil {
		return nil, err
	}
	m := &session{ctx: ctx, routes: routes, route: routes[0], sample: 3 * time.Second, verify: 10 * time.Second}
	if o.Quick {
		m.sample, m.verify = time.Second, 3*time.Second
	}
	m.bench, err = bench.New(func(ctx context.Context, n int) (bench.Conn, error) { return m.route.dial(ctx, n) }, bench.Standard)
	if err != nil {
		return nil, err
	}
	m.bench.Meter = descendantsCPU
	if m.err = m.bench.Preload(ctx, 512, 4); m.err != nil {
		return nil, m.err
	}

	var f figures
	// The long warm-up lets the work left by the preload finish.
	light := bench.Load{Connections: 128, Pipeline: 1, ReadShare: 0.7, Rate: lightRate, Warmup: m.verify, Duration: 2 * m.verify}
	f.Light = m.run(light)
	f.Mixed = m.peak(0.7, s.redis)
	f.Unpipelined = f.Mixed
	if s.redis {
		f.Unpipelined = m.peak(0.7, false)
		light.HotConnections, light.Warmup, light.Duration = 128, m.sample, m.verify
		f.Hot = m.run(light)
	}
	f.Writes = m.peak(0, s.redis)
	return &f, m.err
}

func (m *session) run(load bench.Load) bench.Result {
	if m.err != nil {
		return bench.Result{}
	}
	result, err := m.bench.Run(m.ctx, load)
	if err == nil {
		fmt.Printf("  %-11s %v\n", m.route.name, result)
	}
	if m.err = err; result.Wrong > 0 {
		m.err = fmt.Errorf("wrong answer: %s", result.Problem)
	}
	return result
}

func acceptable(r bench.Result) bool { return r.PerSecond > 0 && r.Errors == 0 && r.All.P99 < p99Limit }

// peak finds the concurrency, and then the route, with the most throughput
// within the p99 limit. The best of many short samples is partly luck, so the
// figure is that of a longer run afterwards. It is zero if no run was acceptable.
func (m *session) peak(readShare float64, pipelined bool) bench.Result {
	try := func(inFlight int, length time.Duration) bench.Result {
		load := bench.Load{Connections: inFlight, Pipeline: 1, ReadShare: readShare, Warmup: m.sample / 2, Duration: length}
		if pipelined {
			load.Connections, load.Pipeline = pipelinedConnections, inFlight/pipelinedConnections
		}
		return m.run(load)
	}
	var (
		best     float64
		inFlight = fewestInFlight
		winner   = m.routes[0]
	)
	defer func() { m.route = m.routes[0] }()
	improves := func(n int) bool {
		if !pipelined && n > mostConnections {
			return false
		}
		r := try(n, m.sample)
		if !acceptable(r) || r.PerSecond <= best {
			return false
		}
		best, inFlight, winner = r.PerSecond, n, m.route
		return true
	}
	for n, misses := fewestInFlight, 0; n <= mostInFlight && misses < 2; n *= 2 {
		if misses++; improves(n) {
			misses = 0
		}
	}
	improves(inFlight * 3 / 2)
	for _, m.route = range m.routes[1:] {
		improves(inFlight)
	}
	for m.route = winner; inFlight >= pipelinedConnections; inFlight = inFlight * 2 / 3 {
		if r := try(inFlight, m.verify); acceptable(r) {
			return r
		}
	}
	return bench.Result{}
}
