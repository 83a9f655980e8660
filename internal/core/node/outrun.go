package node

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A snapshot is of no use until it is whole. So one whose source will be taken before that leaves it for another,
// which lasts longer or may be faster. Only what has arrived can tell, since no node knows another's link.

const (
	// intakeTime is the time over which the node measures how fast snapshots arrive.
	intakeTime = time.Second
	// A source that lasts no longer is tried only if the rest would take hopeless times the time that is left.
	// The node's own link may be the limit, and clouds take machines late.
	hopeless = 2
	// That link may also just have a dip. So the snapshot must have no more than littleDone of itself to lose,
	// or time to begin again ample times over at the best rate that it has seen.
	littleDone, ample = 1.0 / 8, 2
	// mostOutrun bounds the sources that one snapshot leaves so.
	mostOutrun = 2
	// longestNotice is more than any cloud gives.
	longestNotice = 3 * time.Minute
)

// intake counts the bytes of snapshots that have arrived since some time.
type intake struct {
	since time.Duration
	bytes int64
}

// countArrived takes in what a running snapshot has gained.
func (q *fetches) countArrived(f *fetch) {
	arrived := f.transfer.Arrived()
	q.intake.bytes += arrived - f.arrived
	f.arrived = arrived
}

// leaveLateSources stops the snapshots that cannot end before their sources do.
func (q *fetches) leaveLateSources() {
	since, passed := q.intake.since, q.now.Mono-q.intake.since
	if passed < intakeTime {
		return
	}
	for _, f := range q.queue {
		if f.transfer != nil {
			q.countArrived(f)
		}
	}
	all := float64(q.intake.bytes) / passed.Seconds()
	q.intake = intake{since: q.now.Mono}
	for _, f := range q.queue {
		if f.transfer == nil || f.cancelled {
			continue
		}
		f.bestIntake = max(f.bestIntake, all)
		if f.started > since || len(f.outrun) >= mostOutrun {
			continue
		}
		// It may only be waiting behind others, or have met a pause. So it counts with the better of the two rates.
		own := float64(f.arrived) / (q.now.Mono - f.started).Seconds()
		if q.hasBetterSource(f, max(all, own)) {
			f.outrun = append(f.outrun, f.source)
			f.stop()
		}
	}
}

// hasBetterSource reports whether a snapshot would miss its source's end at some bytes a second, and might end in time from another.
func (q *fetches) hasBetterSource(f *fetch, rate float64) bool {
	whole, skipped := f.transfer.Least() // the size in its order can be many times what travels
	rest := float64(whole - skipped - f.arrived)
	reach := rate * q.lasts(q.roster.Get(f.source)).Seconds()
	if rate == 0 || rest <= reach {
		return false
	}
	return slices.ContainsFunc(f.Sources, func(id cluster.NodeID) bool {
		p := q.roster.Get(id)
		if id == f.source || p.Silent() || p == q.roster.Self() || slices.Contains(f.outrun, id) || slices.Contains(f.failed, id) {
			return false
		}
		lasts := q.lasts(p)
		if rate*lasts.Seconds() >= float64(whole) {
			return true
		}
		affordable := rest >= (1-littleDone)*float64(whole) || f.bestIntake*lasts.Seconds() >= ample*float64(whole)
		return affordable && rest > hopeless*reach && reach > 0 && lasts > youngFetch
	})
}

// lasts returns for how long a machine is sure to stay.
func (q *fetches) lasts(p *roster.Peer) time.Duration {
	if p == nil || !p.Doomed() {
		return never
	}
	return max(p.Deadline.Sub(q.time), 0)
}

// isSending reports whether a snapshot from a source is under way.
func (q *fetches) isSending(source cluster.NodeID) bool {
	return slices.ContainsFunc(q.queue, func(f *fetch) bool { return f.transfer != nil && f.source == source })
}
