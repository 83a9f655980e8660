package serve

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A voter may be asked to carry a poll to two others (router/carry.go). It only carries: each answer is still
// made after the read began, bears its author's name, and is judged by the gateway.
//
// It keeps the answers until it has all three, to save packets. To forget them, or to send one on alone, costs only time.

const (
	// A bundle that is not whole after bundleLife is dropped. Its gateway has long since asked directly.
	bundleLife = 500 * time.Millisecond
	// Past maxBundles, and with a body of over maxBundledBytes, answers go back one by one.
	maxBundles, maxBundledBytes = 512, 4 << 10
)

type pollID struct {
	session cluster.NodeID
	seq     uint64
}

// bundle is the answers so far to one carried poll.
type bundle struct {
	id      pollID
	began   time.Duration
	answers []wire.Reply
}

// bundles has those that wait.
type bundles struct {
	byID map[pollID]*bundle
	// order has them by age, among some that have left. Spare ones are in neither.
	order, spare []*bundle
}

// carry passes a poll on to the voters that it names.
func (f *Front) carry(q *request) {
	whole := true
	for i, to := range q.Poll.Also {
		next := wire.Request{Seq: q.Seq, Shard: q.Shard, Depth: q.Depth, Trail: wire.Trail{q.from}, Poll: wire.Poll{Want: wire.WantAttestation, Bucket: q.Poll.Bucket}}
		if i == 0 && q.Poll.AlsoLeads {
			next.Poll.Want, next.Poll.Server = wire.WantValueIfStale, uint16(f.Roster.Self().ID)
			next.Poll.Committed.Index, next.Body = f.appliedFor(q), q.Body
		}
		if p := f.Roster.Get(to); !p.Silent() && p != f.Roster.Self() {
			f.Out.Request(p.Contact(), &next)
		} else {
			whole = false
			f.sendReply(q.from, &wire.Reply{Seq: q.Seq, Status: wire.Declined})
		}
	}
	if whole {
		f.bundles.open(pollID{q.from, q.Seq}, f.now)
	}
}

// appliedFor returns how much of the log the carrier's own value will reflect. The leader is told that with no term, so
// it commits nothing by it. It could only guess, and would count on commits that have reached the carrier since.
func (f *Front) appliedFor(q *request) uint64 {
	if s := f.host.Shard(q.Shard); s != nil && s.group.LearnCommit(q.Poll.Committed) {
		return s.group.Applied()
	}
	return 0
}

// serverLacks reports whether the voter that gives a poll's value may lack an entry that this leader could show.
func (s *Shard) serverLacks(q *request, written uint64) bool {
	if q.Trail.Len() == 0 {
		return s.leader.office.ServerMayLack(q.Poll, written)
	}
	// While a write is pending, only a value with all that the leader has applied can settle the read.
	return q.Poll.Committed.Index < min(written, s.group.Applied())
}

func (bs *bundles) open(id pollID, now time.Duration) {
	for ; len(bs.order) > 0; bs.order = fifo.Drop(bs.order, 1) {
		b := bs.order[0]
		if b.id != (pollID{}) && now-b.began < bundleLife {
			break
		}
		bs.close(b)
		bs.spare = append(bs.spare, b)
	}
	if len(bs.order) == maxBundles || bs.byID[id] != nil {
		return
	}
	if len(bs.spare) == 0 {
		bs.spare = append(bs.spare, &bundle{})
	}
	if bs.byID == nil {
		bs.byID = map[pollID]*bundle{}
	}
	b := bs.spare[len(bs.spare)-1]
	b.id, b.began = id, now
	bs.byID[id], bs.order, bs.spare = b, append(bs.order, b), bs.spare[:len(bs.spare)-1]
}

func (bs *bundles) close(b *bundle) {
	delete(bs.byID, b.id)
	clear(b.answers)
	b.id, b.answers = pollID{}, b.answers[:0]
}

// keeps reports whether an answer to a gateway is to wait. If not, those that have waited for it are sent.
func (bs *bundles) keeps(session cluster.NodeID, reply *wire.Reply, out *wire.Outbox) bool {
	b := bs.byID[pollID{session, reply.Seq}]
	if b == nil || reply.Attempt != 0 {
		return false
	}
	if len(b.answers) < len(wire.Poll{}.Also) && reply.Status == wire.Attested && len(reply.Body) <= maxBundledBytes {
		b.answers = append(b.answers, *reply)
		return true
	}
	bs.release(b.id, out)
	return false
}

// release sends the answers that a poll has so far, and has later ones go at once.
// Their stamps count the wait, since that is all that a gateway's window sees of the queues between nodes.
func (bs *bundles) release(id pollID, out *wire.Outbox) {
	if b := bs.byID[id]; b != nil {
		for i := range b.answers {
			out.Reply(cluster.Contact{ID: id.session}, &b.answers[i])
		}
		bs.close(b)
	}
}
