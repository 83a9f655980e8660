package scheduler

import (
	"cmp"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Work is what a job does, and so which resources it needs.
type Work uint8

// The kinds of work.
const (
	Receive Work = iota
	Send
	Compact
)

// Job is one snapshot that is arriving or leaving, or one worker's compaction.
type Job struct {
	Work    Work
	Class   wire.Class
	Urgency wire.Urgency
	// Size is about how many bytes a snapshot takes, or zero if that is unknown.
	Size int64
	// Zone is where a snapshot arrives from.
	Zone cluster.ZoneID

	// pace is the rate that a compaction needs.
	pace float64
	// number orders jobs by when they first asked.
	number uint64
	// The chunk that it has asked for has bytes, and waits for needs.
	bytes int
	needs Resource
}

// Receiving returns the job of fetching a snapshot from a zone.
func Receiving(r *wire.SnapshotRequest, from cluster.ZoneID) *Job {
	return &Job{Work: Receive, Class: r.Class, Urgency: r.Urgency, Size: r.Bytes, Zone: from}
}

// Sending returns the job of serving a request for a snapshot.
func Sending(r *wire.SnapshotRequest) *Job {
	class := min(max(r.Class, wire.UrgentRepair), wire.Backup)
	return &Job{Work: Send, Class: class, Urgency: r.Urgency, Size: r.Bytes}
}

// pacedByPeer reports whether the pace is the other end's to keep. Only a repair's
// receiver is told its pace, and a backup's receiver has no requests to spare.
func (j *Job) pacedByPeer() bool {
	return (j.Work == Send && j.Class <= wire.Repair) || (j.Work == Receive && j.Class == wire.Backup)
}

// uses reports whether a job's bytes cross a path or a link.
func (j *Job) uses(r Resource) bool {
	return (j.Work == Receive && r != LinkOut) || (j.Work == Send && r == LinkOut)
}

// rank is negative if j is the more urgent.
func (j *Job) rank(other *Job) int {
	return cmp.Or(cmp.Compare(j.Class, other.Class), j.Urgency.Compare(other.Urgency), cmp.Compare(other.pace, j.pace))
}

// compare puts the older of two equals first, since one whole snapshot is worth more than two halves.
func (j *Job) compare(other *Job) int {
	return cmp.Or(j.rank(other), cmp.Compare(j.number, other.number))
}
