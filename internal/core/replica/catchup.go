package replica

import (
	"cmp"
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
)

// A snapshot is of use only with the log that follows it, and only if its
// receiver then takes that log faster than it grows. So every replica keeps the
// log for a member that is catching up, on disk if need be (spill.go), and the
// shard's writers get a fixed allowance plus half of what that member
// acknowledges. What they write is then finite, and the member gets there.
// The same goes for a voter that has fallen behind the log in memory.
// A standby slows no writer and fills no disk: if its log is too much for either, it is dropped.

const (
	// stalledWriteRate is the bytes a second that writers get, once their allowance
	// is spent, while the member acknowledges nothing.
	stalledWriteRate = 1 << 20
	// silenceBorne is how long the log is kept for a member that has fallen silent, or stores nothing.
	silenceBorne = 10 * time.Second
)

// catchUp is a leader's record of a member that is new, needs a snapshot or has fallen
// behind, until it needs no more than the log in memory. It is zero for any other.
type catchUp struct {
	// allowance is the value of raftLog.appended at which writers must wait.
	allowance int64
	// match is the member's as of counted. Heard is when it was last storing,
	// and gained when its match last rose.
	match                  uint64
	counted, heard, gained time.Duration
}

// storing reports whether its machine answers, and can make entries durable.
func (f *follower) storing() bool { return !f.peer.Silent() && !f.peer.Ailing }

// passedOver reports whether a voter is on a slow machine, which must not set the shard's rate.
// One that is being restored is seen through, or its log would go and it would need the next snapshot.
func (f *follower) passedOver() bool { return !f.move.Restoring() && f.peer != nil && f.peer.Slow }

// outruns reports whether the shard is written faster than a voter takes the log. One
// that takes none at all is no reason to slow the writers, since that would not help it.
func (l *leader) outruns(f *follower) bool {
	log := &l.r.log
	taking := f.able() && !f.passedOver() && f.match >= l.first && (f.owing == 0 || l.r.now()-f.owing < behindAfter)
	return taking && f.match < log.base() && (f.match+maxLag < l.last || log.spilledBytes > l.r.host.Memory.Log)
}

// followCatchUps brings up to date what the log is kept for, and how much writers may add to it.
func (l *leader) followCatchUps() {
	log := &l.r.log
	keep, allowance := uint64(math.MaxUint64), int64(math.MaxInt64)
	if l.adding && l.r.Applied() < l.configIndex {
		keep = l.configIndex // followers may get no further append before they trim their logs
	}
	for i := range l.followers {
		f, m := &l.followers[i], &l.config().Members[i]
		if m.Standby && !f.outrun && l.costsTooMuch(f) {
			f.outrun = true
			l.reconsider()
		}
		if f.move.Fetching() && f.move.Least() < log.prevIndex {
			f.move.Fetch(l.r.Applied(), 0) // the log was lost after all, so it needs a newer snapshot
		}
		l.countCatchUp(f, m)
		switch {
		case !l.spoolsFor(m):
		case f.catchUp.allowance != 0 && f.move.Fetching():
			keep = min(keep, f.move.KeepFrom())
		case f.catchUp.allowance != 0:
			keep = min(keep, max(f.match, 1))
		case missedByAnchor(l, f) != 0:
			keep = min(keep, missedByAnchor(l, f))
		case f.match == 0 && log.keepFrom != 0 && !f.peer.Silent():
			keep = min(keep, log.keepFrom) // the last leader may have kept it for this one
		}
		if f.catchUp.allowance != 0 && f.storing() && !m.Standby {
			allowance = min(allowance, f.catchUp.allowance)
		}
	}
	if log.keepFrom = keep; keep == math.MaxUint64 {
		log.keepFrom = 0
	}
	l.allowance = allowance
}

// spoolsFor reports whether the log that a member needs may go to the disk.
func (l *leader) spoolsFor(m *cluster.Member) bool { return !m.Standby || !l.r.host.cramped }

// costsTooMuch reports whether a standby needs more log than a snapshot is worth, or than there was room for.
func (l *leader) costsTooMuch(standby *follower) bool {
	log, from := &l.r.log, standby.match
	if standby.move.Fetching() {
		from = standby.move.Least()
	} else if from == 0 || from >= log.base() {
		return false
	}
	return int64(log.spilledBytes) >= l.r.worthReplaying() || (l.r.host.cramped && from < log.prevIndex && standby.storing())
}

