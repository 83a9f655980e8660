package detsim

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// The store resumes an interrupted fetch by itself, and still delivers the shard as it is then. So here a resumed fetch is only a shorter one.

const (
	fetchResumed = "state: a fetch goes on from where it was"
	// partialFor is how long a machine keeps what it has fetched.
	partialFor = 30 * time.Second
)

// partial is what a disk has of a snapshot that has not ended.
type partial struct {
	disk   *image
	source cluster.NodeID
	sender *process
	// share is the part that has arrived, bytes its size, and at when it last grew.
	share float64
	bytes int64
	at    time.Duration
}

func (c *fetcher) partial(shard cluster.ShardID) (p partial, found bool) {
	p, found = c.m.partials[shard]
	return p, found && p.disk == c.m.image && c.p.w.now-p.at < partialFor
}

// partlyFetched is for node.Env.
func (c *fetcher) partlyFetched(shard cluster.ShardID) (source cluster.NodeID, bytes int64) {
	if p, found := c.partial(shard); found {
		return p.source, p.bytes
	}
	return 0, 0
}

// resume takes off what has arrived already, if the same process sends it.
func (t *transfer) resume() {
	t.takes, t.size = t.left, t.unsent
	if !t.request.Resumable {
		return
	}
	p, found := t.partial(t.request.Shard)
	if !found || p.sender != t.source {
		delete(t.m.partials, t.request.Shard)
		return
	}
	t.p.w.reached[fetchResumed]++
	t.resumed = p.share
	t.left -= time.Duration(p.share * float64(t.takes))
	t.unsent -= int(p.share * float64(t.size))
}

// share returns the part of the snapshot that has arrived.
func (t *transfer) share() float64 {
	return min(1-float64(t.left)/float64(max(t.takes, 1)), 1-float64(t.unsent)/float64(t.size), 0.99)
}

func (t *transfer) noteProgress() {
	if !t.request.Resumable || t.done == nil || !t.p.alive() {
		return
	}
	share := t.share()
	if t.m.partials == nil {
		t.m.partials = map[cluster.ShardID]partial{}
	}
	t.m.partials[t.request.Shard] = partial{
		disk: t.m.image, source: t.request.Source, sender: t.source, share: share, bytes: int64(share * float64(t.size)), at: t.p.w.now,
	}
}
