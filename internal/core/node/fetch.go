package node

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

const (
	// maxFetches is how many copies a node receives at once. More would only
	// share the same link, and so delay the most urgent.
	maxFetches = 3
	// fetchExpiry is how long a copy stays wanted without word from a leader.
	fetchExpiry = 8 * replica.FetchInterval
	// fetchRetry is the pause after every source has refused or failed.
	fetchRetry = 20 * time.Millisecond
)

// fetches is the node's queue of copies to receive.
type fetches struct {
	queue []*fetch
	next  time.Duration
	yielding
}

type fetch struct {
	wire.Fetch
	ordered, notBefore time.Duration
	failed             []cluster.NodeID // the sources tried in this round
	rounds             int
	// cancel is nil unless the copy is under way.
	cancel    func()
	cancelled bool
}

// onFetch queues a copy, or brings its order up to date.
func (n *Node) onFetch(leader cluster.NodeID, order *wire.Fetch) {
	q := &n.fetches
	q.next = 0
	if i := slices.IndexFunc(q.queue, func(f *fetch) bool { return f.Shard == order.Shard }); i >= 0 {
		if f := q.queue[i]; order.Replica >= f.Replica {
			f.Fetch, f.ordered = *order, n.now.Mono
		}
		return
	}
	if !n.host.Wants(order) {
		return
	}
	if n.host.Replica(order.Shard) == nil && !n.hasRoomFor(order.Bytes) {
		n.out.Shard(n.roster.Contact(leader), &wire.ShardMessage{Kind: wire.Missing, Reject: true, Shard: order.Shard, From: order.Replica, To: order.Leader})
		return
	}
	q.queue = append(q.queue, &fetch{Fetch: *order, ordered: n.now.Mono})
}

func (n *Node) hasRoomFor(bytes int64) bool {
	for _, f := range n.fetches.queue {
		bytes += f.Bytes
	}
	return bytes <= n.room()
}

// tickFetches keeps the most urgent copies running.
func (n *Node) tickFetches() time.Duration {
	q := &n.fetches
	n.tickYield()
	if n.now.Mono < q.next {
		return q.next
	}
	q.next = never
	q.queue = slices.DeleteFunc(q.queue, func(f *fetch) bool {
		unwanted := n.now.Mono-f.ordered > fetchExpiry || !n.host.Wants(&f.Fetch)
		if unwanted {
			f.stop()
		}
		return unwanted && f.cancel == nil
	})
	slices.SortStableFunc(q.queue, func(a, b *fetch) int { return a.Urgency.Compare(b.Urgency) })
	running := 0
	for _, f := range q.queue {
		if q.next = n.now.Mono + replica.FetchInterval; f.cancel != nil && !f.cancelled {
			running++
		}
	}
	for _, f := range q.queue {
		if f.cancel != nil {
			continue
		}
		if n.now.Mono < f.notBefore {
			q.next = min(q.next, f.notBefore)
		} else if running < maxFetches || q.displace(f) {
			running = min(running+1, maxFetches)
			n.startFetch(f)
		}
	}
	return q.next
}

func (f *fetch) stop() {
	if f.cancel != nil && !f.cancelled {
		f.cancelled = true
		f.cancel()
	}
}

// displace stops a copy that can wait in favour of one that cannot: a routine
// one for any other, and any that has a majority safe for one that has not.
func (q *fetches) displace(urgent *fetch) bool {
	for _, f := range slices.Backward(q.queue) {
		yields := (f.Urgency.Routine() && !urgent.Urgency.Routine()) ||
			(f.Urgency.Safe >= cluster.SavePools && urgent.Urgency.Safe < cluster.SavePools)
		if f.cancel != nil && !f.cancelled && yields {
			f.stop()
			return true
		}
	}
	return false
}

func (n *Node) startFetch(f *fetch) {
	source, ok := n.chooseSource(f)
	if !ok {
		f.failed, f.rounds = nil, f.rounds+1
		f.notBefore = n.now.Mono + min(time.Duration(f.rounds)*fetchRetry, replica.FetchInterval)
		n.fetches.next = n.now.Mono
		return
	}
	request := wire.CopyRequest{Cluster: n.spec.ID, Source: source.ID, Shard: f.Shard, MinIndex: f.MinIndex, Urgency: f.Urgency}
	f.cancel = n.env.Copier.Fetch(source, request, func(c Copy, err error) {
		if err == nil {
			if err = n.host.Install(&f.Fetch, c.State, c.Rows); err != nil {
				c.Rows.Discard()
			}
		}
		if err != nil && !f.cancelled {
			n.env.Log.Debug("copy failed", "shard", f.Shard, "source", source.Name, "error", err)
			f.failed = append(f.failed, source.ID)
		}
		f.cancel, f.cancelled, n.fetches.next = nil, false, 0
	})
}

// chooseSource picks at random among the best sources not yet tried: in this
// zone, since traffic between zones is scarce and paid for, and not about to vanish.
func (n *Node) chooseSource(f *fetch) (source cluster.Machine, ok bool) {
	best := -1.0
	for _, id := range f.Sources {
		p := n.roster.Get(id)
		if p.Silent() || p == n.roster.Self() || slices.Contains(f.failed, id) {
			continue
		}
		score := n.env.Rand.Float64() / 2
		if p.Doomed() {
			score += 0.5 // its link has nothing better to do
		}
		if p.Zone == n.roster.Self().Zone {
			score++
		}
		if !p.Ailing && (!p.Doomed() || p.Deadline.Sub(n.time) > 2*time.Second) {
			score += 2
		}
		if score > best {
			best, source, ok = score, p.Machine, true
		}
	}
	return source, ok
}
