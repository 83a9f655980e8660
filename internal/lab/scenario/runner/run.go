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

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/scenario"
	"github.com/spotkv/spotkv/internal/lab/traffic"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

const (
	// startWithin bounds each wait for a healthy cluster before the traffic.
	startWithin = 2 * time.Minute
	// headStart is how long the idle fleet is watched before the traffic.
	headStart = 2 * time.Second
	tellEvery = 5 * time.Second
)

// Options say where and how to run.
type Options struct {
	Dir, Binary string
	// Servers, if set, is another build for the nodes and gateways to run.
	Servers      string
	Seed         uint64
	NoNamespaces bool
	// Timesheets records what each process spends its time on.
	Timesheets bool
	// With several Boxes the traffic begins at Start, and the machines stay up for
	// Linger after it. The scenario must have been loaded for that many boxes.
	Boxes  provider.Boxes
	Start  time.Time
	Linger time.Duration
	// Save gets a box's part before it lingers, so that the boxes may be stopped
	// as soon as all have theirs.
	Save func(*report.Part) error
	// Say gets the story of the run, a line at a time.
	Say func(string)
}

type run struct {
	*scenario.Scenario
	opts      Options
	plan      *scenario.Plan
	sim       *provider.Sim
	generator *traffic.Generator // nil on a box with no gateway
	local     map[string]bool    // this box's machines
	idle      float64            // the share of the traffic's time for which its processors were

	mu     sync.Mutex
	report *report.Report
	// status is the cluster's last answer, and calm its last before any event.
	status, calm *admin.Status
	// machines are this box's, at the last sample.
	machines []provider.Machine
	planners map[string]string // stand-ins to machine ids
	received map[cluster.BootID]wire.Received
	failures []error
}

// Run plays this box's share of a scenario, and leaves the disks. An error means
// that it could not be played to the end; report.Merge says whether the limits held.
func Run(ctx context.Context, s *scenario.Scenario, opts Options) (*report.Part, error) {
	plan, err := s.Plan(opts.Seed)
	if err != nil {
		return nil, err
	}
	r := &run{Scenario: s, opts: opts, plan: plan, planners: map[string]string{}, received: map[cluster.BootID]wire.Received{}}
	r.report = &report.Report{Version: report.Version, Scenario: s.Name, Description: s.Description, Seed: opts.Seed, Setup: s.Facts(plan)}
	r.report.Cores, r.report.Notice = s.Fleet.Cores*opts.Boxes.Count(), plan.Notice()
	r.say("Starting %d spot nodes in %d pools, %d on-demand nodes and %d shards (seed %d)",
		s.Fleet.Nodes(), len(s.Fleet.Pools), s.Fleet.OnDemand, s.Shards(), opts.Seed)
	machines := r.deal()
	preparing, cancel := r.preparing(ctx)
	defer cancel()
	r.sim, err = provider.Launch(preparing, provider.Options{
		Dir: opts.Dir, Binary: opts.Binary, Servers: opts.Servers, Machines: machines, Boxes: r.opts.Boxes, Shards: uint32(s.Shards()), Cells: uint16(s.Fleet.Cells),
		MemoryMB: s.Fleet.MemoryMB, CPUs: s.Fleet.CPUs, Cloud: s.Fleet.Cloud, ZoneMbit: s.Links.ZoneMbit,
		NoStandbys: s.Fleet.NoStandbys, Cores: s.Fleet.Cores, GatewayCores: s.Fleet.GatewayCores, DiskReadDelay: s.Fleet.DiskReadDelay, SlowDisks: plan.SlowDisks(), ZoneDelay: s.Links.ZoneDelay,
		Scratch: true, ShapeLater: true, Supervise: true, NoNamespaces: opts.NoNamespaces,
	}, func(text string) { r.say("%s", text) })
	var part *report.Part
	if err == nil {
		if err = r.fill(preparing); err == nil {
			part, err = r.play(ctx)
		}
		err = errors.Join(err, r.sim.Stop())
	}
	if err != nil && r.report.Start.IsZero() && errors.Is(preparing.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("this box was not ready by --start: %w", err)
	}
	return part, err
}

func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if start := r.report.Start; !start.IsZero() {
		format, args = "%5.1fs  "+format, slices.Insert(args, 0, any(time.Since(start).Seconds()))
	}
	r.opts.Say(fmt.Sprintf(format, args...))
}

