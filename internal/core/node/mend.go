package node

import (
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

const (
	mendInterval = 200 * time.Millisecond
	// A shard's mend that fails is tried again after twice as long each time, since each try reads all of it.
	leastMendPause, mostMendPause = time.Second, time.Minute
	// patchWait is how long a replica may take to store the log up to its patch.
	patchWait = 10 * time.Second
)

// mends repairs the node's damaged replicas in place, one at a time. See replica/mend.go.
type mends struct {
	*site
	next time.Duration
	// current is nil between two.
	current *mend
	// failed has the shards whose last one did.
	failed map[cluster.ShardID]setback

	// The rest is for reading replicas through, one at a time. See verify.go.
	// token and queue are of the latest question.
	token   uint64
	queue   []cluster.ShardID
	reading bool
	// read has the latest tokens for which each shard was read.
	read map[cluster.ShardID][]uint64
}

type setback struct{ pause, until time.Duration }

type mend struct {
	replica *replica.Replica
	rows    disk.Mend
	least   uint64
	// depth is the replica's as it was inspected.
	depth cluster.Depth
	// sources have not been asked yet.
	sources []cluster.NodeID
	// placed are the patches so far, and wanted the spans that they lack.
	placed []disk.Patch
	wanted []rows.Span
	// patch is nil unless one has arrived, as of state, and waits for the replica until a deadline.
	patch    disk.Patch
	state    replica.State
	deadline time.Duration
}

// current reports whether the mend can go on. After a split it cannot: a source that has split has only half of the holes' rows.
func (m *mend) current() bool { return m.replica.NeedsMend() && m.replica.Config().Depth == m.depth }

func (q *mends) tick() {
	if q.now.Mono < q.next {
		return
	}
	q.next = q.now.Mono + mendInterval
	if m := q.current; m != nil {
		if m.patch != nil {
			q.placePatch(m)
		}
		return
	}
	damaged := q.host.Damaged()
	i := slices.IndexFunc(damaged, func(shard cluster.ShardID) bool {
		return q.host.Replica(shard).NeedsMend() && q.now.Mono >= q.failed[shard].until
	})
	if i < 0 {
		return
	}
	r := q.host.Replica(damaged[i])
	m := &mend{replica: r, depth: r.Config().Depth, sources: r.PatchSources()}
	q.env.Rand.Shuffle(len(m.sources), func(i, j int) { m.sources[i], m.sources[j] = m.sources[j], m.sources[i] })
	q.current, m.least = m, r.Inspect(func(found disk.Mend) {
		if m.rows, m.wanted = found, found.Holes(); len(m.wanted) == 0 {
			found.Finish(nil, q.endMend) // the fault has passed, or the files have only lost their names
		} else {
			q.fetchPatch(m, errors.New("no other replica answers"))
		}
	})
}

// fetchPatch asks the next source, or gives up with the last one's error.
func (q *mends) fetchPatch(m *mend, last error) {
	m.sources = slices.DeleteFunc(m.sources, func(id cluster.NodeID) bool { return q.roster.Get(id).Silent() })
	if len(m.sources) == 0 || !m.current() {
		for _, patch := range m.placed {
			patch.Discard()
		}
		m.rows.Abandon()
		q.endMend(last)
		return
	}
	source := q.roster.Get(m.sources[0]).Machine
	m.sources = m.sources[1:]
	request := wire.SnapshotRequest{
		Cluster: q.spec.ID, Source: source.ID, Shard: m.replica.Shard(), MinIndex: m.least, Only: m.wanted, Partly: true,
		Class: wire.Repair, Urgency: wire.Urgency{Safe: cluster.ReplicationFactor - 1},
	}
	q.env.Fetcher.Fetch(source, request, func(c Fetched, err error) {
		if err == nil {
			if m.state, err = replica.DecodeState(c.State); err != nil {
				c.Rows.Discard()
			}
		}
		if err != nil {
			q.fetchPatch(m, err)
			return
		}
		m.patch, m.deadline = c.Rows.(disk.Patch), q.now.Mono+patchWait
		q.placePatch(m)
	})
}

func (q *mends) placePatch(m *mend) {
	reached, fits := m.replica.AwaitPatch(&m.state)
	patch, wanted := m.patch, m.current()
	switch {
	case wanted && reached && fits:
		if m.patch, m.placed, m.wanted = nil, append(m.placed, patch), patch.Lacks(); len(m.wanted) == 0 {
			m.rows.Finish(m.placed, q.endMend)
		} else {
			q.fetchPatch(m, errors.New("some rows are damaged in every replica that answers"))
		}
	case !wanted || reached || q.now.Mono >= m.deadline:
		m.patch = nil
		patch.Discard()
		q.fetchPatch(m, errors.New("the replica's log does not reach the rows that it was sent"))
	}
}

func (q *mends) endMend(err error) {
	r, shard := q.current.replica, q.current.replica.Shard()
	if q.current = nil; err == nil {
		q.env.Log.Info("mended a damaged replica", "shard", shard)
	}
	if err == nil || q.host.Replica(shard) != r {
		delete(q.failed, shard)
		return
	}
	pause := min(max(2*q.failed[shard].pause, leastMendPause), mostMendPause)
	q.failed[shard] = setback{pause, q.now.Mono + pause}
	q.env.Log.Warn("could not mend a damaged replica; it is kept as it is", "shard", shard, "error", err, "next_try", pause)
}
