package replica

import (
	"cmp"
	"slices"
	"sort"

	"github.com/gammazero/deque"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
)

// runBytes is the size from which a run takes no more entries: about one message.
const runBytes = serve.FullEntryBytes

// run is consecutive entries of one term that have left memory for the spool.
// They are applied, so only another replica can still want them.
type run struct {
	owner                 *Replica
	prevIndex, last, term uint64
	bytes                 int
	file                  disk.Spilled
	// wanted is true from when Raft asks for the run until it has been loaded.
	wanted bool
}

// spool is a node's account of the runs that are in memory.
type spool struct {
	// spilling and loading are the bytes on their way to the disk, and back.
	spilling, loading int
	// queue has the runs that are wanted, and wait for room.
	queue deque.Deque[*run]
	// open is the run that Raft is being fed, with its entries. Raft has taken them up to served.
	open    *run
	entries []*raftpb.Entry
	served  uint64
}

// runAt returns the position of the first run that ends at an index or later.
func (l *raftLog) runAt(index uint64) int {
	return sort.Search(len(l.spilled), func(i int) bool { return l.spilled[i].last >= index })
}

// trimLog frees the memory of the entries up to an index, which must be applied.
// Those after keep go to the spool, and the rest are forgotten.
func (r *Replica) trimLog(index, keep uint64) {
	l, s := &r.log, &r.host.checkpoints.spool
	r.dropRuns(l.runAt(keep + 1))
	if forget := min(index, keep); forget > l.base() {
		l.prevTerm, _ = l.term(forget)
		l.cut(forget)
		l.prevIndex = forget
	}
	if index <= l.base() {
		return
	}
	rest := l.entries[:index-l.base()]
	l.cut(index)
	for len(rest) > 0 {
		next, n := &run{owner: r, prevIndex: rest[0].GetIndex() - 1, term: rest[0].GetTerm()}, 0
		for ; n < len(rest) && next.bytes < runBytes && rest[n].GetTerm() == next.term; n++ {
			next.bytes += entry.Memory(rest[n : n+1])
		}
		next.last = next.prevIndex + uint64(n)
		s.spilling += next.bytes
		next.file = r.host.Spool.Spill(slices.Clone(rest[:n]), func() { s.spilling -= next.bytes })
		l.spilled, l.spilledBytes, rest = append(l.spilled, next), l.spilledBytes+next.bytes, rest[n:]
	}
}

// dropRuns forgets the first n runs.
func (r *Replica) dropRuns(n int) {
	l := &r.log
	for _, old := range l.spilled[:n] {
		old.wanted = false
		old.file.Discard()
		l.prevIndex, l.prevTerm, l.spilledBytes = old.last, old.term, l.spilledBytes-old.bytes
	}
	l.spilled = fifo.Drop(l.spilled, n)
}

// readSpilled returns entries of one run from an index on, as many as take picks.
// Unless the run is being fed to Raft it returns nil, and has the run loaded.
func (r *Replica) readSpilled(index uint64, take func([]*raftpb.Entry) []*raftpb.Entry) []*raftpb.Entry {
	s, found := &r.host.checkpoints.spool, r.log.spilled[r.log.runAt(index)]
	if found == s.open {
		entries := take(s.entries[index-found.prevIndex-1:])
		s.served = index + uint64(len(entries)) - 1
		return entries
	}
	if !found.wanted {
		found.wanted = true
		s.queue.PushBack(found)
	}
	return nil
}

// loadRuns starts to read the wanted runs that there is room for.
func (h *Host) loadRuns() {
	for s := &h.checkpoints.spool; s.queue.Len() > 0 && s.loading <= h.Memory.Log/4; {
		if next := s.queue.PopFront(); next.wanted {
			s.loading += next.bytes
			next.file.Load(next.onLoaded)
		}
	}
}

// onLoaded sends a run to the followers that can take it now, and keeps nothing.
// A cache of runs would fill with those that were read for a follower that stalled.
func (run *run) onLoaded(entries []*raftpb.Entry) {
	r, s, wanted := run.owner, &run.owner.host.checkpoints.spool, run.wanted
	run.wanted, s.loading = false, s.loading-run.bytes
	switch {
	case !wanted: // it was dropped meanwhile
	case entries == nil:
		r.dropRuns(r.log.runAt(run.last + 1))
	case r.leader != nil:
		s.open, s.entries = run, entries
		for i := range r.leader.replication.Followers {
			if f := &r.leader.replication.Followers[i]; f.ID != r.ID() && f.Present() && !f.Move.Fetching() && f.Match < run.last {
				r.leader.feed(f)
			}
		}
		r.leader.rescue.Flush()
		s.open, s.entries = nil, nil
	}
}

// feed has Raft send a follower all that it will of the open run, and ask for the
// next. Raft sends one append for each answer to a heartbeat.
func (l *leader) feed(f *follower) {
	s := &l.r.host.checkpoints.spool
	_, probing := l.r.raft.Progress(f.ID)
	for s.served = 0; ; {
		before := s.served
		l.replication.Resend(f)
		if probing || s.served <= before {
			return
		}
	}
}

// wantedFrom returns the indexes after which other members need the log: lagging
// for any that does, and keep for those that it is worth the spool.
func (r *Replica) wantedFrom() (lagging, keep uint64) {
	if r.leader != nil {
		r.leader.followCatchUps()
	}
	last := r.log.last()
	lagging, keep = last, cmp.Or(r.log.keepFrom, last)
	if r.leader == nil {
		keep = r.log.floor.lower(keep, r.now())
	} else {
		var spooled uint64
		lagging, spooled = r.leader.replication.WantedFrom()
		keep = min(keep, spooled)
	}
	if !r.host.replication.Cramped {
		keep = r.rescue.KeepForSpare(keep)
	}
	if !r.host.replication.Cramped && r.Unreadable() {
		keep = min(keep, r.log.prevIndex) // it can give no snapshot, and the only sound rows may be a laggard's
	}
	// A follower's spool only saves a second snapshot, should it come to lead.
	if r.host.Disk.Free() < int64(r.host.Memory.Log) || (r.host.replication.Cramped && r.leader == nil) {
		return min(lagging, keep), last
	}
	return min(lagging, keep), keep
}

// tidySpool forgets the runs that nobody wants any more.
func (r *Replica) tidySpool() {
	if len(r.log.spilled) > 0 {
		_, keep := r.wantedFrom()
		r.dropRuns(r.log.runAt(keep + 1))
	}
}

// SetRoom takes the bytes that the disk can spare before the machine is nearly full. One trim may
// spool all the log in memory. With less room than that, only what a voter needs is spooled.
func (h *Host) SetRoom(bytes int64) {
	was := h.replication.Cramped
	if h.replication.Cramped = bytes < int64(h.Memory.Log); h.replication.Cramped && !was {
		for _, r := range h.ordered {
			r.tidySpool()
		}
	}
}
