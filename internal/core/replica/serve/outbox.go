package serve

import (
	"bytes"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// A write's events are logged with it, and stay in its shard's ledger until their exchange has saved them. The leader
// sends them there as errands, one parcel at a time, and the exchange passes over those that it has had.
// So an event is published once, after it is saved, and no write waits for another shard. See journal/keyspace-events.md.

const (
	// maxOutboxBytes bounds a shard's unsent events. Further ones are dropped, and their exchange is told so.
	maxOutboxBytes = 4 << 20
	// parcelBytes is the size at which a parcel takes no further entry's events.
	parcelBytes = 32 << 10
	// entryEventsBytes is about what an entry's events take beyond their text.
	entryEventsBytes = 48
	// parcelSession is that of the writes which take parcels. A gateway's is odd, and a floor in session zero would bar errands.
	parcelSession cluster.NodeID = 2
)

// Outbox is the part of a Ledger that is about events.
type Outbox struct {
	eval.Notifying
	Unsent []eval.EntryEvents
	Bytes  int
	// Inherited, unless zero, is the entry up to which the events are those of the shard's parent. Both halves
	// send those under the parent's name, so that no later event of a key can pass them.
	Inherited uint64 `cbor:",omitempty"`
}

// exchange is the shard that has one, and its leader if that is known.
type exchange struct {
	shard  cluster.ShardID
	leader cluster.Contact
}

// Owes reports whether it has events of the shard's parent left. The shard must not split until they are sent.
func (o *Outbox) Owes() bool { return o != nil && len(o.after(o.Inherited)) < len(o.Unsent) }

func (o *Outbox) forChild(index uint64) *Outbox {
	if o = o.clone(); o != nil {
		o.Inherited = index
	}
	return o
}

func (o *Outbox) clone() *Outbox {
	if o == nil {
		return nil
	}
	return &Outbox{o.Notifying, slices.Clone(o.Unsent), o.Bytes, o.Inherited}
}

func (o *Outbox) kinds() uint16 {
	if o == nil {
		return 0
	}
	return o.Kinds
}

func (o *Outbox) memory() int {
	if o == nil {
		return 0
	}
	return o.Bytes
}

// after returns the unsent events that follow an entry.
func (o *Outbox) after(index uint64) []eval.EntryEvents {
	if o == nil {
		return nil
	}
	at, _ := slices.BinarySearchFunc(o.Unsent, index+1, func(e eval.EntryEvents, index uint64) int { return int(e.Index - index) })
	return o.Unsent[at:]
}

// apply returns the outbox after a change in some entry, or nil if it is empty and switched off. It keeps nothing of the change.
func (o *Outbox) apply(c entry.OutboxChange, term, index uint64) *Outbox {
	if o == nil {
		o = &Outbox{}
	}
	if s := c.Setting; s != nil {
		o.Notifying = eval.Notifying{Kinds: s.Kinds, To: s.To, Body: bytes.Clone(s.Body)}
	}
	sent := len(o.Unsent) - len(o.after(c.Forwarded))
	for _, e := range o.Unsent[:sent] {
		o.Bytes -= entryEventsBytes + len(e.Events)
	}
	if o.Unsent = slices.Delete(o.Unsent, 0, sent); len(c.Events) > 0 {
		if len(o.after(index-1)) == 0 {
			o.Unsent, o.Bytes = append(o.Unsent, eval.EntryEvents{Term: term, Index: index}), o.Bytes+entryEventsBytes
		}
		last := &o.Unsent[len(o.Unsent)-1]
		last.Events, o.Bytes = append(last.Events, c.Events...), o.Bytes+len(c.Events)
	}
	if o.Kinds == 0 && o.Bytes == 0 {
		return nil
	}
	return o
}

// firstUnsent returns eval.Call.Unsent.
func (s *Shard) firstUnsent(o *Outbox) uint64 {
	var received uint64
	if s.leader != nil {
		received = s.leader.forwarding.received
	}
	if unsent := o.after(received); len(unsent) > 0 {
		return unsent[0].Index
	}
	return 0
}

// forwarding is a leader's work on its outbox.
type forwarding struct {
	leader *Leader
	// received is the last entry whose events the exchange has saved.
	received uint64
	// resendAt is when the parcel on its way is taken for lost, or zero. Pause is how long that was given.
	resendAt, pause time.Duration
	// dropped counts the writes whose events found no room, since that was last logged.
	dropped int
	// marked is the last entry that has eval.EventsDropped, and sent the last that has been in a parcel. One mark serves until it is sent.
	marked, sent uint64
}

// note logs what a write or the sweep has to say.
func (w *forwarding) note(e *eval.Effects) {
	if len(e.Events) == 0 && e.Notifying == nil {
		return
	}
	l, change := w.leader, entry.OutboxChange{Forwarded: w.received, Events: e.Events, Setting: e.Notifying}
	// Large replies keep their half of the node's reservation.
	if size := l.tip.Outbox.memory() + len(e.Events); size > maxOutboxBytes || (size > budget.SmallBytes && l.front.remembered() > int(l.front.Memory.Remembered)/2) {
		change.Events = nil
		if w.dropped++; w.marked <= w.sent {
			change.Events, w.marked = []byte(eval.EventsDropped), l.last+1
		}
	}
	w.log(change)
}

func (w *forwarding) log(change entry.OutboxChange) {
	l := w.leader
	l.batch, l.tip.Outbox = entry.AppendOutbox(l.batch, change), l.tip.Outbox.apply(change, l.term, l.last+1)
}

func (w *forwarding) pending() bool { return len(w.leader.shard.ledger.Outbox.after(w.received)) > 0 }

// send sends the first events that are saved, unless some are on their way. A repeat goes the long way, which finds any leader.
func (w *forwarding) send() {
	l, f := w.leader, w.leader.front
	outbox := l.shard.ledger.Outbox
	unsent, n := outbox.after(w.received), 0
	if len(unsent) == 0 || f.now < w.resendAt {
		return
	}
	from, upTo := l.shard.id, l.saved
	if unsent[0].Index <= outbox.Inherited {
		from, upTo = f.Spec.Parent(from), min(upTo, outbox.Inherited)
	}
	for size := 0; n < len(unsent) && unsent[n].Index <= upTo && size < parcelBytes; n++ {
		size += entryEventsBytes + len(unsent[n].Events)
	}
	if n == 0 {
		return
	}
	if w.sent = max(w.sent, unsent[n-1].Index); w.resendAt != 0 {
		delete(f.exchanges, outbox.To)
	}
	to, known := f.exchanges[outbox.To]
	if !known {
		to.shard = f.Spec.RootAt(outbox.To)
	}
	f.errands = append(f.errands, wire.Errand{To: to.shard, Via: to.leader, Delivery: &wire.Delivery{
		Sender: f.Roster.Self().Contact(), Shard: l.shard.id, Exchange: outbox.To, Body: outbox.Body, Parcel: eval.Parcel{From: from, Entries: slices.Clone(unsent[:n])},
	}})
	w.pause = min(max(w.pause*3/2, LazyInterval), mostErrandPause)
	w.resendAt = f.now + w.pause
	l.shard.group.Doze()
}

// TidyOutbox has the replicas of a quiet shard forget the events that were sent.
func (l *Leader) TidyOutbox() {
	w := &l.forwarding
	if w.dropped > 0 {
		l.front.Log.Warn("keyspace events were dropped, since their exchange does not take them fast enough", "shard", l.shard.id, "writes", w.dropped)
		w.dropped = 0
	}
	if l.tip != nil && len(l.tip.Outbox.after(0)) > len(l.tip.Outbox.after(w.received)) && l.takesOwnWrites() {
		l.openBatch(l.tip.Time)
		w.log(entry.OutboxChange{Forwarded: w.received})
	}
}

// take takes another shard's parcel as a write, or the receipt for one of its own.
func (w *forwarding) take(d *wire.Delivery) {
	l, f := w.leader, w.leader.front
	switch {
	case d.Received == 0 && !l.shard.hashes.Has(d.Exchange):
		for child := range f.Spec.Children(l.shard.id, 0, l.shard.depth()) {
			if f.Spec.Hashes(child, f.Spec.BornAt(child)).Has(d.Exchange) {
				f.errands = append(f.errands, wire.Errand{To: child, Delivery: d})
			}
		}
	case d.Received == 0 && f.Memory.Waiting.Admits(f.room.waiting, parcelBytes):
		l.write(&request{Request: wire.Request{Shard: l.shard.id, Write: true, Body: d.Body}, from: parcelSession, arrived: f.now, delivery: d})
	case d.Received > w.received:
		if f.exchanges == nil {
			f.exchanges = map[uint64]exchange{}
		}
		f.exchanges[d.Exchange], w.received, w.resendAt, w.pause = exchange{d.Shard, d.Sender}, d.Received, 0, 0
		w.send()
	}
}

// renew gives a parcel's write a new number and deadline. To repeat it does no harm, so it is never too late, however long its step took.
func (w *forwarding) renew(q *request) {
	const window = 256 << 16 // of stamps, after which the reply is forgotten
	l, call := w.leader, w.leader.front.inlineCall()
	l.prepareWrite(call)
	q.Seq, q.Floor, q.Deadline = call.Stamp, max(call.Stamp, window)-window, l.shardTime().Add(WaitFor)
}

// answerParcel sends the receipt for one that is saved to its end, or has its next step taken. A refusal is dropped.
func (f *Front) answerParcel(q *request, reply *wire.Reply) {
	switch d := q.delivery; {
	case reply.Status != wire.OK || len(d.Parcel.Entries) == 0:
	case !q.delivered:
		f.errands = append(f.errands, wire.Errand{To: q.Shard, Delivery: d})
	default:
		f.errands = append(f.errands, wire.Errand{To: d.Shard, Via: d.Sender, Delivery: &wire.Delivery{
			Sender: f.Roster.Self().Contact(), Shard: q.Shard, Exchange: d.Exchange, Received: d.Parcel.Entries[len(d.Parcel.Entries)-1].Index,
		}})
	}
}
