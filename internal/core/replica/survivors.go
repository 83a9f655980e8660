package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// If three voters are doomed, they can save writes that no survivor has. So writers may then be ahead of the best survivor
// only by an amount that shrinks with the time left, to nothing when parking is due. It is the survivor's own
// acknowledgements that let them go on, whether it is slow, a learner or still fetching, and no rate need be known.
// If every survivor is silent, nothing is written in the last leadTime.

const (
	// With leadTime left, they may be ahead by this share of the shard, or by leastLead bytes in a small one.
	leadTime   = 30 * time.Second
	leadsInAll = 16
	leastLead  = 64 << 10
)

// thirdDeadline returns when all the voters that have saved some write may be gone, or noDeadline.
func thirdDeadline(l *leader) cluster.Millis {
	deadlines := make([]cluster.Millis, 0, cluster.MaxMembers)
	for i := range l.followers {
		if f := &l.followers[i]; f.able() && l.config().Members[i].Role&cluster.Incoming != 0 {
			deadlines = append(deadlines, l.r.host.deadline(f.peer))
		}
	}
	if slices.Sort(deadlines); len(deadlines) < cluster.SavePools {
		return noDeadline
	}
	return deadlines[cluster.SavePools-1]
}

// shortenCatchUps tells each survivor that lacks more log than the shard is worth to fetch the shard instead.
// It is sent no entries meanwhile, which would keep its link full, and is only asked whether it has got there.
func shortenCatchUps(l *leader) {
	h, log, size := l.r.host, &l.r.log, l.r.state.Ledger.Bytes
	due := thirdDeadline(l)
	for i := 0; i < len(l.followers) && due != noDeadline; i++ {
		f := &l.followers[i]
		has := max(f.match, log.prevIndex)
		if f.id == l.r.ID() || !f.present() || f.move.Fetching() || h.deadline(f.peer) <= due.Add(parkAhead) ||
			int64(log.bytesAfter(has, l.r.Applied())) <= 2*max(size, leastLead) {
			continue
		}
		f.skipsUntil = h.now + 3*lazyInterval
		half := (has + l.r.Applied()) / 2
		term, _ := log.term(half)
		l.r.send(&wire.ShardMessage{Kind: wire.Append, To: f.id, Term: l.term, Index: half, LogTerm: term})
		h.Out.Control(f.peer.Contact(), &wire.Fetch{
			Shard: l.r.shard, Replica: f.id, Leader: l.r.ID(), MinIndex: half, Bytes: size, Skipped: l.config().Skipped,
			Urgency: wire.Urgency{Deadline: due}, Sources: []cluster.NodeID{h.self().ID},
		})
	}
}

// outrunsSurvivors reports whether a write must wait for the members that outlast the shard's majority.
func outrunsSurvivors(l *leader) bool {
	h, due := l.r.host, thirdDeadline(l)
	if due == noDeadline || h.deadline(h.self()) > due.Add(parkAhead) { // the leader has every write
		return false
	}
	var best uint64
	var answers, away bool
	for i := range l.followers {
		switch f := &l.followers[i]; {
		case f.peer == nil || f.peer.Horizon() == cluster.Past || f.contact == refusing || h.deadline(f.peer) <= due.Add(parkAhead):
		case f.peer.Silent(): // it may be restarting, or its link may be full
			away = true
		case f.move.Fetching():
			best, answers = max(best, f.move.Least()), true
		default:
			best, answers = max(best, f.match, f.trial.claimed), true
		}
	}
	left := max(due.Sub(h.time)-parkAhead, 0)
	if !answers {
		return away && left < leadTime
	}
	lead := float64(max(l.r.state.Ledger.Bytes/leadsInAll, leastLead)) * left.Seconds() / leadTime.Seconds()
	return float64(l.r.log.bytesAfter(best, l.r.Applied())) >= lead
}

// bytesAfter is bytesBetween with the spooled entries too.
func (l *raftLog) bytesAfter(after, until uint64) int {
	bytes := l.bytesBetween(after, until)
	for _, run := range l.spilled[l.runAt(after+1):] {
		bytes += run.bytes
	}
	return bytes
}

func (f *follower) skips(now time.Duration) bool { return f != nil && now < f.skipsUntil }
