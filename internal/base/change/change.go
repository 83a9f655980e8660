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
	// Lead is how far Date and the records' dates are ahead of the shard's running time. HasLead is false below cluster format 9.
	Lead    cluster.Millis
	HasLead bool
	// Followed means that a follower has made it. It may be only one shard's share of its source's transaction. It needs cluster format 9.
	Followed bool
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

// Mark tells a change from any other that a shard may give the same Number after it has gone back to an earlier state.
type Mark struct {
	_           struct{} `cbor:",toarray"`
	Number, Sum uint64
}

// Mark returns the change's.
func (c *Change) Mark() Mark { return Mark{Number: c.Number, Sum: c.Index<<42 ^ uint64(c.Date)} }

// These flags say what a change's header has beside its numbers, and whether it is Followed.
const (
	withPart = 1 << iota
	withLead
	followed
)

// Append encodes the change.
func (c *Change) Append(dst []byte) []byte {
	return append(c.AppendHeader(dst, len(c.Records)), c.Records...)
}

// AppendHeader encodes all of a change but its records, which have some length and must follow.
func (c *Change) AppendHeader(dst []byte, recordsLen int) []byte {
	flags := withPart*codec.Flag(c.Part != nil) | withLead*codec.Flag(c.HasLead) | followed*codec.Flag(c.Followed)
	dst = codec.AppendUints(dst, uint64(c.Shard), c.Number, c.Index, uint64(c.Date), flags)
	if c.HasLead {
		dst = codec.AppendUints(dst, codec.Signed(int64(c.Lead)))
	}
	if p := c.Part; p != nil {
		dst = codec.AppendUints(dst, p.ID.Session, p.ID.Number, uint64(p.Home), p.LockedAt, uint64(len(p.Others)))
		for _, shard := range p.Others {
			dst = codec.AppendUints(dst, uint64(shard))
		}
	}
	return codec.AppendUints(dst, uint64(recordsLen))
}

// MarkOf returns the Mark of an encoded change, of which it needs only the header.
func MarkOf(encoded []byte) Mark {
	r := codec.NewReader(encoded)
	c := readNumbers(&r)
	return c.Mark()
}

// WithoutLead takes the start of an encoded change, with at least its header, and returns that as it would be below cluster format 9.
func WithoutLead(start []byte) []byte {
	r := codec.NewReader(start)
	c, flags := readNumbers(&r), r.Uint()
	if flags&withLead == 0 {
		return start
	}
	r.Int()
	header := codec.AppendUints(nil, uint64(c.Shard), c.Number, c.Index, uint64(c.Date), flags&withPart)
	return append(header, r.Take(uint64(r.Len()))...)
}

func readNumbers(r *codec.Reader) Change {
	return Change{Shard: cluster.ShardID(r.Uint()), Number: r.Uint(), Index: r.Uint(), Date: cluster.Millis(r.Uint())}
}

// Read takes a change off a reader. Its records are part of the reader's buffer.
func Read(r *codec.Reader) Change {
	c := readNumbers(r)
	flags := r.Uint()
	if flags > withPart|withLead|followed {
		r.Fail()
	}
	c.Followed = flags&followed != 0
	if flags&withLead != 0 {
		c.Lead, c.HasLead = cluster.Millis(r.Int()), true
	}
	if flags&withPart != 0 {
		c.Part = &Part{ID: readTxnID(r), Home: cluster.ShardID(r.Uint()), LockedAt: r.Uint()}
		for range r.Count(1) {
			c.Part.Others = append(c.Part.Others, cluster.ShardID(r.Uint()))
		}
	}
	c.Records = r.Bytes()
	return c
}

func readTxnID(r *codec.Reader) wire.TxnID { return wire.TxnID{Session: r.Uint(), Number: r.Uint()} }
