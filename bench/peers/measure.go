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
	name  string
	start func(context.Context, *options, *servers) (*cluster, error)
	// pipelines is false for etcd. Its gRPC connections always carry many requests
	// at once, so it has one peak for both kinds of client.
	pipelines bool
	// counts means that the store has INCR.
	counts bool
	// rival means that the targets refer to it.
	rival bool
	// oneCopy means that it would not outlast a wave. It shows what replication costs.
	oneCopy bool
}

// cluster is a running store.
type cluster struct {
	// routes are the ways to connect that are worth trying. The first is the usual one.
	routes []route
	// reclaim takes one machine away, and returns when it has gone.
	reclaim func(ctx context.Context, notice time.Duration) error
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
	Wave        bench.Result `json:"wave,omitzero"`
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

func (o *options) measure(ctx context.Context, s store) (*figures, error) {
	var (
		f   figures
		err error
	)
	if o.wants("light", "mixed", "unpipelined", "writes") || o.wants("hot") && s.counts {
		err = o.onFresh(ctx, s, func(m *session, _ *cluster) { o.calm(m, s, &f) })
	}
	// The wave has a cluster of its own, or etcd would have to copy every revision that the peaks wrote.
	if err == nil && o.wants("wave") && !s.oneCopy {
		err = o.onFresh(ctx, s, func(m *session, c *cluster) { f.Wave = o.wave(m, c) })
	}
	return &f, err
}

// calm takes the measures that need no fault.
func (o *options) calm(m *session, s store, f *figures) {
	// The long warm-up lets the work left by the preload finish.
	light := bench.Load{Connections: 128, Pipeline: 1, ReadShare: 0.7, Rate: lightRate, Warmup: m.verify, Duration: 2 * m.verify}
	if o.wants("light") {
		f.Light = m.run(light)
	}
	if o.wants("mixed") || o.wants("unpipelined") && !s.pipelines {
		f.Mixed = m.peak(0.7, s.pipelines)
	}
	if !s.pipelines {
		f.Unpipelined = f.Mixed
	} else if o.wants("unpipelined") {
		f.Unpipelined = m.peak(0.7, false)
	}
	if s.counts && o.wants("hot") {
		light.HotConnections, light.Warmup, light.Duration = 128, m.sample, m.verify
		f.Hot = m.run(light)
	}
	if o.wants("writes") {
		f.Writes = m.peak(0, s.pipelines)
	}
}

// onFresh starts a store, loads the keys, does some work and deletes the store.
func (o *options) onFresh(ctx context.Context, s store, work func(*session, *cluster)) (err error) {
	dir, err := os.MkdirTemp(o.Dir, "compare-"+s.name+"-")
	if err != nil {
		return err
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
	c, err := s.start(ctx, o, running)
	if err != nil {
		return err
	}
	m := &session{ctx: ctx, routes: c.routes, route: c.routes[0], sample: 3 * time.Second, verify: 10 * time.Second}
	if o.Quick {
		m.sample, m.verify = time.Second, 3*time.Second
	}
	m.bench, err = bench.New(func(ctx context.Context, n int) (bench.Conn, error) { return m.route.dial(ctx, n) }, bench.Standard)
	if err != nil {
		return err
	}
	m.bench.Meter = descendantsCPU
	if m.err = m.bench.Preload(ctx, 512, 4); m.err != nil {
		return m.err
	}

	work(m, c)
	return m.err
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
	// sample keeps the best so far, and reports whether its own run was acceptable.
	sample := func(n int) bool {
		if !pipelined && n > mostConnections {
			return false
		}
		r := try(n, m.sample)
		if acceptable(r) && r.PerSecond > best {
			best, inFlight, winner = r.PerSecond, n, m.route
		}
		return acceptable(r)
	}
	// Only the limit ends the search, since throughput may rise again after a dip.
	for n, misses := fewestInFlight, 0; n <= mostInFlight && misses < 2; n *= 2 {
		misses++
		if sample(n) {
			misses = 0
		}
	}
	sample(inFlight * 3 / 2)
	for _, m.route = range m.routes[1:] {
		sample(inFlight)
	}
	for m.route = winner; inFlight >= pipelinedConnections; inFlight = inFlight * 2 / 3 {
		if r := try(inFlight, m.verify); acceptable(r) {
			return r
		}
	}
	return bench.Result{}
}
