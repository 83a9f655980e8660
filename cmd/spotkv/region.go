package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/follow"
	"github.com/spotkv/spotkv/internal/ops/monitor"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// regionParallel is high, since a segment may have a change or two for each of very many shards.
const regionParallel = 1024

// regionFlags are those of an import from another cluster's feed.
type regionFlags struct {
	AcceptDataLoss bool `help:"With --follow PLACE --cut-over: end the feed from this side, and do without the writes that it lacks. With --abandon: open the source of a cut-over, though the other store may have taken over."`
	s3WriteFlags
	watchedFlags
}

// followsPlace reports whether --follow names the place of a feed, and no server.
func (c *importCommand) followsPlace() bool {
	if len(c.Follow) != 1 {
		return false
	}
	name := strings.ToLower(c.Follow[0])
	if scheme, _, isURL := strings.Cut(name, "://"); isURL {
		return scheme == "s3"
	}
	return !strings.Contains(name, ":") || strings.HasPrefix(name, "/") || strings.HasPrefix(name, ".")
}

func (c *importCommand) checkRegion() error {
	forServer := c.Events || c.CountedAsReplica || c.Compare || c.WritesStopped || len(c.Retired) > 0 || c.SourcePasswordFile+c.SourceCA+c.SourceCert != ""
	forPlace := c.AcceptDataLoss || c.s3WriteFlags != s3WriteFlags{} || c.HTTP != "" || c.HTTPFD != 0
	switch place := c.followsPlace(); {
	case place && forServer:
		return errors.New("--events, --counted-as-replica, --compare, --writes-stopped, --retired and the --source flags need --follow redis://HOST:PORT")
	case !place && forPlace && !c.Abandon:
		return errors.New("--accept-data-loss, --http and the S3 options need --follow with the place of a feed")
	case c.AcceptDataLoss && !c.CutOver && !c.Abandon:
		return errors.New("--accept-data-loss goes with --cut-over or --abandon")
	case place && c.CutOver && c.Afresh:
		return errors.New("--afresh does not go with --cut-over")
	}
	return nil
}

func (c *importCommand) runRegion(ctx context.Context, to *follow.Target) error {
	place, err := backup.OpenStorage(ctx, c.Follow[0], c.writeOptions())
	if err != nil {
		return err
	}
	to.Parallel = given(c.Parallel, regionParallel)
	region := &follow.Region{From: place, To: to, Afresh: c.Afresh}
	if c.CutOver {
		return c.cutOverRegion(ctx, region)
	}
	port, err := c.serveRegion(region)
	if err != nil {
		return err
	}
	defer port.Close()
	err = showingRegion(region, func() error { return region.Run(ctx) })
	switch _, refused := errors.AsType[resp.Error](err); {
	case ctx.Err() != nil:
		return nil //nolint:nilerr // that is how a service ends
	case err == nil:
		fmt.Println("The follow has been cut over or abandoned.")
	case errors.Is(err, ingest.ErrKeepsChanges):
		return fmt.Errorf("%w\nRun `spotkv backup --cut-over` on it with its own place, which saves them. Or drop them with `spotkv backup --unfollow`", err)
	case errors.Is(err, ingest.ErrHoldsKeys):
		return fmt.Errorf("%w\nNothing was changed. If this was the source before a cut-over, run `spotkv backup --cut-over` on it first, with its own place", err)
	case refused:
		return fmt.Errorf("%w\nThe cluster stays shut. To load the newest base again, pass --afresh", err)
	}
	return err
}

func (c *importCommand) serveRegion(region *follow.Region) (io.Closer, error) {
	metrics := monitor.NewRegistry(version())
	registerRegionMetrics(metrics, region)
	always := func() error { return nil }
	return c.serve(monitor.Process{Role: "import", Metrics: metrics, Healthy: always, Ready: always}, monitor.Options{Log: c.logger()})
}

