package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// The planner chooses a new voter among the machines that it hears. An idle leader may not know that its own link
// to that one is cut, and the shard would then count on a copy that gets no entry. So the leader makes sure first.

// freshFor is how long a machine's answer shows that it is in reach.
const freshFor = time.Second

// putOff is an order that waits for a machine to answer.
type putOff struct {
	order wire.Order
	since time.Duration
}

// newcomer returns the machine that an order would make a voter, or nil.
func (l *leader) newcomer(o *wire.Order) *roster.Peer {
	switch standby := l.config().Standby(); {
	case o.Action == wire.AddReplica && !o.Standby:
		return l.r.host.Roster.Get(o.Node)
	case o.Action == wire.Promote && standby >= 0:
		return l.replication.Followers[standby].Peer
	}
	return nil
}

// putsOff reports whether an order must wait for its newcomer's answer, or is left to a successor that may reach it.
// That one gets the order again. A replica hands over once for each configuration, in case none reaches it.
func (l *leader) putsOff(o *wire.Order) bool {
	h, p := l.r.host, l.newcomer(o)
	since := h.now
	if l.putOff != nil {
		since, l.putOff = l.putOff.since, nil
	}
	switch {
	case p == nil || p.ID == h.self().ID || (!p.Silent() && p.AnsweredSince(h.now-freshFor)):
		return false
	case p.Silent() || h.now-since > 4*l.r.suspicionTimeout(): // it may be heard, and hear nothing
		return l.transfer.HandOverBefore(o.Version+1, o.Replica)
	}
	l.putOff = &putOff{*o, since}
	h.Roster.Check(p.ID)
	l.r.wake()
	return true
}

// tickPutOff tries an order again that waits for an answer. One that no longer makes sense is dropped.
func (l *leader) tickPutOff() {
	if waiting := l.putOff; waiting != nil {
		l.r.host.obey(&waiting.order)
		if l.putOff == waiting {
			l.putOff = nil
		}
	}
}
