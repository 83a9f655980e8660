package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Changes are gathered for a fraction of the suspicion timeout, 10 ms in a cell that is well.
const newsPerTimeout = 15

// reporting is a node's side of keeping the planner informed.
type reporting struct {
	to   cluster.NodeID
	boot cluster.BootID
	seq  uint64
	full bool
	sent time.Duration
}

func (n *Node) tickReport() time.Duration {
	r := &n.reporting
	if n.roster.Get(r.to).Silent() {
		n.followPlanner()
	}
	due := r.sent.Truncate(idlePlanInterval) + 2*idlePlanInterval // within wire.ReportInterval
	periodic := n.now.Mono >= due
	if r.full || n.host.HasNews() {
		due = min(due, r.sent+n.roster.SuspicionTimeout()/newsPerTimeout)
	}
	if n.now.Mono < due {
		return due
	}
	r.seq++
	report := &wire.Report{Seq: r.seq, Full: r.full, Room: n.room(), DiskFree: n.env.Disk.Free(), Received: n.fetches.received}
	// Zero would mean no limit.
	if report.Space = max(n.limit(), 1); report.Room <= 0 {
		report.Room = -1
	}
	if n.host.Report(report); periodic || r.seq%32 == 0 {
		report.Strays = n.host.Strays()
	}
	r.full, r.sent = false, n.now.Mono
	n.send(r.to, report)
	return n.tickReport()
}

func (n *Node) onReportAck(ack *wire.ReportAck) {
	n.reporting.full = n.reporting.full || ack.WantFull
	for _, stray := range ack.Removed {
		n.host.Drop(stray.Shard, stray.Replica)
	}
}