func registerRegionMetrics(metrics prometheus.Registerer, region *follow.Region) {
	one := map[bool]float64{true: 1}
	gauge := func(name, help string, value func(follow.RegionStatus) float64) {
		metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return value(region.Status()) }))
	}
	gauge("spotkv_follow_through_timestamp_seconds", "This cluster has every write that its source acknowledged before this time. 0 while a base loads.",
		func(s follow.RegionStatus) float64 { return float64(s.Through) / 1000 })
	gauge("spotkv_follow_active", "1 if this process applies the feed, and 0 if it stands by.",
		func(s follow.RegionStatus) float64 { return one[s.Active] })
	changes := prometheus.CounterOpts{Name: "spotkv_follow_changes_total", Help: "Changes that this process has applied."}
	metrics.MustRegister(prometheus.NewCounterFunc(changes, func() float64 { return float64(region.Status().Changes) }))
}

// showingRegion does some work, and prints the status at intervals.
func showingRegion(region *follow.Region, work func() error) error {
	return showingStatus(func() string { return describeRegion(region.Status()) }, work)
}

// showingStatus does some work, and at intervals prints its status, unless that is empty.
func showingStatus(status func() string, work func() error) error {
	ended := make(chan error)
	go func() { ended <- work() }()
	for started, ticks := time.Now(), time.Tick(progressInterval); ; {
		select {
		case err := <-ended:
			return err
		case <-ticks:
		}
		if text := status(); text != "" {
			fmt.Printf("%6v  %s\n", time.Since(started).Round(time.Second), text)
		}
	}
}

func describeRegion(s follow.RegionStatus) string {
	switch {
	case !s.Active:
		return ""
	case s.Loading != nil:
		return describeProgress(s.Loading)
	case s.Through == 0:
		return "waiting for a base"
	case s.Ended:
		return "the feed has ended, and the cluster waits for --cut-over"
	case s.AtGap:
		return fmt.Sprintf("at a gap, with every write up to %s", feed.Date(s.Through))
	}
	return fmt.Sprintf("following: lag %.1f s", s.Lag.Seconds())
}

func lagOf(through cluster.Millis) time.Duration {
	return max(time.Since(time.UnixMilli(int64(through))), 0)
}

func (c *importCommand) cutOverRegion(ctx context.Context, region *follow.Region) error {
	var loss *follow.Loss
	err := showingRegion(region, func() (err error) {
		loss, err = region.CutOver(ctx, c.AcceptDataLoss)
		return err
	})
	switch {
	case errors.Is(err, follow.ErrWouldLose):
		return fmt.Errorf("%w\nThe cluster stays shut. If the source is there, run `spotkv backup --cut-over` on it first. Otherwise pass --accept-data-loss", err)
	case errors.Is(err, feed.ErrCalledOff):
		return fmt.Errorf("%w\nThe cluster stays shut. Follow the source's new feed, with --afresh. If the source is lost, pass --accept-data-loss", err)
	case errors.Is(err, feed.ErrContested):
		return fmt.Errorf("%w\nThe cluster stays shut. If the source still refuses writes, pass --accept-data-loss", err)
	case errors.Is(err, follow.ErrNotFollowing):
		return fmt.Errorf("%w\nRun this without --cut-over first", err)
	case err != nil && ctx.Err() != nil:
		return errors.New("interrupted: run the same command again")
	case err != nil:
		return err
	case loss == nil:
		fmt.Println("The cluster has every write that the source has acknowledged.")
	default:
		printLoss(loss, region.From.String())
	}
	fmt.Println("The cluster takes writes. Point the application at its gateways, and start `spotkv backup --follow` on it, with a new place.")
	return nil
}

func printLoss(loss *follow.Loss, place string) {
	fmt.Printf("The cluster has every write that the source acknowledged before %s. Later ones may be lost.\n", feed.Date(loss.Since))
	for _, gap := range loss.Gaps {
		fmt.Printf("The feed has a gap: %v.\n", gap)
	}
	list := fmt.Sprintf("spotkv changes --from %s/%s --since start", strings.TrimSuffix(place, "/"), feed.RemainderFolder)
	if len(loss.Gaps) > 0 {
		list += " --skip-gaps"
		fmt.Printf("Of the later requests in the feed, the cluster has %d, and lacks %d that a gap has touched. To list those: %s\n", loss.Passed, loss.Held, list)
	}
	fmt.Printf("The source takes writes until its shipper reaches the place again. That then saves the rest: %s\n", list)
}
