// Package change is the form in which writes leave a shard for the feed. It names keys and values, and no rows,
// so that any cluster, Redis or warehouse can take it. Shards and the feed's files store these encodings.
package change

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// MaxRecordsBytes bounds a change's Records, so that it fits one reply. A request that changes more is Lost.
const MaxRecordsBytes = 18 << 20

// Change is all that one request did in one shard.
type Change struct {
	Shard cluster.ShardID
	// Number rises by one with each change of the shard. It leaps where the shard's feed begins, or begins again.
	Number uint64
	// Index is that of its log entry. For one hash it rises through splits and recoveries, so it says whether a backup has the change.
	Index uint64
	// Date is when its leader evaluated it.
	Date cluster.Millis
	// Part is nil unless the request was a transaction across shards.
	Part *Part
	// Records are from AppendRecord. A part of a transaction that only read has none.
	Records []byte
}

// Part ties a change to the others of its transaction.
type Part struct {
	ID   wire.TxnID
	Home cluster.ShardID
	// LockedAt is the log entry in which the transaction took its last lock in this shard.
	// No change in a later entry, and before this part, has touched any of its keys.
	LockedAt uint64
	// Others has the other shards with a part. Only the part in the home lists them.
	Others []cluster.ShardID
}

// Append encodes the change.
func (c *Change) Append(dst []byte) []byte {
	return append(c.AppendHeader(dst, len(c.Records)), c.Records...)
}

// AppendHeader encodes all of a change but its records, which have some length and must follow.
func (c *Change) AppendHeader(dst []byte, recordsLen int) []byte {
	dst = codec.AppendUints(dst, uint64(c.Shard), c.Number, c.Index, uint64(c.Date), codec.Flag(c.Part != nil))
	if p := c.Part; p != nil {
		dst = codec.AppendUints(dst, p.ID.Session, p.ID.Number, uint64(p.Home), p.LockedAt, uint64(len(p.Others)))
		for _, shard := range p.Others {
			dst = codec.AppendUints(dst, uint64(shard))
		}
	}
	return codec.AppendUints(dst, uint64(recordsLen))
}

// Read takes a change off a reader. Its records are part of the reader's buffer.
func Read(r *codec.Reader) Change {
	c := Change{Shard: cluster.ShardID(r.Uint()), Number: r.Uint(), Index: r.Uint(), Date: cluster.Millis(r.Uint())}
	if r.Bool() {
		c.Part = &Part{ID: readTxnID(r), Home: cluster.ShardID(r.Uint()), LockedAt: r.Uint()}
		for range r.Count(1) {
			c.Part.Others = append(c.Part.Others, cluster.ShardID(r.Uint()))
		}
	}
	c.Records = r.Bytes()
	return c
}

func readTxnID(r *codec.Reader) wire.TxnID { return wire.TxnID{Session: r.Uint(), Number: r.Uint()} }
