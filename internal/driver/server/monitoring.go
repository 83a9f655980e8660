package server

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/node"
	"github.com/spotkv/spotkv/internal/core/scheduler"
	"github.com/spotkv/spotkv/internal/driver/store"
)

const (
	// readingInterval is a multiple of the node's own 400 ms, so that it needs no wake-up.
	readingInterval = 800 * time.Millisecond
	// stuckAfter is how old the last reading may be. It exceeds restartPause.
	stuckAfter = 15 * time.Second
)

// reading is what the node's thread last published of itself, so that looking
// at a node never waits for that thread or adds to its work.
type reading struct {
	node.Stats
	counts
	store  store.Stats
	closes map[string]uint64
	waited [scheduler.Resources]time.Duration
	spare  float64
	taken  time.Time
	dials  func() uint64
}

// counts belong to the node's thread.
type counts struct {
	requests, framesIn, framesOut uint64
	busy                          time.Duration
}

func (l *life) publish(now time.Time) {
	stats := l.node.Stats()
	if stats.Trouble != nil {
		stats.Trouble, stats.Unready = l.network.Explain(stats.Trouble), l.network.Explain(stats.Unready)
	}
	l.server.trouble.Note(l.server.config.Log, now, stats.Trouble)
	l.server.reading.Store(&reading{stats, l.server.counts, l.store.Stats(), l.network.Closes(), l.snapshots.Waited(), l.snapshots.Spare(), now, l.network.Dials})
}

// Cluster returns the id of the node's cluster, or zero while it has none.
func (s *Server) Cluster() cluster.ID {
	if r := s.reading.Load(); r != nil {
		return r.Cluster
	}
	return 0
}

// Closes returns how many cluster connections have ended, by cause.
func (s *Server) Closes() map[string]uint64 {
	if r := s.reading.Load(); r != nil {
		return r.closes
	}
	return nil
}

// Traffic is a monitor.Traffic.
func (s *Server) Traffic() (counters *wire.Counters, dials uint64) {
	if r := s.reading.Load(); r != nil {
		return r.Sent, r.dials()
	}
	return nil, 0
}

// Healthy fails if the node's thread is stuck.
func (s *Server) Healthy() error {
	if r := s.reading.Load(); r != nil && time.Since(r.taken) > stuckAfter {
		return errors.New("the node's thread is stuck")
	}
	return nil
}

// Ready fails while the node is node.Stats.Unready, or stuck.
func (s *Server) Ready() error {
	switch r := s.reading.Load(); {
	case r == nil:
		return errors.New("the node is opening its data")
	case r.Unready != nil:
		return r.Unready
	}
	return s.Healthy()
}

