package replica

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/disk"
)

// runBytes is the size from which a run takes no more entries.
const runBytes = 1 << 20

// run is consecutive entries of one term that have left memory for the spool.
// They are applied, so only another replica can still want them.
type run struct {
	prevIndex, last, term uint64
	bytes                 int
	file                  disk.Spilled
	// entries is not nil while the run is loaded. From when loading begins until
	// it is unloaded, the run is charged to journal.loaded.
	entries []*raftpb.Entry
	charged bool
}

// runAt returns the position of the first run that ends at an index or later.
func (l *raftLog) runAt(index uint64) int {
	return sort.Search(len(l.spilled), func(i int) bool { return l.spilled[i].last >= index })
}

// trimLog frees the memory of the entries up to an index, which must be applied.
// Those after keep go to the spool, and the rest are forgotten.
func (r *Replica) trimLog(index, keep uint64) {
	l, j := &r.log, &r.host.journal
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
		next, n := &run{prevIndex: rest[0].GetIndex() - 1, term: rest[0].GetTerm()}, 0
		for ; n < len(rest) && next.bytes < runBytes && rest[n].GetTerm() == next.term; n++ {
			next.bytes += entryBytes(rest[n : n+1])
		}
		next.last = next.prevIndex + uint64(n)
		j.spilling += next.bytes
		next.file = r.host.Spool.Spill(slices.Clone(rest[:n]), func() { j.spilling -= next.bytes })
		l.spilled, l.spilledBytes, rest = append(l.spilled, next), l.spilledBytes+next.bytes, rest[n:]
	}
}

// dropRuns forgets the first n runs.
func (r *Replica) dropRuns(n int) {
	l := &r.log
	for _, old := range l.spilled[:n] {
		r.unload(old)
		old.file.Discard()
		l.prevIndex, l.prevTerm, l.spilledBytes = old.last, old.term, l.spilledBytes-old.bytes
	}
	l.spilled = dropFront(l.spilled, n)
}

// spilledFrom returns a run's entries from an index on, or nil if they are not
// loaded yet. It starts loading that run and the next.
func (r *Replica) spilledFrom(index uint64) []*raftpb.Entry {
	at := r.log.runAt(index)
	if at > 0 {
		r.unload(r.log.spilled[at-1])
	}
	for _, wanted := range r.log.spilled[at:min(at+2, len(r.log.spilled))] {
		r.load(wanted)
	}
	if found := r.log.spilled[at]; found.entries != nil {
		return found.entries[index-found.prevIndex-1:]
	}
	return nil
}

// load reads a run back if there is room. Otherwise a follower's next nudge asks again.
func (r *Replica) load(wanted *run) {
	j := &r.host.journal
	if wanted.charged || j.loaded > r.host.Memory.Log/4 {
		return
	}
	wanted.charged, j.loaded = true, j.loaded+wanted.bytes
	wanted.file.Load(func(entries []*raftpb.Entry) {
		switch {
		case !wanted.charged:
		case entries == nil:
			r.dropRuns(r.log.runAt(wanted.last + 1))
		default:
			if wanted.entries = entries; r.leader != nil {
				r.leader.pingBefore(wanted.last)
			}
		}
	})
}

func (r *Replica) unload(old *run) {
	if old.charged {
		old.entries, old.charged = nil, false
		r.host.journal.loaded -= old.bytes
	}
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
		if kept.entries != nil {
			r.unload(kept)
		}
	}
}
