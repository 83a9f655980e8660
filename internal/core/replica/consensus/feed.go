package consensus

import (
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A member may owe the answers to maxLoads loads of appends. A load has loadBytes, of which
// each append counts as leastAppendBytes at least, so that their number is bounded too.
const (
	loadBytes        = 256 << 10
	maxLoads         = 32
	leastAppendBytes = 16 << 10
)

// feed is how far a leader's log has got to one member. Only match bears on a promise.
type feed struct {
	// match is the last entry that it has acknowledged, and sent the one that the next append follows.
	match, sent uint64
	// seeking means that sent is only a guess at where the two logs agree. One append is then out at a time, if asked is set.
	seeking, asked bool
	// loads has the last entry of each full load that it owes, and filling is the bytes of the next.
	filling int32
	loads   []uint64
}

// takesUpTo reports whether it may be sent entries now, of a log with some end.
func (f *feed) takesUpTo(last uint64) bool {
	return f.sent < last && !f.asked && len(f.loads) < maxLoads
}

func (f *feed) onSent(m *wire.ShardMessage) {
	if f.seeking {
		f.asked = true
		return
	}
	f.sent += uint64(len(m.Entries))
	for f.filling += int32(max(m.Payload(), leastAppendBytes)); f.filling >= loadBytes; f.filling -= loadBytes {
		f.loads = append(f.loads, f.sent)
	}
}

// onAcknowledgement reports whether one was news.
func (f *feed) onAcknowledgement(index uint64) bool {
	switch {
	case index < f.match || (index == f.match && !f.seeking):
		return false
	case f.seeking || index >= f.sent:
		*f = feed{match: index, sent: index}
	default:
		for f.match = index; len(f.loads) > 0 && f.loads[0] <= index; {
			f.loads = fifo.Drop(f.loads, 1)
		}
	}
	return true
}

// onRejection makes the next guess, and reports false if the rejected append was already given up.
// The member has named an entry of its own and that one's term. None of the leader's from a later term can be the same as one before it.
func (f *feed) onRejection(m *wire.ShardMessage, log Log) bool {
	if m.Index <= f.match || (f.seeking && m.Index != f.sent) {
		return false
	}
	guess := max(min(m.Hint, m.Index-1), f.match)
	for ; guess > f.match; guess-- {
		if term, _ := log.Term(guess); term <= m.LogTerm || m.LogTerm == 0 {
			break
		}
	}
	*f = feed{match: f.match, sent: guess, seeking: true}
	return true
}
