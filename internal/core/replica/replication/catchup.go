package replication

import (
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
)

// A snapshot is of use only with the log that follows it, and only if its
// receiver then takes that log faster than it grows. So every replica keeps the
// log for a member that is catching up, in the spool if need be, and the
// shard's writers get a fixed allowance plus half of what that member
// acknowledges. What they write is then finite, and the member gets there.
// The same goes for a voter that has fallen behind the log in memory.
// A standby slows no writer and fills no disk: if its log is too much for either, it is dropped.

// stalledWriteRate is the bytes a second that writers get, once their allowance
// is spent, while the member acknowledges nothing.
const stalledWriteRate = 1 << 20

// catchUp is a leader's record of a member that is new, needs a snapshot or has fallen
// behind, until it needs no more than the log in memory. It is zero for any other.
type catchUp struct {
	// allowance is the value of Extent.AppendedBytes at which writers must wait.
	allowance int64
	// match is the member's as of counted.
	match uint64
	// heard is when the member was last storing, and gained when its match last rose.
	counted, heard, gained time.Duration
}

// Outrun reports whether the follower is a standby that needs more log than it is worth.
func (f *Follower) Outrun() bool { return f.outrun }

// passedOver reports whether a voter is on a slow machine, which must not set the shard's rate.
// A voter that is being restored is seen through, or its log would go and it would need the next snapshot.
func (f *Follower) passedOver() bool { return !f.Move.Restoring() && f.Peer != nil && f.Peer.Slow }

// Allowance returns the value of Extent.AppendedBytes at which writers must wait for a member that is catching up.
func (l *Leader) Allowance() int64 { return l.allowance }

// FollowCatchUps brings the allowance up to date, and returns the new Extent.KeepFrom.
// The log is kept after index pinned in any case, unless that is zero.
func (l *Leader) FollowCatchUps(pinned uint64) (keepFrom uint64) {
	log := l.log.Extent()
	keep, allowance := uint64(math.MaxUint64), int64(math.MaxInt64)
	if pinned != 0 {
		keep = pinned
	}
	for i := range l.Followers {
		f, m := &l.Followers[i], &l.config.Members[i]
		if m.Standby && !f.outrun && l.costsTooMuch(f, &log) {
			f.outrun = true
			l.group.Review()
		}
		if f.Move.Fetching() && f.Move.Least() < log.Prev {
			f.Move.Fetch(l.log.Applied(), 0) // the log was lost after all, so it needs a newer snapshot
		}
		l.countCatchUp(f, m, &log)
		if l.spoolsFor(m) {
			keep = min(keep, l.keptFor(f, &log))
		}
		if f.catchUp.allowance != 0 && f.Storing() && !m.Standby {
			allowance = min(allowance, f.catchUp.allowance)
		}
	}
	l.allowance = allowance
	if keep == math.MaxUint64 {
		return 0
	}
	return keep
}

// keptFor returns the index after which every replica keeps the log for a member, or math.MaxUint64 if it needs none kept.
func (l *Leader) keptFor(f *Follower, log *Extent) uint64 {
	switch {
	case f.catchUp.allowance != 0 && f.Move.Fetching():
		return f.Move.KeepFrom()
	case f.catchUp.allowance != 0:
		return max(f.Match, 1)
	case l.missed(f, log) != 0:
		return l.missed(f, log)
	case f.Match == 0 && log.KeepFrom != 0 && !f.Peer.Silent():
		return log.KeepFrom // the last leader may have kept it for this member
	}
	return math.MaxUint64
}

// spoolsFor reports whether the log that a member needs may go to the disk.
func (l *Leader) spoolsFor(m *cluster.Member) bool { return !m.Standby || !l.node.Cramped }

// costsTooMuch reports whether a standby needs more log than the shard's keys are worth, or than there was room for.
// The feed's unshipped changes do not count: they grow as fast as the log, which would then never outweigh them.
func (l *Leader) costsTooMuch(standby *Follower, log *Extent) bool {
	from := standby.Match
	if standby.Move.Fetching() {
		from = standby.Move.Least()
	} else if from == 0 || from >= log.Base {
		return false
	}
	worth := max(log.KeyBytes, l.leastWorthReplaying())
	return int64(log.SpooledBytes) >= worth || (l.node.Cramped && from < log.Prev && standby.Storing())
}

