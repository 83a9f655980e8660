package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/scenario"
	"github.com/spotkv/spotkv/internal/lab/scenario/runner"
)

type simRunCommand struct {
	Scenario     string        `arg:"" help:"The scenario file."`
	Dir          string        `required:"" placeholder:"DIR" help:"Directory for disks and logs."`
	Report       string        `placeholder:"FILE" help:"Where to write the JSON report, with a page beside it (default: DIR/report.json). With --boxes, this box's part (default: DIR/part.json.gz)."`
	Seed         *uint64       `help:"Decides the events' machines and the traffic (default: a fresh one)."`
	Duration     time.Duration `help:"Replace the scenario's duration."`
	Aftermath    time.Duration `help:"Replace how long the run goes on after its last event. The calm before the first shrinks or grows with it."`
	Rate         int           `help:"Replace the scenario's operations a second."`
	Trace        string        `placeholder:"FILE" help:"The trace that the scenario replays."`
	Servers      string        `type:"existingfile" placeholder:"FILE" help:"Another build of spotkv, for the nodes and gateways to run."`
	Plan         bool          `help:"Only print the timetable."`
	Timesheets   bool          `help:"Record what each process spends its time on, for sim time. That takes a little of it."`
	KeepDisks    bool          `help:"Keep the disks even if the run passes."`
	NoNamespaces bool          `help:"Run on plain loopback, with no link limits and no cuts."`
	boxFlags

	// noCost leaves the costs and the projected bill out of the report.
	noCost bool
}

func (c *simRunCommand) Run(ctx context.Context) error {
	s, err := scenario.Load(c.Scenario, scenario.Overrides{Duration: c.Duration, Aftermath: c.Aftermath, Trace: c.Trace, Rate: c.Rate, Boxes: len(c.Boxes)})
	if err != nil {
		return err
	}
	return c.play(ctx, s)
}

func (c *simRunCommand) play(ctx context.Context, s *scenario.Scenario) (err error) {
	// A fresh seed is small, to be easy to type and exact in any JSON reader.
	opts := runner.Options{Dir: c.Dir, Servers: c.Servers, Seed: rand.Uint64N(1e9), NoNamespaces: c.NoNamespaces, Timesheets: c.Timesheets, Say: printLine}
	if c.Seed != nil {
		opts.Seed = *c.Seed
	} else if len(c.Boxes) > 0 {
		return errors.New("--boxes needs --seed, the same on every box")
	}
	if c.Plan {
		return printPlan(s, opts.Seed)
	}
	if opts.Binary, err = os.Executable(); err != nil {
		return err
	}
	if err := c.apply(ctx, &opts); err != nil {
		return err
	}
	if c.Report == "" && len(c.Boxes) > 0 {
		c.Report = filepath.Join(c.Dir, "part.json.gz")
	} else if c.Report == "" {
		c.Report = filepath.Join(c.Dir, "report.json")
	}
	// Better to learn now than after the run that the report has nowhere to go.
	if err := os.MkdirAll(filepath.Dir(c.Report), 0o755); err != nil {
		return err
	}
	opts.Save = func(part *report.Part) error {
		fmt.Printf("This box's part goes to %s. Judge the run with `spotkv sim merge`.\n", c.Report)
		return part.Save(c.Report)
	}
	part, err := runner.Run(ctx, s, opts)
	if errors.Is(err, context.Canceled) {
		return fmt.Errorf("interrupted; logs and disks are in %s", c.Dir)
	} else if err != nil {
		return err
	}
	if len(c.Boxes) > 0 {
		return nil
	}
	whole, err := report.Merge([]*report.Part{part})
	if err != nil {
		return err
	}
	if c.noCost {
		whole.Cost = nil
	}
	if err := present(whole, c.Report); err != nil {
		return fmt.Errorf("%w; logs and disks are in %s", err, c.Dir)
	}
	if c.KeepDisks {
		return nil
	}
	return provider.Clean(c.Dir)
}

func printPlan(s *scenario.Scenario, seed uint64) error {
	plan, err := s.Plan(seed)
	if err != nil {
		return err
	}
	fmt.Printf("%s, seed %d: %d machines, %s\n", s.Name, seed, len(plan.Machines), plan.Duration)
	for _, step := range plan.Steps {
		fmt.Printf("%7.1fs  %s\n", step.At.Seconds(), plan.Sentence(step))
	}
	return nil
}
