package roster

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/stat"
)

// When a queue fills, the answers that would show it are the ones still on their way. So round trips
// say too late that the network is congested, or that this node is starved. A verdict therefore needs
// proof that other machines, asked no earlier than the suspect, have answered promptly.

// A roll call pings rollCallSize machines, and succeeds once rollCallQuorum have answered promptly.
// The rest may have died with the suspect.
const rollCallSize, rollCallQuorum = 6, 3

// rollCall serves all of a node's probes at once.
type rollCall struct {
	// sent is when the last one was. Passed is the latest time since which enough machines have been asked and were prompt.
	sent, passed time.Duration
	// stale means that answers have come since passed was worked out, and awaited that a probe needs more.
	stale, awaited bool
}

// noteAnswer takes in any Pong, by the time of its Ping.
func (r *Roster) noteAnswer(p *Peer, sent time.Duration) {
	if c := &r.rollCall; sent > p.promptAt && sent <= r.now && r.now-sent <= r.SuspicionTimeout()/3 {
		if p.promptAt, c.stale = sent, true; c.awaited {
			r.wake, c.awaited = r.now, false
		}
	}
}

// noteFrame takes a prompt frame for an answer too, which spares a busy node most roll calls. It stands for
// a ping from a little before its round trip, so that the first frames after a probe do not count for it.
func (r *Roster) noteFrame(p *Peer, trip time.Duration) {
	timeout := r.SuspicionTimeout()
	if asked := r.now - trip - timeout/6; trip <= timeout/3 && asked > p.promptAt {
		p.promptAt, r.rollCall.stale = asked, true
	}
}

// othersAnswerSince reports whether enough machines that were asked at or after a time have answered promptly.
// If not, it calls the roll, unless the answers to the last call may still come in time.
func (r *Roster) othersAnswerSince(since time.Duration) bool {
	c := &r.rollCall
	if c.stale {
		var asked []time.Duration
		for _, p := range r.peers {
			if p != r.self && !p.Silent() {
				asked = append(asked, p.promptAt)
			}
		}
		c.passed, c.stale = stat.NthLongest(asked, min(max((len(asked)-1)/2, 1), rollCallQuorum)), false
	}
	if c.passed >= since {
		return true
	}
	if c.awaited = true; r.now-c.sent >= r.SuspicionTimeout()/3 {
		r.CallRoll()
	}
	r.wake = min(r.wake, c.sent+r.SuspicionTimeout()/3)
	return false
}

// CallRoll pings a few machines at random.
func (r *Roster) CallRoll() {
	r.rollCall.sent = r.now
	at, left := r.rand.IntN(len(r.peers)), rollCallSize
	for i := 0; i < len(r.peers) && left > 0; i++ {
		if p := r.peers[(at+i)%len(r.peers)]; p != r.self && !p.Suspect(r.now) {
			r.Ping(p)
			left--
		}
	}
}
