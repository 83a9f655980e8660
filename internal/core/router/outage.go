package router

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// longestStall is how long a shard must have failed all writes before it counts as down. Until then each write gets its whole hold, since the stall
// may end meanwhile. After that they fail at once, or those of a shared connection would hold up its commands for all other shards.
const longestStall = 10 * time.Second

// unserved is a time in which a shard has been sent writes, and has served none.
type unserved struct{ since, latest time.Duration }

// note takes in that a write has not been served from some time until now. Served is when the shard last served one.
func (u *unserved) note(from, now, served time.Duration) {
	if !u.goesOn(now, served) {
		u.since = max(from, served)
	}
	u.latest = now
}

func (u *unserved) goesOn(now, served time.Duration) bool {
	return served < u.latest && now-u.latest < failingMemory
}

// isDown reports whether a shard has served no write for longestStall, though it was sent some.
func (s *shard) isDown(now time.Duration) bool {
	return s.unserved.goesOn(now, s.served[1]) && now-s.unserved.since >= longestStall
}

// outage is the last time that a call failed on a shard which had served nothing for a whole hold. A command that was then waiting
// behind its connection's others has had its hold too. If each got another, a pipeline would take one for each command.
type outage struct {
	// at is zero if the shard has served since.
	at       time.Duration
	obstacle obstacle
}

// noteOutage takes in that a call has failed on such a shard.
func (r *Router) noteOutage(c *call) {
	s, o := c.shard, outage{r.now.Mono, c.obstacle}
	if c.obstacle.leaderless() {
		s.outages = [2]outage{o, o}
	} else if c.obstacle != locked { // which concerns only its keys
		s.outages[c.kind()] = o
	}
}

func (o obstacle) leaderless() bool { return o == noVoter || o == noLeader || o == silentLeader }

// waitedOut returns an error if a new call's shard is down, or its command has waited through an outage. In a stall, a write must have waited for its whole hold.
func (r *Router) waitedOut(c *Call, id cluster.ShardID) error {
	s := r.routes.shards[id]
	if c.Write && s.outages[1].at != 0 && r.refusesUnsent(c, s) {
		return &Error{Outcome: ErrNotApplied, Reason: s.outages[1].obstacle.describe(id), Blame: OnShard, Shard: id}
	}
	if c.Waited == 0 {
		return nil
	}
	if c.Write && c.Waited < r.options.WriteHold-holdSlack && !s.isDown(r.now.Mono) {
		return nil
	}
	o := s.outages[codec.Flag(c.Write)]
	if o.at == 0 || o.at < r.now.Mono-c.Waited {
		return nil
	}
	return &Error{Outcome: ErrNotApplied, Reason: o.obstacle.describe(id) + ", as an earlier command has found", Blame: OnShard, Shard: id}
}

// refusesUnsent reports whether a write's shard is down, and most of its voters are still silent. Each other voter would keep the write
// for a while in the hope of an election, and its connection's commands for all other shards would wait behind it. An empty write asks in its place.
func (r *Router) refusesUnsent(c *Call, s *shard) bool {
	now := r.now.Mono
	if c.Patience >= Overdue || c.Fencing == Unfenced || !s.isDown(now) || !s.outages[1].obstacle.leaderless() {
		return false
	}
	voters, answering := 0, 0
	for _, id := range s.voters {
		p := r.fleet.byID[id]
		if p == nil {
			continue
		}
		voters++
		if r.fleet.answers(p) {
			answering++
		}
	}
	if 2*answering > voters {
		return false
	}
	s.unserved.note(now, now, s.served[1])
	s.failingUntil[1] = now + failingMemory
	if s.writes.first == nil {
		r.start(r.open(r.routes.emptyWrite(s.id), s))
	}
	return true
}