// tickCatchUps lets waiting writes go on as the allowance rises.
func (l *leader) tickCatchUps() {
	l.followCatchUps()
	l.serving.Unpace()
}

func (l *leader) countCatchUp(f *follower, m *cluster.Member) {
	c, log, now := &f.catchUp, &l.r.log, l.r.now()
	if m.Retired || (!f.storing() && now-c.heard > silenceBorne) || (m.Role != cluster.Learner && f.passedOver()) {
		f.move.GiveUp()
		*c = catchUp{}
	}
	if m.Retired || !f.storing() {
		return
	}
	if f.move.Stage() == move.Settled && m.Role == cluster.Learner && f.match == 0 {
		f.move.Installed() // or so this leader takes it, until the learner says what it has
	}
	if f.move.Stage() == move.Settled && m.Role != cluster.Learner && l.outruns(f) {
		f.move.FellBehind()
	}
	f.move.Advance(f.trial.doubt == 0, l.keepsUp(f) && f.match >= log.base())
	switch settled := f.move.Stage() == move.Settled; {
	case settled && c.allowance == 0:
		return
	case settled:
		*c = catchUp{}
		l.reconsider()
		return
	case c.allowance == 0:
		*c = catchUp{allowance: log.appended + l.r.worthReplaying(), counted: now}
	}
	if c.match != 0 && f.match > c.match {
		mean := int64(log.bytes+log.spilledBytes) / int64(max(log.last()-log.prevIndex, 1))
		c.allowance, c.gained = min(c.allowance+int64(f.match-c.match)*mean/2, log.appended+l.r.replaySlack()), now
	} else if now-c.gained >= behindAfter && c.allowance < log.appended+2*wire.MaxRequestBytes {
		c.allowance += int64((now - c.counted).Seconds() * stalledWriteRate)
	}
	c.match, c.counted, c.heard = f.match, now, now
}

// worthReplaying is the bytes of log beyond which a snapshot is the cheaper way to catch up.
func (r *Replica) worthReplaying() int64 {
	return max(r.state.Ledger.Bytes, 4*int64(r.host.Memory.Log))
}

// replaySlack is the most allowance that writers keep once a member is taking the log. With more
// it would fall further behind before it began to gain. There is room for any write that waits.
func (r *Replica) replaySlack() int64 {
	return int64(r.host.Memory.Log/4 + r.serving.LargestHeld())
}

// paced reports whether a write of some bytes must wait for a member that is catching up.
// A large one waits until it fits, or small ones would have to wait for its overdraft.
func (l *leader) paced(bytes int) bool {
	return l.r.log.appended+int64(bytes) >= l.allowance
}

// wantedFrom returns the indexes after which other members need the log: lagging
// for any that does, and keep for those that it is worth the spool.
func (r *Replica) wantedFrom() (lagging, keep uint64) {
	if r.leader != nil {
		r.leader.followCatchUps()
	}
	last := r.log.last()
	lagging, keep = last, cmp.Or(r.log.keepFrom, last)
	if l := r.leader; l == nil {
		keep = r.log.floor.lower(keep, r.now())
	} else {
		keep = r.sparing.feed.lower(r, keep)
		for i := range l.followers {
			f := &l.followers[i]
			switch {
			case f.move.Fetching() && f.catchUp.allowance != 0:
				lagging = min(lagging, f.move.KeepFrom())
			case f.move.Fetching() || (f.match < r.log.prevIndex && f.peer.Silent()):
			case f.peer.Silent() || int64(r.log.spilledBytes) >= r.worthReplaying() || !l.spoolsFor(&l.config().Members[i]):
				lagging = min(lagging, f.match)
			default:
				keep = min(keep, f.match)
			}
		}
	}
	if !r.host.cramped && r.Unreadable() {
		keep = min(keep, r.log.prevIndex) // it can give no snapshot, and the only sound rows may be a laggard's
	}
	// A follower's spool only saves a second snapshot, should it come to lead.
	if r.host.Disk.Free() < int64(r.host.Memory.Log) || (r.host.cramped && r.leader == nil) {
		return min(lagging, keep), last
	}
	return min(lagging, keep), keep
}