// Describe promises nothing, since there are no metrics before the first reading.
func (s *Server) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s *Server) Collect(out chan<- prometheus.Metric) {
	r := s.reading.Load()
	if r == nil {
		return
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	flag := map[bool]float64{true: 1}
	for _, m := range []struct {
		kind       prometheus.ValueType
		name, help string
		value      float64
	}{
		{gauge, "ready", "1 if /readyz succeeds.", flag[s.Ready() == nil]},
		{gauge, "doomed", "1 if the machine has a reclamation notice.", flag[r.Self.Doomed()]},
		{gauge, "full", "1 if the node's shards refuse writes that would grow them, for want of space on it.", flag[r.Self.Full]},
		{gauge, "ailing", "1 if the disk is hung or takes no writes, or the node is out of inodes or file descriptors.", flag[r.Self.Ailing]},
		{gauge, "dir_in_memory", "1 if the data directory is in memory, where nothing outlives a reboot.", flag[s.volatile]},
		{gauge, "resource_low", "1 if the node is running out of inodes or file descriptors.", flag[r.store.ResourceLow]},
		{gauge, "slow", "1 if the machine keeps others waiting much longer than its neighbours do.", flag[r.Self.Slow]},
		{gauge, "round_trip_lag_seconds", "The long round trips by which the machine is compared with its neighbours.", r.Lag.Network.Seconds()},
		{gauge, "disk_lag_seconds", "The long waits for its disk by which it is compared.", r.Lag.Disk.Seconds()},
		{gauge, "planning", "1 if the node is its cell's planner.", flag[r.Planning]},
		{gauge, "format", "The newest format that every machine of the cluster reads, and so may be written.", float64(r.Format)},
		{gauge, "replicas", "Replicas that the node holds.", float64(r.Replicas)},
		{gauge, "standbys", "Those of its replicas that are standbys.", float64(r.Standbys)},
		{gauge, "leaders", "Shards that the node leads.", float64(r.Leaders)},
		{gauge, "copies_waiting", "Copies that the node is to receive and has not started.", float64(r.SnapshotsWaiting)},
		{gauge, "copies_arriving", "Copies that the node is receiving.", float64(r.SnapshotsArriving)},
		{gauge, "spare_bytes_per_second", "The rate at which requests let the node send snapshots that have no deadline.", r.spare},
		{gauge, "silent_peers", "Machines of the cell that do not answer.", float64(r.SilentPeers)},
		{gauge, "replica_bytes", "Bytes of replicas that the node holds.", float64(r.UsedBytes)},
		{gauge, "disk_free_bytes", "Free bytes on the data directory's disk.", float64(r.FreeBytes)},
		{gauge, "log_wait_seconds", "How long the write to the log that is under way has taken.", r.DiskWait.Seconds()},
		{gauge, "garbage_bytes", "Bytes of rows on disk that were overwritten or deleted, and await compaction.", float64(r.store.GarbageBytes)},
		{counter, "compacted_bytes_total", "Bytes that compaction has written.", float64(r.store.CompactedBytes)},
		{counter, "scrubbed_bytes_total", "Bytes of tables that the scrub has checked.", float64(r.store.ScrubbedBytes)},
		{counter, "scrub_passes_total", "Times that the scrub has been through all tables.", float64(r.store.ScrubPasses)},
		{counter, "damaged_replicas_total", "Replicas that were found with rows that cannot be read.", float64(r.store.DamagedReplicas)},
		{counter, "log_writes_total", "Synced writes to the log.", float64(r.store.LogWrites)},
		{counter, "log_write_seconds_total", "Time that those writes took.", r.store.LogWriteTime.Seconds()},
		{counter, "log_blocking_writes_total", "Writes to the log that the kernel would not do in the background. They cost more CPU.", float64(r.store.BlockingLogWrites)},
		{counter, "requests_total", "Requests received from gateways, retries included.", float64(r.requests)},
		{counter, "frames_received_total", "Frames received. Each carries a batch of messages.", float64(r.framesIn)},
		{counter, "frames_sent_total", "Frames sent.", float64(r.framesOut)},
		{counter, "busy_seconds_total", "Time that the node's one thread spent working. A rate of 1 is saturation.", r.busy.Seconds()},
	} {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("spotkv_node_"+m.name, m.help, nil, nil), m.kind, m.value)
	}
	received := prometheus.NewDesc("spotkv_node_snapshot_received_bytes_total", "Bytes of snapshots that the node has installed, by the zone of their source.", []string{"from"}, nil)
	out <- prometheus.MustNewConstMetric(received, counter, float64(r.Received.Bytes-r.Received.FromOtherZones), "own_zone")
	out <- prometheus.MustNewConstMetric(received, counter, float64(r.Received.FromOtherZones), "other_zone")
	waits := prometheus.NewDesc("spotkv_node_snapshot_wait_seconds_total", "Time that the node's most urgent snapshot waited, by the resource that limited it.", []string{"resource"}, nil)
	for resource, waited := range r.waited {
		out <- prometheus.MustNewConstMetric(waits, counter, waited.Seconds(), scheduler.Resource(resource).String())
	}
}
