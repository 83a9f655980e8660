package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// ledger is a shard's replicated state beside its rows. A leader keeps a second
// one that runs ahead, as of the end of its log.
type ledger struct {
	// Time is the latest time in any entry. Deadlines and expiry go by it.
	Time        cluster.Millis
	Keys, Bytes int64
	// NextExpiry is no later than the first expiry of any key, or zero.
	NextExpiry cluster.Millis
	Sessions   map[cluster.NodeID]*session
	// remembered is the memory of the sessions' outcomes.
	remembered int
}

// session remembers the writes that one gateway may still send again.
type session struct {
	Floor, Highest uint64
	// Deadline is the latest of any of its writes.
	Deadline cluster.Millis
	Outcomes []outcome // in log order, which is nearly Seq order
}

type outcome struct {
	_          struct{} `cbor:",toarray"`
	Seq, Index uint64
	Reply      []byte
}

// outcomeOverhead is about what an outcome takes beyond its reply.
const outcomeOverhead = 64

func outcomeBytes(outcomes []outcome) int {
	size := 0
	for i := range outcomes {
		size += outcomeOverhead + len(outcomes[i].Reply)
	}
	return size
}

// receipt is the log's record that a write was evaluated.
type receipt struct {
	session    cluster.NodeID
	seq, floor uint64
	deadline   cluster.Millis
	reply      []byte
}

func (l *ledger) clone() ledger {
	c := *l
	c.Sessions = maps.Clone(l.Sessions)
	for id, s := range c.Sessions {
		c.Sessions[id] = &session{s.Floor, s.Highest, s.Deadline, slices.Clone(s.Outcomes)}
	}
	return c
}

// advance moves time on. Once a second it forgets the sessions whose every
// write would now be refused as late.
func (l *ledger) advance(now cluster.Millis) {
	const second = cluster.Millis(time.Second / time.Millisecond)
	if now/second > l.Time/second {
		maps.DeleteFunc(l.Sessions, func(_ cluster.NodeID, s *session) bool {
			if s.Deadline < now {
				l.remembered -= outcomeBytes(s.Outcomes)
			}
			return s.Deadline < now
		})
	}
	l.Time = max(l.Time, now)
}

// recall returns the outcome of a write that was evaluated before, or else
// whether its session has given it up.
func (l *ledger) recall(id cluster.NodeID, seq uint64) (known *outcome, abandoned bool) {
	s := l.Sessions[id]
	if s == nil {
		return nil, false
	}
	if seq <= s.Highest {
		for i := range s.Outcomes {
			if s.Outcomes[i].Seq == seq {
				return &s.Outcomes[i], false
			}
		}
	}
	return nil, seq < s.Floor
}

// record remembers a write evaluated at a log index. It keeps the reply.
func (l *ledger) record(r receipt, index uint64) {
	s := l.Sessions[r.session]
	if s == nil {
		if l.Sessions == nil {
			l.Sessions = map[cluster.NodeID]*session{}
		}
		s = &session{}
		l.Sessions[r.session] = s
	}
	s.Floor, s.Highest, s.Deadline = max(s.Floor, r.floor), max(s.Highest, r.seq), max(s.Deadline, r.deadline)
	done := 0
	for done < len(s.Outcomes) && s.Outcomes[done].Seq < s.Floor {
		done++
	}
	l.remembered += outcomeOverhead + len(r.reply) - outcomeBytes(s.Outcomes[:done])
	s.Outcomes = append(dropFront(s.Outcomes, done), outcome{Seq: r.seq, Index: index, Reply: r.reply})
}

// forgetReplies moves a quiet shard's time on, if that would free much. Otherwise
// all five replicas would keep its last replies until its next write.
func (l *leader) forgetReplies() {
	if !l.takesOwnWrites() || l.tip.remembered <= int(l.r.host.Memory.Remembered)/2/len(l.r.host.ordered) {
		return
	}
	for _, s := range l.tip.Sessions {
		if s.Deadline < l.r.host.time {
			l.openBatch(l.r.host.time)
			return
		}
	}
}

// dropFront removes the first n items of a queue, keeping its memory if that empties it.
func dropFront[T any](queue []T, n int) []T {
	clear(queue[:n])
	if n == len(queue) {
		return queue[:0]
	}
	return queue[n:]
}
