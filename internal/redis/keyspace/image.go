package keyspace

import (
	"math"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// Shifted moves an expiry to another scale. Never stays never, and nothing else becomes that.
func Shifted(at, by cluster.Millis) cluster.Millis {
	if at <= 0 {
		return at
	}
	return max(min(at, math.MaxInt64-max(by, 0))+by, 1)
}

// Enter has commands on an image go by the time of the shard with some hash, until they come to another.
func (x *Access) Enter(hash uint64) {
	if x.CrossShard != nil {
		x.enterImage(hash)
	}
}

// enterImage is apart from Enter so that the compiler inlines that, which every read of a head calls.
func (x *Access) enterImage(hash uint64) {
	if m := x.CrossShard.Image; m != nil {
		if now, lead, apart := m.Enter(hash); apart {
			x.Now, x.Lead = now, lead
		}
	}
}

// TimeAt returns the time of the shard with some hash, whichever the commands have come to last.
func (x *Access) TimeAt(hash uint64) cluster.Millis {
	if m := x.foreignImage(); m != nil {
		if now, _, apart := m.TimeOf(hash); apart {
			return now
		}
	}
	return x.Now
}

// LacksRows reports whether the running command has missed a row of its image, so that its result is thrown away.
func (x *Access) LacksRows() bool {
	m := x.foreignImage()
	return m != nil && m.Lacking()
}

// stampFor returns the request's stamp in the shard of a hash.
func (x *Access) stampFor(hash uint64) uint64 {
	if m := x.foreignImage(); m != nil {
		_, stamp := m.ShardOf(hash)
		return stamp
	}
	return x.Stamp
}

// FirstHashOf returns the first hash in the shard of another.
func (x *Access) FirstHashOf(hash uint64) uint64 {
	if m := x.foreignImage(); m != nil {
		first, _ := m.ShardOf(hash)
		return first
	}
	return RowHash(x.Span.Lo)
}

// atHand reports whether a span's rows can be read without fetching them from another shard.
func (x *Access) atHand(span rows.Span) bool {
	m := x.foreignImage()
	return m == nil || m.Covers(span)
}

// Image is a partial copy of several shards' rows, which a request reads through its Tx. A row that it lacks reads as absent,
// and the request's result is then thrown away. The shards may be in different cells, and so have different times.
type Image interface {
	// ShardOf returns the first hash of the shard with some hash, and the request's stamp there.
	ShardOf(hash uint64) (first, stamp uint64)
	// Covers reports whether the image has all of a span's rows.
	Covers(span rows.Span) bool
	// Lacking reports whether the running command has missed a row.
	Lacking() bool
	// TimeOf returns the time and lead of the shard with some hash. It reports false if all shards share one time.
	TimeOf(hash uint64) (now, lead cluster.Millis, apart bool)
	// Enter is TimeOf, and makes that shard the one that Shift is about. It comes before each use of a key, with the key's tag.
	Enter(hash uint64) (now, lead cluster.Millis, apart bool)
	// Shift returns how far that shard's time is ahead of the image's own.
	Shift() cluster.Millis
	// NoteAdded takes the bytes that the change with some index has added, since each shard counts its own.
	NoteAdded(change, bytes int)
}

// foreignImage returns the image that the request runs on, or nil.
func (x *Access) foreignImage() Image {
	if x.CrossShard == nil {
		return nil
	}
	return x.CrossShard.Image
}
