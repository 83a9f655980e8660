package roster

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// maxPast bounds the digests that a table remembers having had.
const maxPast = 256

// Digest sums up the table, so that two nodes can tell whether theirs agree.
// Machines that are Gone are left out, as each node forgets them in its own time.
func (r *Roster) Digest() uint64 {
	if r.digest == 0 {
		var b []byte
		for _, p := range r.peers {
			if p.Fenced {
				b = binary.LittleEndian.AppendUint64(b, uint64(p.ID))
			} else if !p.Gone {
				b = binary.LittleEndian.AppendUint64(b, uint64(p.ID))
				b = binary.LittleEndian.AppendUint64(b, p.Version^uint64(p.Boot))
			}
		}
		r.digest = xxhash.Sum64(b) | 1
		if len(r.past) == maxPast {
			clear(r.past)
		}
		r.past[r.digest] = r.edits
	}
	return r.digest
}

// Since returns the records that a table with some digest lacks. They are partial
// if this table once had that digest, and otherwise all.
func (r *Roster) Since(digest uint64) (list []cluster.Machine, partial bool) {
	if digest == r.Digest() {
		return nil, true
	}
	edits, partial := r.past[digest]
	for _, p := range r.peers {
		if !partial || p.edit > edits {
			list = append(list, p.Machine)
		}
	}
	return list, partial
}
