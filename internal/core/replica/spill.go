package replica

import (
	"slices"
	"sort"

	"github.com/gammazero/deque"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/disk"
)

// runBytes is the size from which a run takes no more entries: about one message.
const runBytes = fullEntryBytes

// run is consecutive entries of one term that have left memory for the spool.
// They are applied, so only another replica can still want them.
type run struct {
	prevIndex, last, term uint64
	bytes                 int
	file                  disk.Spilled
	owner                 *Replica
	state                 runState
	// entries is not nil while the run is loaded.
	entries []*raftpb.Entry
}

type runState uint8

// A run counts in spool.loaded while it is loading or loaded.
const (
	onDisk runState = iota
	queued
	loading
	loaded
)

// spool is a node's account of the runs that take memory, in bytes.
type spool struct {
	spilling, loaded int
	// queue has the runs that are wanted, and wait for room.
	queue deque.Deque[*run]
}

// runAt returns the position of the first run that ends at an index or later.
func (l *raftLog) runAt(index uint64) int {
	return sort.Search(len(l.spilled), func(i int) bool { return l.spilled[i].last >= index })
}

// trimLog frees the memory of the entries up to an index, which must be applied.
// Those after keep go to the spool, and the rest are forgotten.
func (r *Replica) trimLog(index, keep uint64) {
	l, s := &r.log, &r.host.journal.spool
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
			next.bytes += entryBytes(rest[n : n+1])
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
		old.unload()
		old.file.Discard()
		l.prevIndex, l.prevTerm, l.spilledBytes = old.last, old.term, l.spilledBytes-old.bytes
	}
	l.spilled = dropFront(l.spilled, n)
}

// readSpilled returns entries of one run from an index on, as many as take picks,
// or nil if they must be loaded first. It reads one run ahead, and a run leaves
// memory with its last entry.
func (r *Replica) readSpilled(index uint64, take func([]*raftpb.Entry) []*raftpb.Entry) (entries []*raftpb.Entry) {
	h, runs := r.host, r.log.spilled[r.log.runAt(index):]
	for _, wanted := range runs[:min(2, len(runs))] {
		if wanted.state == onDisk {
			wanted.state = queued
			h.journal.spool.queue.PushBack(wanted)
		}
	}
	if found := runs[0]; found.state == loaded {
		if entries = take(found.entries[index-found.prevIndex-1:]); index+uint64(len(entries)) > found.last {
			found.unload()
		}
	}
	return entries
}

// loadRuns starts to read the queued runs that there is room for.
func (h *Host) loadRuns() {
	for s := &h.journal.spool; s.queue.Len() > 0 && s.loaded <= max(h.Memory.Log/4, runBytes); {
		if next := s.queue.PopFront(); next.state == queued {
			next.state, s.loaded = loading, s.loaded+next.bytes
			next.file.Load(next.onLoaded)
		}
	}
}

func (run *run) onLoaded(entries []*raftpb.Entry) {
	switch r := run.owner; {
	case run.state != loading: // it was dropped meanwhile
	case entries == nil:
		r.dropRuns(r.log.runAt(run.last + 1))
	default:
		if run.state, run.entries = loaded, entries; r.leader != nil {
			r.leader.pingBefore(run.last)
		}
	}
}

func (run *run) unload() {
	if run.state >= loading {
		run.owner.host.journal.spool.loaded -= run.bytes
	}
	run.state, run.entries = onDisk, nil
}

// pingBefore has Raft send again to the followers that lack an entry.
func (l *leader) pingBefore(index uint64) {
	for i := range l.followers {
		if f := &l.followers[i]; f.id != l.r.ID() && f.present() && f.copyFrom == 0 && f.match < index {
			l.ping(f)
		}
	}
}

// tidySpool unloads the runs that a reader may have left behind, and forgets
// those that nobody wants any more.
func (r *Replica) tidySpool() {
	if len(r.log.spilled) == 0 {
		return
	}
	_, keep := r.wantedFrom()
	r.dropRuns(r.log.runAt(keep + 1))
	for _, kept := range r.log.spilled {
		if kept.state == loaded {
			kept.unload()
		}
	}
}
