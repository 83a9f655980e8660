package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spotkv/spotkv/internal/scenario"
	"github.com/spotkv/spotkv/internal/scenario/runner"
)

type simRunCommand struct {
	Scenario     string        `arg:"" help:"The scenario file."`
	Dir          string        `required:"" placeholder:"DIR" help:"Directory for disks and logs."`
	Report       string        `placeholder:"FILE" help:"Where to write the JSON report, with a page beside it (default: DIR/report.json)."`
	Seed         *uint64       `help:"Decides the events' machines and the traffic (default: a fresh one)."`
	Duration     time.Duration `help:"Replace the scenario's duration."`
	Trace        string        `placeholder:"FILE" help:"The trace that the scenario replays."`
	Plan         bool          `help:"Only print the timetable."`
	KeepDisks    bool          `help:"Keep the disks even if the run passes."`
	NoNamespaces bool          `help:"Run on plain loopback, with no link limits and no cuts."`
}

func (c *simRunCommand) Run(ctx context.Context) error {
	s, err := scenario.Load(c.Scenario, scenario.Overrides{Duration: c.Duration, Trace: c.Trace})
	if err != nil {
		return err
	}
	return c.play(ctx, s)
}

func (c *simRunCommand) play(ctx context.Context, s *scenario.Scenario) (err error) {
	// A fresh seed is small, to be easy to type and exact in any JSON reader.
	opts := runner.Options{Dir: c.Dir, Seed: rand.Uint64N(1e9), KeepDisks: c.KeepDisks, NoNamespaces: c.NoNamespaces, Say: printLine}
	if c.Seed != nil {
		opts.Seed = *c.Seed
	}
	if c.Plan {
		return printPlan(s, opts.Seed)
	}
	if opts.Binary, err = os.Executable(); err != nil {
		return err
	}
	if c.Report == "" {
		c.Report = filepath.Join(c.Dir, "report.json")
	}
	// Better to learn now than after the run that the report has nowhere to go.
	if err := os.MkdirAll(filepath.Dir(c.Report), 0o755); err != nil {
		return err
	}
	report, err := runner.Run(ctx, s, opts)
	if errors.Is(err, context.Canceled) {
		return fmt.Errorf("interrupted; logs and disks are in %s", c.Dir)
	} else if err != nil {
		return err
	}
	page, err := report.Save(c.Report)
	fmt.Printf("\n%s\n", report.Text())
	if err != nil {
		return err
	}
	fmt.Printf("Report: %s and %s\n", c.Report, page)
	if !report.Passed {
		return fmt.Errorf("a limit did not hold (--seed %d); logs and disks are in %s", opts.Seed, c.Dir)
	}
	return nil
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
