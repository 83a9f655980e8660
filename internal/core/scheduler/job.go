package scheduler

import (
	"cmp"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Work is what a job does, and so which resources it needs beside the disk and the processors.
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
	// Size is about how many bytes the whole job takes. It should end Within that
	// time even if nothing is spare, or with zero within the usual time for its class.
	Size   int64
	Within time.Duration
	// Zone is where a snapshot arrives from.
	Zone cluster.ZoneID
	// PacedByPeer says that the other end keeps the job to its pace.
	PacedByPeer bool

	number uint64
	// The chunk that it has asked for has bytes, waits for needs, and goes at due regardless.
	bytes int
	needs Resource
	due   time.Duration
}

// Receiving returns the job of fetching a snapshot from a zone.
func Receiving(r *wire.SnapshotRequest, from cluster.ZoneID) *Job {
	return &Job{Work: Receive, Class: r.Class, Urgency: r.Urgency, Size: r.Bytes, Zone: from, PacedByPeer: r.Class == wire.Backup}
}

// Sending returns the job of serving a request for a snapshot.
func Sending(r *wire.SnapshotRequest) *Job {
	class := min(max(r.Class, wire.UrgentRepair), wire.Backup)
	return &Job{Work: Send, Class: class, Urgency: r.Urgency, Size: r.Bytes}
}

func (j *Job) sendsRepair() bool { return j.Work == Send && j.Class == wire.Repair }

// rank is negative if j is the more urgent.
func (j *Job) rank(other *Job) int {
	return cmp.Or(cmp.Compare(j.Class, other.Class), j.Urgency.Compare(other.Urgency))
}

// compare puts the older of two equals first, since one whole snapshot is worth more than two halves.
func (j *Job) compare(other *Job) int {
	return cmp.Or(j.rank(other), cmp.Compare(j.number, other.number))
}
