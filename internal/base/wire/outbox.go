package wire

import "github.com/spotkv/spotkv/internal/base/cluster"

// Network carries frames. Send never blocks, may drop the frame, and keeps
// nothing of it after it returns.
type Network interface {
	Send(to cluster.Contact, f *Frame)
}

// fullFrameBytes is the payload at which a frame leaves without waiting for Flush.
const fullFrameBytes = 128 << 10

// Outbox gathers the messages of one step into a frame for each peer.
type Outbox struct {
	// Header goes on every frame, with To filled in. The owner keeps it current.
	Header Header
	// Leaving, if set, sees each frame just before it is sent, and may add to its header.
	Leaving func(*Frame)

	network Network
	riders  riders
	open    map[cluster.Contact]*parcel
	order   []*parcel // the open parcels, then spare ones
}

type parcel struct {
	to           cluster.Contact
	frame        Frame
	bytes, items int
}

// NewOutbox returns an outbox that sends on a network.
func NewOutbox(network Network) *Outbox {
	return &Outbox{network: network, open: map[cluster.Contact]*parcel{}}
}

// Shard queues a message between replicas.
func (o *Outbox) Shard(to cluster.Contact, m *ShardMessage) {
	f := o.frameFor(to, m.Payload())
	f.Shard = append(f.Shard, *m)
}

// Request queues a request. Its body must not change until Flush.
func (o *Outbox) Request(to cluster.Contact, r *Request) {
	f := o.frameFor(to, len(r.Body))
	f.Requests = append(f.Requests, *r)
}

// Reply queues a reply. Its body must not change until Flush.
func (o *Outbox) Reply(to cluster.Contact, r *Reply) {
	f := o.frameFor(to, len(r.Body))
	f.Replies = append(f.Replies, *r)
}

// Control queues a control message, which must not change until Flush.
func (o *Outbox) Control(to cluster.Contact, c Control) {
	f := o.frameFor(to, 0)
	f.Control = append(f.Control, c)
}

func (o *Outbox) frameFor(to cluster.Contact, size int) *Frame {
	if len(o.riders.byPeer) > 0 {
		o.Hurry(to)
	}
	p := o.open[to]
	if p == nil {
		if len(o.open) == len(o.order) {
			o.order = append(o.order, &parcel{})
		}
		p = o.order[len(o.open)]
		p.to = to
		o.open[to] = p
	}
	if p.items == maxFrameItems || (p.items > 0 && p.bytes+size > fullFrameBytes) {
		o.send(p)
	}
	p.bytes += size
	p.items++
	return &p.frame
}

// Flush sends every open frame, in the order in which they were begun.
func (o *Outbox) Flush() {
	for _, p := range o.order[:len(o.open)] {
		o.send(p)
	}
	clear(o.open)
}

func (o *Outbox) send(p *parcel) {
	f := &p.frame
	f.Header = o.Header
	f.To = p.to.ID
	if o.Leaving != nil {
		o.Leaving(f)
	}
	o.network.Send(p.to, f)
	f.Shard, f.Requests, f.Replies, f.Control = emptied(f.Shard), emptied(f.Requests), emptied(f.Replies), emptied(f.Control)
	p.bytes, p.items = 0, 0
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}
