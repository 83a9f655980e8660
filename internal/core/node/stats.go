package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// Stats is a node's state in figures, for monitoring.
type Stats struct {
	Self cluster.Machine
	// Cluster is zero until there is one.
	Cluster cluster.ID
	// Trouble says why the node is no working part of a cluster, if it is not.
	Trouble error
	// Unready says why an orchestrator must not go on to stop another machine, or is nil.
	Unready error
	// Format is the newest that its leaders may write, or zero outside a cluster.
	Format            cluster.Format
	Planning          bool
	Replicas, Leaders int
	// Standbys counts those of its replicas that are standbys.
	Standbys int
	Received wire.Received
	// SnapshotsWaiting and SnapshotsArriving count the snapshots that it is to receive.
	SnapshotsWaiting, SnapshotsArriving int
	SilentPeers                         int
	UsedBytes, FreeBytes                int64
	Memory                              replica.Usage
	// DiskWait is how long the write to the log that is under way has taken.
	DiskWait time.Duration
	// Lag is what it is found slow by.
	Lag wire.Lag
	// Sent goes on counting, and any goroutine may read it.
	Sent *wire.Counters
}

// Stats visits many replicas, so it is not for every step.
func (n *Node) Stats() Stats {
	s := Stats{Self: n.Self(), Cluster: n.spec.ID, Trouble: n.joining.trouble(), FreeBytes: n.env.Disk.Free(), Sent: &n.out.Counters}
	if s.Unready = n.readiness.unready(&s.Self, n.host != nil, s.Trouble); n.host == nil {
		return s
	}
	if s.Trouble == nil && n.census.awaitsLaterLogs() {
		s.Trouble = errUnknownDowntime
	}
	s.Format, s.Planning = n.Format(), n.planning.planner != nil
	s.UsedBytes, s.DiskWait = n.host.Held().Bytes, n.host.DiskWait()
	census := n.host.Census()
	s.Replicas, s.Leaders = census.Replicas, census.Leaders
	s.Standbys, s.Memory = census.Standbys, census.Usage
	s.Lag = n.slowness.Lag()
	s.Received = n.fetches.received
	for _, f := range n.fetches.queue {
		if f.transfer == nil {
			s.SnapshotsWaiting++
		} else {
			s.SnapshotsArriving++
		}
	}
	for _, p := range n.roster.Peers() {
		if p.Silent() && !p.Gone && !p.Fenced {
			s.SilentPeers++
		}
	}
	return s
}
