package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// link is a machine's way out. As on a real one, a shard's appends to one peer stay in order, and other messages pass them.
type link struct {
	// rate is in bytes a second, or zero for no limit.
	rate  int
	flows []*flow
}

type flow struct {
	to      cluster.NodeID
	waiting []*wire.Frame
	sent    int
}

// queueAppends takes the appends out of a frame, if its sender's link is limited.
func (w *world) queueAppends(f *wire.Frame) {
	if int(f.From) > len(w.machines) || w.machines[f.From-1].link.rate == 0 {
		return
	}
	l := &w.machines[f.From-1].link
	f.Shard = slices.DeleteFunc(f.Shard, func(m wire.ShardMessage) bool {
		if m.Kind != wire.Append {
			return false
		}
		at := slices.IndexFunc(l.flows, func(x *flow) bool { return x.to == f.To })
		if at < 0 {
			at, l.flows = len(l.flows), append(l.flows, &flow{to: f.To})
		}
		l.flows[at].waiting = append(l.flows[at].waiting, &wire.Frame{Header: f.Header, Shard: []wire.ShardMessage{m}})
		return true
	})
}

// stepLinks shares each link equally among its flows.
func (w *world) stepLinks() {
	for _, m := range w.machines {
		l := &m.link
		if m.down {
			l.flows = nil
		}
		for _, x := range l.flows {
			x.sent += l.rate / int(time.Second/storyStep) / len(l.flows)
			for len(x.waiting) > 0 && x.waiting[0].Shard[0].Payload() <= x.sent {
				x.sent -= x.waiting[0].Shard[0].Payload()
				w.frames, x.waiting = append(w.frames, x.waiting[0]), x.waiting[1:]
			}
		}
		l.flows = slices.DeleteFunc(l.flows, func(x *flow) bool { return len(x.waiting) == 0 })
	}
}

// load is a write that is sent at a fixed rate, whatever becomes of it.
type load struct {
	gap, next time.Duration
	body      []byte
	outcomes  map[string]int
}

func (w *world) newLoad(gap time.Duration, words []string) *load {
	return &load{gap: gap, body: w.body(words), outcomes: map[string]int{}}
}

func (w *world) stepLoads() {
	for _, l := range w.loads {
		at := slices.IndexFunc(w.machines, func(m *machine) bool { return m.replica() != nil && m.replica().Leads() })
		if w.now < l.next || at < 0 {
			continue
		}
		l.next = w.now + l.gap
		q := &storyRequest{outcomes: l.outcomes, Request: wire.Request{
			Seq: uint64(len(w.requests) + 1), Write: true, Deadline: w.wall().Add(2 * time.Second), Body: l.body,
		}}
		w.requests = append(w.requests, q)
		w.post(w.machines[at], q)
	}
}

func (w *world) endLoads() {
	for _, l := range w.loads {
		w.say("some of the load succeeded: %t", l.outcomes["OK"] > 0)
	}
	w.loads = nil
}
