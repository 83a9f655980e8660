package router

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

const (
	leastSuspicionTimeout = 80 * time.Millisecond
	mostSuspicionTimeout  = 600 * time.Millisecond
	// A stretched timeout shrinks by one part in suspicionDecay of the time that passes.
	suspicionDecay = 16
	// Two false alarms within this time show that the cluster or the network is slow.
	alarmMemory = time.Second
)

// suspicionTimeout is how long a node that owes an answer may send nothing. A false alarm
// costs pings, second attempts and checks by other nodes, which in an overloaded
// cluster cause more false alarms. So it stretches when they happen.
type suspicionTimeout struct {
	// until is when a stretched suspicion timeout would have shrunk to nothing.
	until time.Duration
	// accused is the subject of the last false alarm.
	accused   cluster.NodeID
	accusedAt time.Duration
}

// noteFalseAlarm takes in that a node answered after it had been given up. It
// takes two such nodes, since one may just have been paused. A silence that no
// suspicion timeout would have covered was an outage, and says nothing of the load.
func (p *suspicionTimeout) noteFalseAlarm(id cluster.NodeID, now, quiet time.Duration) {
	if quiet > 2*mostSuspicionTimeout {
		return
	}
	if id != p.accused && now-p.accusedAt < alarmMemory {
		p.until = max(p.until, now+suspicionDecay*min(2*quiet, mostSuspicionTimeout))
	}
	p.accused, p.accusedAt = id, now
}

// silentAfter is when a quiet node's calls go to other voters.
func (r *Router) silentAfter() time.Duration {
	return max(leastSuspicionTimeout, (r.peers.suspicionTimeout.until-r.now.Mono)/suspicionDecay)
}

// pingAfter is when a quiet node is pinged: after 25 ms, unless the suspicion timeout has stretched.
func (r *Router) pingAfter() time.Duration { return r.silentAfter() * 5 / 16 }
