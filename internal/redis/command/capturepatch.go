package command

import (
	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A request may change only a few bytes of a long string, or only its expiry. From cluster.Format9 on, its record is then
// Edited, with a SETRANGE for each run of changed bytes. So a SETBIT does not ship its whole bitmap.

const (
	// LeastPatchedBytes is the length from which a string may get such a record. A shorter one's is always Entire.
	LeastPatchedBytes = 16 << 10
	// patchOverhead is about what a SETRANGE takes beside its key and its bytes.
	patchOverhead = 24
)

// patch is update for a command that changes a part of a string, and never shortens it.
func (x *Request) patch(h *keyspace.Head, value []byte) {
	x.update(h, value)
	x.NotePartial(h)
}

// patchesStrings reports whether the shards' format allows such records.
func (x *Request) patchesStrings() bool {
	if m := x.image(); m != nil {
		return m.settings&imagePatchesStrings != 0
	}
	return x.Feeding && x.Format >= cluster.Format9
}

// patchRecord returns the record of a long string that has only been patched. It reports false if the whole value is about as short.
func (x *Request) patchRecord(h *changedHead) (change.Record, bool) {
	was := h.first.Was
	if h.replaced || h.first.Lapsed || was.Kind != keyspace.StringKind || len(was.Payload) < LeastPatchedBytes || !x.patchesStrings() {
		return change.Record{}, false
	}
	commands := appendPatches(nil, h.Name, was.Payload, h.Payload)
	x.Enter(h.Hash)
	r := h.record(change.Edited, x.Lead)
	r.Body = commands
	return r, len(commands) < len(h.Payload)/2
}

// appendPatches adds the commands that turn a string into another, which is no shorter. It stops once they are half as long as that.
func appendPatches(dst, key, old, value []byte) []byte {
	differs := func(at int) bool {
		if at < len(old) {
			return value[at] != old[at]
		}
		return value[at] != 0 || at == len(value)-1 // SETRANGE pads with zeros
	}
	// One command is shorter than two if fewer equal bytes lie between them.
	mostEqual := patchOverhead + len(key)
	for start := commonPrefix(old, value); start < len(value) && len(dst) < len(value)/2; start++ {
		if !differs(start) {
			continue
		}
		last := start
		for at := start + 1; at < len(value) && at-last <= mostEqual; at++ {
			if differs(at) {
				last = at
			}
		}
		dst = Append(dst, []byte("setrange"), key, keyspace.Number(start), value[start:last+1])
		start = last
		if last < len(old) {
			start += commonPrefix(old[last+1:], value[last+1:])
		}
	}
	return dst
}

// commonPrefix returns how many bytes two strings share at their starts, to the last whole block.
func commonPrefix(a, b []byte) (n int) {
	const block = 256
	for n+block <= min(len(a), len(b)) && string(a[n:n+block]) == string(b[n:n+block]) {
		n += block
	}
	return n
}
