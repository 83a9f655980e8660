// Package eval is the contract between replication and the commands. Only a
// shard's leader evaluates a request; what it replicates is the changed rows
// and the reply. So evaluation need not be repeatable, and followers read nothing.
package eval

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// Limits that an Evaluator must keep, by refusing the request in its reply.
const (
	// MaxChangeBytes bounds Tx.Size after one request.
	MaxChangeBytes = 24 << 20
	// MaxReplyBytes bounds one request's reply.
	MaxReplyBytes = 20 << 20
)

// Evaluator gives requests their meaning. It is called from one goroutine, and
// holds up every shard of its node while it runs.
type Evaluator interface {
	// Evaluate runs one request atomically and returns its reply, which the
	// caller keeps. The body is untrusted, stays valid, and may be kept in rows.
	// It must touch no row outside Span, and write none unless Writable.
	Evaluate(c *Call, body []byte) (reply []byte)
	// Sweep deletes expired keys, looking at about limit keys from the row key
	// from on. It returns where to go on, or nil at the end of the shard. It
	// lowers NextExpiry for each key that it looks at and leaves.
	Sweep(c *Call, from []byte, limit int) (next []byte)
}

// Call is one request's view of its shard.
type Call struct {
	Tx       rows.Tx
	Span     rows.Span
	Writable bool
	// Now is the shard's time.
	Now cluster.Millis
	// Start is when a lifetime begins, if that is after Now, which may trail.
	Start cluster.Millis
	// Stamp differs for every write to the shard, and only grows.
	Stamp uint64
	// Keys is the number of keys that the shard held before the request.
	Keys int64

	Effects
}

// Effects is what an Evaluator reports beside the changed rows.
type Effects struct {
	// AddedKeys and AddedBytes are the growth in keys and in the bytes of row
	// keys and values. They may be negative.
	AddedKeys, AddedBytes int64
	// NextExpiry is the earliest expiry time that the request stored, or zero.
	NextExpiry cluster.Millis
	// Expired is the latest expiry time of any key that the request took for
	// expired, or zero. A read is not answered until the log has passed that time.
	Expired cluster.Millis
}
