// Package runner plays a scenario on a simulated provider, under traffic, and
// reports what happened.
package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/admin"
	"github.com/spotkv/spotkv/internal/cluster"
	"github.com/spotkv/spotkv/internal/provider"
	"github.com/spotkv/spotkv/internal/report"
	"github.com/spotkv/spotkv/internal/scenario"
	"github.com/spotkv/spotkv/internal/traffic"
)

const (
	// startWithin bounds each wait for a healthy cluster before the traffic.
	startWithin = 2 * time.Minute
	// headStart lets the traffic open its connections.
	headStart = time.Second
	tellEvery = 5 * time.Second
)

// Options say where and how to run.
type Options struct {
	Dir, Binary  string
	Seed         uint64
	NoNamespaces bool
	// KeepDisks keeps the disks of a run that passed. A failed run's are always kept.
	KeepDisks bool
	// Say gets the story of the run, a line at a time.
	Say func(string)
}

type run struct {
	*scenario.Scenario
	opts      Options
	plan      *scenario.Plan
	sim       *provider.Sim
	generator *traffic.Generator

	mu     sync.Mutex
	report *report.Report
	// status is the cluster's last answer, and calm its last before any event.
	status, calm *admin.Status
	planners     map[string]string // stand-ins to machine ids
	failures     []error
}

// Run plays a scenario. An error means that it could not be played to the end;
// whether the limits held is in the report.
func Run(ctx context.Context, s *scenario.Scenario, opts Options) (*report.Report, error) {
	plan, err := s.Plan(opts.Seed)
	if err != nil {
		return nil, err
	}
	r := &run{Scenario: s, opts: opts, plan: plan, planners: map[string]string{}}
	r.report = &report.Report{Version: report.Version, Scenario: s.Name, Description: s.Description, Seed: opts.Seed, Setup: s.Facts(plan)}
	r.say("Starting %d spot nodes in %d pools, %d on-demand nodes and %d shards (seed %d)",
		s.Fleet.Nodes(), len(s.Fleet.Pools), provider.OnDemandMachines, s.Shards(), opts.Seed)
	r.sim, err = provider.Launch(ctx, provider.Options{
		Dir: opts.Dir, Binary: opts.Binary, Machines: plan.Machines, Shards: uint32(s.Shards()), Cells: uint16(s.Fleet.Cells),
		MemoryMB: s.Fleet.MemoryMB, CPUs: s.Fleet.CPUs, Cloud: s.Fleet.Cloud, ZoneMbit: s.Links.ZoneMbit,
		Scratch: true, ShapeLater: true, Supervise: true, NoNamespaces: opts.NoNamespaces,
	}, func(text string) { r.say("%s", text) })
	if err != nil {
		return nil, err
	}
	if err := errors.Join(r.play(ctx), r.sim.Stop()); err != nil {
		return nil, err
	}
	if r.report.Passed && !opts.KeepDisks {
		err = provider.Clean(opts.Dir)
	}
	return r.report, err
}

func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if start := r.report.Start; !start.IsZero() {
		format, args = "%5.1fs  "+format, slices.Insert(args, 0, any(time.Since(start).Seconds()))
	}
	r.opts.Say(fmt.Sprintf(format, args...))
}

func (r *run) play(ctx context.Context) (err error) {
	if err := r.fill(ctx); err != nil {
		return err
	}
	r.say("Sending %d operations a second to %s for %s, and checking every answer", r.Traffic.Rate, r.sim.Gateways[0], r.plan.Duration)
	if err := r.serve(ctx); err != nil {
		return err
	}
	if err := r.sim.Shape(false); err != nil {
		return err
	}
	r.say("Reading everything back")
	if err := r.withProgress(func() (err error) {
		r.report.Traffic, err = r.generator.Finish(ctx)
		return err
	}); err != nil {
		return fmt.Errorf("read back: %w", err)
	}
	return r.judge()
}

// fill loads the data at full speed, and then limits the links.
func (r *run) fill(ctx context.Context) (err error) {
	if err := r.awaitHealthy(ctx); err != nil {
		return err
	}
	r.generator, err = traffic.New(traffic.Config{
		Workload: r.Traffic, Gateways: r.sim.Gateways, DataBytes: r.DataBytes(), Seed: r.opts.Seed,
		Spec: cluster.Spec{Shards: uint32(r.Shards()), Cells: uint16(r.Fleet.Cells)},
	})
	if err != nil {
		return err
	}
	r.say("Loading %.0f MB, five copies of each value", float64(r.DataBytes())/1e6)
	if err := r.withProgress(func() error { return r.generator.Preload(ctx) }); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	provider.Settle(ctx, r.opts.Dir)
	if err := r.awaitHealthy(ctx); err != nil {
		return err
	}
	return r.sim.Shape(true)
}

func (r *run) awaitHealthy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	if err := r.sim.AwaitHealthy(ctx, func(text string) { r.say("  %s", text) }); err != nil {
		return fmt.Errorf("wait for a healthy cluster: %w", err)
	}
	return nil
}

func (r *run) withProgress(work func() error) error {
	done := make(chan error)
	go func() { done <- work() }()
	for tick := time.Tick(tellEvery); ; {
		select {
		case err := <-done:
			return err
		case <-tick:
			r.say("  %.0f%%", 100*r.generator.Progress())
		}
	}
}

// serve runs the traffic, the events and the sampling, until the events are
// over and the cluster has healed or run out of time.
func (r *run) serve(ctx context.Context) error {
	start := time.Now().Add(headStart)
	r.mu.Lock()
	r.report.Start = start
	r.mu.Unlock()
	running, stop := context.WithCancel(ctx)
	defer stop()
	var wg sync.WaitGroup
	var trafficErr error
	wg.Go(func() {
		defer stop()
		trafficErr = r.generator.Run(running, start)
	})
	played := make(chan struct{})
	wg.Go(func() {
		defer close(played)
		r.perform(running)
	})
	err := r.watch(running, played)
	stop()
	wg.Wait()
	return errors.Join(ctx.Err(), err, trafficErr, errors.Join(r.failures...))
}

// sleepUntil reports whether a time of the run was reached before ctx ended.
func (r *run) sleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(r.report.Start.Add(at))):
		return true
	}
}
