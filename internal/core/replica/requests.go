package replica

import (
	"cmp"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// holdFor is how long a request waits for a leader before it is refused. A
	// held request is served or redirected the moment there is one.
	holdFor = 200 * time.Millisecond
	// requestOverhead is about what a waiting request takes beyond its body.
	requestOverhead = 256
)

// request is one attempt by a gateway.
type request struct {
	wire.Request
	// from is its session, and sender the process that it came from, which may have passed it on.
	from, sender cluster.NodeID
	arrived      time.Duration
	// written is the size of a write's rows, once it is evaluated.
	written int
	// lane is the latest that a write has needed, and rows are those that it latches there.
	lane eval.Lane
	rows []string
	// lost is when a worker's run of it was last thrown away, or zero. From then on it may have a claim.
	lost  time.Duration
	claim *claim
	// sweeps marks no attempt, but the place of the leader's sweep in the queue for a latch.
	sweeps bool
	// step is set if the body is a step of a transaction. With no session, it came as an errand.
	step *wire.Step
	// wait is set once it has met a lock.
	wait *lockWait
}

// size returns the bytes of the body, whether it has come or is only offered.
func (q *request) size() int { return max(len(q.Body), q.Offer) }

// retain and release count a request while it waits.
func (h *Host) retain(q *request) {
	h.waitingBytes += requestOverhead + len(q.Body)
	h.unsavedBytes += q.written
	h.large.add(q, 1)
}

func (h *Host) release(q *request) {
	h.waitingBytes -= requestOverhead + len(q.Body)
	h.unsavedBytes -= q.written
	h.large.add(q, -1)
}

// Serve takes a gateway's request, from that gateway or from a node that passes it on.
func (h *Host) Serve(from cluster.NodeID, w *wire.Request) {
	q := request{Request: *w, from: cmp.Or(w.Trail.Origin(), from), sender: from, arrived: h.now}
	if q.Write {
		q.step = wire.DecodeStep(q.Body)
	}
	h.returned.restore(&q)
	if h.sample(&q); q.Suspect != 0 {
		h.Roster.Check(q.Suspect)
	}
	switch r := h.Replica(q.Shard); {
	case h.large.has(&q):
	case q.Inquiry:
		h.answerInquiry(&q)
	case r == nil:
		h.reply(&q, wire.Reply{Status: wire.NotLeader})
	case !h.Memory.Waiting.Admits(h.waitingBytes, q.size()):
		r.refuse(&q, wire.Busy)
	case q.Poll.Want != 0:
		r.answerPoll(&q)
	case r.dropsAbandoned(&q):
	case r.leader == nil && q.Suspect != 0 && q.Suspect == r.liveLeader():
		r.questionLeader()
		r.hold(&q)
	case !q.Write || r.leader == nil || h.admitWrite(&q):
		r.dispatch(&q)
	}
}

// dropsAbandoned refuses a request whose caller gave up while it was queued, before it costs a round of
// messages or an election. A leader's writes are left to admitsWrite, which may have a reply to repeat.
func (r *Replica) dropsAbandoned(q *request) bool {
	h := r.host
	if q.Deadline == 0 || q.Deadline >= h.time || (q.Write && r.leader != nil) || q.isErrand() {
		return false
	}
	// If it is only the gateway's clock that is behind, this tells it by how much.
	h.reply(q, wire.Reply{Status: wire.Late, Term: r.Term(), Time: h.time})
	return true
}

func (r *Replica) dispatch(q *request) {
	switch l := r.leader; {
	case l == nil && q.isErrand(): // its sender will try again
	case l == nil && r.host.forward(q, r.detour(q)):
	case l == nil && r.liveLeader() != 0:
		if q.Attempt > 2 {
			r.questionLeader() // the gateway may have been sent away by that very leader
		}
		r.refuse(q, wire.NotLeader)
	case l == nil || l.tip == nil:
		r.hold(q)
	case r.host.blamed(q):
		r.refuse(q, wire.Harmful)
	case q.Write:
		l.write(q)
	default:
		l.read(q)
	}
}

func (r *Replica) hold(q *request) {
	r.host.retain(q)
	r.held = append(r.held, *q)
	if r.leader != nil {
		r.leader.hurry() // it may be held for a follower that is only taking its time to acknowledge
	}
	r.wake()
}

// retryHeld dispatches the held requests again, after what held them has changed.
func (r *Replica) retryHeld() {
	held := r.held
	r.held = nil
	for i := range held {
		r.host.release(&held[i])
		r.dispatch(&held[i])
	}
}

func (r *Replica) expireHeld() {
	status := wire.NotLeader
	if r.leader != nil {
		if status = wire.Unsafe; r.leader.paced(wire.MaxRequestBytes) {
			status = wire.Busy
		}
	}
	for len(r.held) > 0 && r.now()-r.held[0].arrived >= holdFor {
		r.host.release(&r.held[0])
		r.refuse(&r.held[0], status)
		r.held = fifo.Drop(r.held, 1)
	}
}

// refuse answers with a status and no body.
func (r *Replica) refuse(q *request, status wire.Status) {
	reply := wire.Reply{Status: status, Term: r.Term()}
	if leader := r.liveLeader(); leader != r.host.self().ID {
		reply.Leader = leader
	}
	r.host.reply(q, reply)
}

func (h *Host) reply(q *request, reply wire.Reply) {
	if q.isErrand() {
		h.answerErrand(&reply)
		return
	}
	reply.Seq, reply.Attempt, reply.Trail = q.Seq, q.Attempt, q.Trail
	if q.Stamp != 0 {
		reply.Stamp, reply.Gateways = q.Stamp.Add(h.now-q.arrived), h.callers.note(q.from, h.now)
	}
	h.waits.note(q.arrived, h.now)
	h.guide(q, &reply)
	h.sendReply(q.sender, &reply)
}
