// Package change is the form in which writes leave a shard for the feed. It names keys and values, and no rows,
// so that any cluster, Redis or warehouse can take it. Shards and the feed's files store these encodings.
package change

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Change is all that one request did in one shard.
type Change struct {
	Shard cluster.ShardID
	// Number counts the shard's changes from one, with none left out.
	Number uint64
	// BornAfter is set in the first change of a shard that a split has made. It is the Number of the parent's last change before that split.
	BornAfter uint64
	// Index is that of its log entry. For one hash it rises through splits and recoveries, so it says whether a backup has the change.
	Index uint64
	// Date is its entry's.
	Date cluster.Millis
	// Part is nil unless the request was a transaction across shards.
	Part *Part
	// Records are from AppendRecord. A part of a transaction that only read has none.
	Records []byte
}

// Part ties a change to the others of its transaction.
type Part struct {
	ID wire.TxnID
	// LockedAfter is the Number of the shard's last change when the transaction took its locks there.
	LockedAfter uint64
	// Shards has every shard with a part. Only the part in the transaction's home lists them.
	Shards []cluster.ShardID
}

// Append encodes the change.
func (c *Change) Append(dst []byte) []byte {
	dst = codec.AppendUints(dst, uint64(c.Shard), c.Number, c.BornAfter, c.Index, uint64(c.Date), codec.Flag(c.Part != nil))
	if p := c.Part; p != nil {
		dst = codec.AppendUints(dst, p.ID.Session, p.ID.Number, p.LockedAfter, uint64(len(p.Shards)))
		for _, shard := range p.Shards {
			dst = codec.AppendUints(dst, uint64(shard))
		}
	}
	return codec.AppendBytes(dst, c.Records)
}

// Read takes a change off a reader. Its records are part of the reader's buffer.
func Read(r *codec.Reader) Change {
	c := Change{Shard: cluster.ShardID(r.Uint()), Number: r.Uint(), BornAfter: r.Uint(), Index: r.Uint(), Date: cluster.Millis(r.Uint())}
	if r.Bool() {
		c.Part = &Part{ID: wire.TxnID{Session: r.Uint(), Number: r.Uint()}, LockedAfter: r.Uint()}
		for range r.Count(1) {
			c.Part.Shards = append(c.Part.Shards, cluster.ShardID(r.Uint()))
		}
	}
	c.Records = r.Bytes()
	return c
}
