// Package dedup makes a write apply once, however often its gateway sends it. A shard
// remembers each write's reply until the gateway is done with it or its deadline has passed.
// The table is replicated state: every replica builds the same one from the log.
package dedup

import (
	"maps"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
)

// outcomeOverhead is about what an outcome takes in memory beyond its reply, in bytes.
const outcomeOverhead = 64

// Record is the log's record that a write was evaluated.
type Record struct {
	Session cluster.NodeID
	// Seq names the write. The session is done with all its writes below Floor.
	Seq, Floor uint64
	// Deadline is the shard's time after which the write would be refused.
	Deadline cluster.Millis
	Reply    []byte
}

// Outcome is a write's reply, and the index of the entry that holds the write.
type Outcome struct {
	_          struct{} `cbor:",toarray"`
	Seq, Index uint64
	Reply      []byte
}

// Session remembers the writes that one gateway may still send again.
type Session struct {
	Floor, Highest uint64
	// Deadline is the latest of any of its writes.
	Deadline cluster.Millis
	Outcomes []Outcome // in log order, which is nearly Seq order
}

// Table is one shard's sessions. The zero value is empty. The exported fields are its stored form.
type Table struct {
	Sessions map[cluster.NodeID]*Session
	bytes    int
}

func sizeOf(outcomes []Outcome) int {
	size := 0
	for i := range outcomes {
		size += outcomeOverhead + len(outcomes[i].Reply)
	}
	return size
}

// Restore completes a table that was just decoded, and reports whether it is well formed.
func (t *Table) Restore() bool {
	for _, s := range t.Sessions {
		if s == nil {
			return false
		}
		t.bytes += sizeOf(s.Outcomes)
	}
	return true
}

// Memory returns about how many bytes the outcomes take.
func (t *Table) Memory() int { return t.bytes }

// Clone returns a table that changes apart from this one.
func (t *Table) Clone() Table {
	c := Table{maps.Clone(t.Sessions), t.bytes}
	for id, s := range c.Sessions {
		c.Sessions[id] = &Session{s.Floor, s.Highest, s.Deadline, slices.Clone(s.Outcomes)}
	}
	return c
}

// Recall returns the outcome of a write that was evaluated before, or else
// whether its session has given it up.
func (t *Table) Recall(id cluster.NodeID, seq uint64) (known *Outcome, abandoned bool) {
	s := t.Sessions[id]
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

// Outcomes returns those that are kept for a session. They must not be changed.
func (t *Table) Outcomes(id cluster.NodeID) []Outcome {
	if s := t.Sessions[id]; s != nil {
		return s.Outcomes
	}
	return nil
}

// HeldBackBy returns the bytes of the outcomes that a session keeps for writes after one.
func (t *Table) HeldBackBy(id cluster.NodeID, seq uint64) (bytes int) {
	for _, o := range t.Outcomes(id) {
		if o.Seq > seq {
			bytes += outcomeOverhead + len(o.Reply)
		}
	}
	return bytes
}

// Add remembers a write in the entry at an index. It keeps the reply.
func (t *Table) Add(r Record, index uint64) {
	s := t.Sessions[r.Session]
	if s == nil {
		if t.Sessions == nil {
			t.Sessions = map[cluster.NodeID]*Session{}
		}
		s = &Session{}
		t.Sessions[r.Session] = s
	}
	s.Floor, s.Highest, s.Deadline = max(s.Floor, r.Floor), max(s.Highest, r.Seq), max(s.Deadline, r.Deadline)
	done := 0
	for done < len(s.Outcomes) && s.Outcomes[done].Seq < s.Floor {
		done++
	}
	t.bytes += outcomeOverhead + len(r.Reply) - sizeOf(s.Outcomes[:done])
	s.Outcomes = append(fifo.Drop(s.Outcomes, done), Outcome{Seq: r.Seq, Index: index, Reply: r.Reply})
}

// Expire forgets the sessions whose every write would be refused as late at a time.
func (t *Table) Expire(now cluster.Millis) {
	maps.DeleteFunc(t.Sessions, func(_ cluster.NodeID, s *Session) bool {
		if s.Deadline < now {
			t.bytes -= sizeOf(s.Outcomes)
		}
		return s.Deadline < now
	})
}

// AnyExpired reports whether Expire would forget anything.
func (t *Table) AnyExpired(now cluster.Millis) bool {
	for _, s := range t.Sessions {
		if s.Deadline < now {
			return true
		}
	}
	return false
}