// outruns reports whether the shard is written faster than a voter takes the log. A voter
// that takes none at all is no reason to slow the writers, since that would not help it.
func (l *Leader) outruns(f *Follower, log *Extent) bool {
	taking := f.Able() && !f.passedOver() && f.Match >= l.first && !l.overdue(f)
	return taking && f.Match < log.Base && (f.Match+maxLag < l.last || log.SpooledBytes > l.node.logMemory)
}

// countCatchUp moves a member through the stages of catching up, and raises the writers' allowance by its progress.
func (l *Leader) countCatchUp(f *Follower, m *cluster.Member, log *Extent) {
	c, now := &f.catchUp, l.node.now
	if m.Retired || (!f.Storing() && now-c.heard > SilenceBorne) || (m.Role != cluster.Learner && f.passedOver()) {
		f.Move.GiveUp()
		*c = catchUp{}
	}
	if m.Retired || !f.Storing() {
		return
	}
	if f.Move.Stage() == move.Settled && m.Role == cluster.Learner && f.Match == 0 {
		f.Move.Installed() // or so this leader takes it, until the learner says what it has
	}
	if f.Move.Stage() == move.Settled && m.Role != cluster.Learner && l.outruns(f, log) {
		f.Move.FellBehind()
	}
	f.Move.Advance(f.Admission.Doubt == 0, l.keepsUp(f) && f.Match >= log.Base)
	settled := f.Move.Stage() == move.Settled
	switch {
	case settled && c.allowance == 0:
		return
	case settled:
		*c = catchUp{}
		l.group.Review()
		return
	case c.allowance == 0:
		*c = catchUp{allowance: log.AppendedBytes + l.worthReplaying(log), counted: now}
	}
	if c.match != 0 && f.Match > c.match {
		mean := int64(log.MemoryBytes+log.SpooledBytes) / int64(max(log.Last-log.Prev, 1))
		c.allowance = min(c.allowance+int64(f.Match-c.match)*mean/2, log.AppendedBytes+l.replaySlack())
		c.gained = now
	} else if now-c.gained >= BehindAfter && c.allowance < log.AppendedBytes+2*wire.MaxRequestBytes {
		c.allowance += int64((now - c.counted).Seconds() * stalledWriteRate)
	}
	c.match = f.Match
	c.counted = now
	c.heard = now
}

// worthReplaying is the bytes of log beyond which a snapshot is the cheaper way to catch up.
func (l *Leader) worthReplaying(log *Extent) int64 {
	return max(log.ShardBytes, l.leastWorthReplaying())
}

func (l *Leader) leastWorthReplaying() int64 { return 4 * int64(l.node.logMemory) }

// replaySlack is the most allowance that writers keep once a member is taking the log. With more
// it would fall further behind before it began to gain. There is room for any write that waits.
func (l *Leader) replaySlack() int64 { return int64(l.node.logMemory/4 + l.group.LargestHeld()) }

// WantedFrom returns the indexes after which the followers need the log: keep for
// the followers that it is worth the spool, and lagging for those that only memory serves.
func (l *Leader) WantedFrom() (lagging, keep uint64) {
	log := l.log.Extent()
	lagging, keep = log.Last, math.MaxUint64
	for i := range l.Followers {
		f := &l.Followers[i]
		switch {
		case f.Move.Fetching() && f.catchUp.allowance != 0:
			lagging = min(lagging, f.Move.KeepFrom())
		case f.Move.Fetching() || (f.Match < log.Prev && f.Peer.Silent()):
		case f.Peer.Silent() || int64(log.SpooledBytes) >= l.worthReplaying(&log) || !l.spoolsFor(&l.config.Members[i]):
			lagging = min(lagging, f.Match)
		default:
			keep = min(keep, f.Match)
		}
	}
	return lagging, keep
}

// Floor returns how far every voter that answers has the log, for appends to carry. Prev and inherited are
// Extent.Prev and Extent.Floor.
func (l *Leader) Floor(prev, inherited uint64) uint64 {
	index := l.last
	for i := range l.Followers {
		f := &l.Followers[i]
		switch {
		case l.config.Members[i].Role == cluster.Learner || !f.Storing() || f.Move.Fetching():
		case f.Match == 0: // it has yet to answer this leader
			index = min(index, max(inherited, prev))
		case f.Match >= prev:
			index = min(index, f.Match)
		}
	}
	return index
}
