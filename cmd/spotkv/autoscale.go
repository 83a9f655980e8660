package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/autoscaling"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spotkv/spotkv/internal/ops/autoscale"
	"github.com/spotkv/spotkv/internal/ops/monitor"
)

type autoscaleCommand struct {
	operatorFlags
	AWSGroups   string        `name:"aws-groups" required:"" xor:"cloud" placeholder:"PREFIX" help:"Manage the Auto Scaling groups whose names start so, and that have the tag spotkv-market."`
	Exec        string        `required:"" xor:"cloud" placeholder:"COMMAND" help:"Manage machines by running this with the words groups, grow or remove."`
	MaxMachines int           `placeholder:"N" help:"Order no more than this in all groups together (default: each group's own maximum)."`
	DryRun      bool          `help:"Print the steps of one round, and change nothing."`
	DryAfter    time.Duration `default:"8m" help:"How long a new machine may take to join before its pool counts as dry. An on-demand machine is given back once it has been spare for as long."`
	ShrinkAfter time.Duration `default:"1h" help:"How long a spot machine must have been spare."`
	Every       time.Duration `default:"5s" help:"The time between rounds."`
	sizingFlags
	watchedFlags
}

func (c *autoscaleCommand) Run(ctx context.Context) error {
	if c.MaxMachines < 0 || min(c.DryAfter, c.ShrinkAfter, c.Every) <= 0 {
		return errors.New("--max-machines cannot be negative, and --dry-after, --shrink-after and --every must be above zero")
	}
	err := c.sizing().Check()
	if err != nil {
		return err
	}
	loop := &autoscale.Loop{
		Policy: autoscale.Policy{Sizing: c.sizing(), MaxMachines: c.MaxMachines, DryAfter: c.DryAfter, ShrinkAfter: c.ShrinkAfter, Every: c.Every},
		Seeds:  c.Seed,
		DryRun: c.DryRun,
	}
	loop.Cloud, err = c.cloud(ctx)
	if err != nil {
		return err
	}
	loop.Cluster, err = c.connect()
	if err != nil {
		return err
	}
	if c.DryRun {
		return rehearse(ctx, loop)
	}
	return c.keepScaling(ctx, loop)
}

func (c *autoscaleCommand) cloud(ctx context.Context) (autoscale.Cloud, error) {
	switch {
	case c.Exec != "":
		return autoscale.Command(c.Exec), nil
	case c.AWSGroups == "":
		return nil, errors.New("--aws-groups and --exec cannot be empty")
	}
	settings, err := config.LoadDefaultConfig(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the settings for AWS: %w", err)
	}
	if settings.Region == "" {
		return nil, errors.New("name the groups' region in AWS_REGION")
	}
	return autoscale.AWS{Client: autoscaling.NewFromConfig(settings), Prefix: c.AWSGroups}, nil
}

// rehearse prints one round. It has watched for no time, so it would drain nothing yet, and knows of no dry pool.
func rehearse(ctx context.Context, loop *autoscale.Loop) error {
	loop.Tell = func(step autoscale.Step) { fmt.Println("would", step) }
	plan, err := loop.Round(ctx)
	if plan == nil {
		return err
	}
	if plan.LostSeeds > 0 {
		fmt.Printf("%d of the seeds are lost.\n", plan.LostSeeds)
	}
	if plan.Withheld > 0 {
		fmt.Printf("--max-machines leaves out %d machines.\n", plan.Withheld)
	} else if len(plan.Steps)+plan.LostSeeds == 0 && err == nil {
		fmt.Println("No machine is lacking.")
	}
	return err
}

// keepScaling plays rounds until the context ends. A failure is logged once, and keeps the process unready while it lasts.
func (c *autoscaleCommand) keepScaling(ctx context.Context, loop *autoscale.Loop) error {
	log := c.logger()
	defer serviceLog.flush(lastWordsLimit)
	metrics := monitor.NewRegistry(version())
	publish := registerPlanMetrics(metrics)
	var trouble atomic.Pointer[error]
	trouble.Store(new(errors.New("the first round has not ended")))
	ready := func() error { return *trouble.Load() }
	port, err := c.serve(monitor.Process{Role: "autoscaler", Metrics: metrics, Healthy: func() error { return nil }, Ready: ready}, monitor.Options{Log: log})
	if err != nil {
		return err
	}
	defer port.Close()

	loop.Tell = func(step autoscale.Step) { log.Info(step.String()) }
	var last autoscale.Plan
	for ctx.Err() == nil {
		plan, err := loop.Round(ctx)
		if err != nil && ctx.Err() == nil && err.Error() != fmt.Sprint(ready()) {
			log.Error("a round failed", "error", err)
		}
		trouble.Store(&err)
		if plan != nil {
			logShortages(log, last, *plan)
			publish(*plan)
			last = *plan
		}
		select {
		case <-ctx.Done():
		case <-time.After(c.Every):
		}
	}
	return nil
}

// registerPlanMetrics returns the function that sets them.
func registerPlanMetrics(metrics prometheus.Registerer) func(autoscale.Plan) {
	gauge := func(name, help string) prometheus.Gauge {
		return promauto.With(metrics).NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	dry := gauge("spotkv_autoscaler_dry_groups", "Groups whose orders go unfilled.")
	withheld := gauge("spotkv_autoscaler_withheld_machines", "Machines that are needed, and that --max-machines leaves out.")
	lostSeeds := gauge("spotkv_autoscaler_lost_seeds", "Seeds that are dead or leaving, and that no group replaces by its minimum.")
	return func(plan autoscale.Plan) {
		dry.Set(float64(len(plan.Dry)))
		withheld.Set(float64(plan.Withheld))
		lostSeeds.Set(float64(plan.LostSeeds))
	}
}

func logShortages(log *slog.Logger, last, plan autoscale.Plan) {
	if plan.LostSeeds > last.LostSeeds {
		log.Warn("seeds are lost, and any on-demand groups stand in for them", "seeds", plan.LostSeeds)
	}
	if !slices.Equal(last.Dry, plan.Dry) {
		log.Info("the dry groups have changed", "dry", plan.Dry)
	}
	if len(plan.Late) > 0 && !slices.Equal(last.Late, plan.Late) {
		log.Warn("these machines are no node of the cluster: they get replacements, and are left for you to mend or end", "machines", plan.Late)
	}
	if plan.Withheld > last.Withheld {
		log.Warn("--max-machines leaves out machines that are needed", "machines", plan.Withheld)
	}
}
