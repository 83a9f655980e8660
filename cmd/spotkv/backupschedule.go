package main

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/monitor"
)

// scheduleFlags make the backup command a service.
type scheduleFlags struct {
	Every time.Duration `placeholder:"6h" help:"Keep running, and add a backup to the series in that place whenever its newest is this old."`
	Keep  int           `placeholder:"N" help:"With --every: after each backup, prune all but this many."`
	watchedFlags
}

func (c *backupCommand) checkSchedule() error {
	if c.CutOver && (c.Unfollow || c.Every != 0 || c.Keep != 0) {
		return errors.New("--cut-over goes without --unfollow, --every and --keep")
	}
	if c.CutOver {
		c.Follow, c.Every = true, onlyAfterGaps
	}
	if c.Follow && c.Every == 0 {
		c.Every = baseInterval
	}
	switch {
	case c.Unfollow && (c.To != "" || c.Every != 0):
		return errors.New("--unfollow goes without --to, --every and --follow")
	case !c.Unfollow && c.To == "":
		return errors.New("--to is required")
	case c.Every < 0 || (c.Every > 0 && c.Every < time.Second) || c.Keep < 0:
		return errors.New("--every must be at least 1s, and --keep at least 1")
	case c.Every == 0 && (c.Keep != 0 || c.HTTP != "" || c.HTTPFD != 0):
		return errors.New("--keep and --http need --every or --follow")
	case c.Every > 0 && (c.Resume || c.AcceptDataLoss):
		return errors.New("--resume and --accept-data-loss are for one backup, and do not go with --every or --follow")
	}
	return nil
}

// runOnSchedule takes backups until the context ends. A failure is logged and tried again, and the metrics tell if it lasts.
func (c *backupCommand) runOnSchedule(ctx context.Context, storage backup.Storage) error {
	log := c.logger()
	defer serviceLog.flush(lastWordsLimit)
	metrics := monitor.NewRegistry(version())
	gauge := func(name, help string) prometheus.Gauge {
		g := prometheus.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
		metrics.MustRegister(g)
		return g
	}
	covered := gauge("spotkv_backup_covered_timestamp_seconds", "Every write that was acknowledged before this time is in a whole backup. 0 if none is known.")
	gauge("spotkv_backup_interval_seconds", "How old that time may get before the next backup begins.").Set(c.Every.Seconds())
	always := func() error { return nil }
	port, err := c.serve(monitor.Process{Role: "backup", Metrics: metrics, Healthy: always, Ready: always}, monitor.Options{Log: log})
	if err != nil {
		return err
	}
	defer port.Close()

	c.Incremental = true
	schedule := backup.Schedule{
		Every: c.Every,
		Covered: func(ctx context.Context) (time.Time, error) {
			until, err := backup.CoveredUntil(ctx, storage, backup.Options{Patience: c.Patience})
			if err == nil {
				covered.Set(max(float64(until.UnixMilli())/1000, 0))
			}
			return until, err
		},
		Take: func(ctx context.Context) error {
			err := c.backUp(ctx, storage)
			if err != nil || c.Keep == 0 {
				return err
			}
			prune := pruneCommand{In: c.To, Keep: c.Keep, Patience: c.Patience, s3Flags: c.s3Flags}
			return prune.Run(ctx)
		},
		Failed: func(err error, pause time.Duration) {
			log.Error("a scheduled backup or its pruning failed", "error", err, "next_try_in", pause)
		},
	}
	if c.Follow {
		return c.follow(ctx, storage, log, metrics, schedule)
	}
	schedule.Run(ctx)
	return nil
}