func (r *run) play(ctx context.Context) (*report.Part, error) {
	if err := r.serve(ctx); err != nil {
		return nil, err
	}
	if err := r.sim.Shape(false); err != nil {
		return nil, err
	}
	var counted sync.WaitGroup
	counted.Go(r.countLostVoters)
	err := r.readBack(ctx)
	if counted.Wait(); err != nil {
		return nil, fmt.Errorf("read back: %w", err)
	}
	part, err := r.part()
	if err == nil && r.opts.Boxes.Several() {
		err = r.linger(ctx, part)
	}
	return part, err
}

func (r *run) readBack(ctx context.Context) error {
	if r.generator == nil {
		r.report.Traffic = &traffic.Result{}
		return nil
	}
	r.say("Reading everything back")
	if r.opts.Boxes.Several() {
		r.sleepUntil(ctx, r.trafficEnds()+lull)
	}
	return r.withProgress(func() (err error) {
		r.report.Traffic, err = r.generator.Finish(ctx)
		return err
	})
}

// fill loads the data at full speed. The boxes with gateways share it, and the traffic.
func (r *run) fill(ctx context.Context) (err error) {
	senders := r.opts.Boxes.WithGateways()
	index := slices.Index(senders, r.opts.Boxes.Index)
	if index < 0 {
		r.say("This box has no gateway, so it sends nothing")
		return nil
	}
	if !r.opts.Boxes.Several() {
		if err := r.awaitHealthy(ctx); err != nil {
			return err
		}
	}
	if err := r.awaitGateways(ctx); err != nil {
		return err
	}
	workload := r.Traffic
	workload.HotFrom = r.plan.HotFrom()
	r.generator, err = traffic.New(traffic.Config{
		Workload: workload, Gateways: r.sim.Gateways, DataBytes: r.DataBytes(), Seed: r.opts.Seed,
		Index: index, Count: len(senders), RateChanges: r.plan.RateChanges(),
		Spec: cluster.Spec{Shards: uint32(r.Shards()), Cells: uint16(r.Fleet.Cells)},
	})
	if err != nil {
		return err
	}
	r.say("Loading %.0f MB, %s copies of each value", float64(r.DataBytes())/1e6, map[bool]string{false: "five", true: "six"}[r.Standbys()])
	if err := r.withProgress(func() error { return r.generator.Preload(ctx) }); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	provider.Settle(ctx, r.opts.Dir)
	if r.opts.Boxes.Several() {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			r.report.Notes = append(r.report.Notes, "Some boxes' disks were still busy with the loaded data at the start.")
		}
		r.say("Ready %.0fs before the start", time.Until(r.opts.Start).Seconds())
		return nil
	}
	r.awaitStandbys(ctx)
	return r.awaitHealthy(ctx)
}

// awaitStandbys gives those that the loading outran some time to be built again. The report notes any that are not.
func (r *run) awaitStandbys(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	for told := time.Now(); r.Standbys() && ctx.Err() == nil; time.Sleep(sampleTime) {
		status := r.ask()
		if status != nil && (status.Shards.Standbys == status.Shards.Total || status.StandbysNote != "") {
			return
		}
		if status != nil && time.Since(told) > tellEvery {
			told = time.Now()
			r.say("  waiting: %s", status.StandbysText())
		}
	}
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

// serve limits the links, and runs the traffic, the events and the sampling,
// until the events are over and the cluster has healed or run out of time.
func (r *run) serve(ctx context.Context) error {
	start := time.Now().Add(headStart)
	if r.opts.Boxes.Several() {
		start = r.opts.Start
	}
	if r.generator != nil {
		r.say("Sending %d operations a second to %s for %s, and checking every answer", r.Traffic.Rate, r.sim.Gateways[0], r.plan.Duration)
	}
	r.mu.Lock()
	r.report.Start = start
	r.mu.Unlock()
	if !r.sleepUntil(ctx, -headStart) {
		return ctx.Err()
	}
	if err := r.sim.Shape(true); err != nil {
		return err
	}
	defer takePriority()()
	running, stop := context.WithCancel(ctx)
	defer stop()
	var wg sync.WaitGroup
	var trafficErr, weatherErr error
	wg.Go(func() {
		if r.generator == nil {
			return
		}
		sending, cancel := r.sending(running)
		defer cancel()
		if trafficErr = r.generator.Run(sending, start); trafficErr != nil {
			stop()
		}
	})
	wg.Go(func() { r.countSent(running) })
	wg.Go(func() { r.timeStolen(running) })
	wg.Go(func() { weatherErr = r.playWeather(running) })
	played := make(chan struct{})
	wg.Go(func() {
		defer close(played)
		r.perform(running)
	})
	err := r.watch(running, played)
	stop()
	wg.Wait()
	return errors.Join(ctx.Err(), err, trafficErr, weatherErr, errors.Join(r.failures...))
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
