package serve

import "github.com/spotkv/spotkv/internal/base/cluster"

// soundLooks is how many looks in a row end an outage. By then, whoever kept trying a write has got it through.
const soundLooks = 3

// outage is what a replica has seen of its shard's service. Every replica looks, so that a new leader knows when an outage began.
type outage struct {
	// servedAt is the last look outside an outage, or zero.
	lookedAt, servedAt cluster.Millis
	sound              int
}

func (o *outage) look(now cluster.Millis, sound bool) {
	if o.sound++; !sound || o.missedLook(now) {
		o.sound = 0
	}
	if o.lookedAt = now; o.sound >= soundLooks {
		o.servedAt = now
	}
}

// missedLook reports whether the node has stood still.
func (o *outage) missedLook(now cluster.Millis) bool { return now.Sub(o.lookedAt) > 2*SlowInterval }

// since returns eval.Call.OutageSince.
func (o *outage) since(now cluster.Millis) cluster.Millis {
	if o.sound >= soundLooks && !o.missedLook(now) {
		return 0
	}
	return max(o.servedAt, 1)
}

// LookForOutage is for every SlowInterval.
func (s *Shard) LookForOutage() {
	f, c := s.front, s.group.Config()
	sound := !s.unsure() && !c.Parked() && c.Saves(c.Select(func(m *cluster.Member) bool { return !f.Roster.Get(m.Node).Silent() }))
	if l := s.leader; l != nil {
		sound, l.lastAtLook = sound && l.saved >= l.lastAtLook && l.office.Saves() && !l.office.Choked(), l.last
	} else {
		sound = sound && s.group.LiveLeader() != 0
	}
	s.outage.look(s.time(), sound)
}
