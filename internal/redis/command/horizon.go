package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A gateway repeats a write with a hidden token for as long as an outage lasts, which may be longer than any lifetime.
// So from cluster.Format8 on, the token is dated: its name says when it was born. Three rules then keep a write from applying twice,
// whatever any clock does:
//
//  1. A dated token counts until it is swept, also after it has expired.
//  2. The sweep removes a token only if its gateway is done with it (settled.go), or if it was born at or before the shard's horizon.
//     The horizon never goes back. The sweep puts off any other token.
//  3. A request whose token has no record, and was born at or before the horizon, is refused.
//
// So the horizon is only for the tokens of a gateway that is gone. It moves in steps, to LongestDoubt before the last step.
// A shard takes no step during an outage, so its first step afterwards does not count the outage.

// LongestDoubt is how long a shard that serves keeps a token for a gateway that does not come back to it.
const LongestDoubt = 24 * time.Hour

const (
	datedPrefix = HiddenPrefix + "@"
	birthLen    = 8
	horizonStep = time.Minute
	// The sweep puts a token off by its age, but by no more than longestReprieve.
	longestReprieve = LongestDoubt / 4
)

var (
	horizonName = []byte{keyspace.OfNote, 'h'}
	errTooOld   = keyspace.PastLimit("the gateway's token is older than its shard remembers")
)

// bornAt returns the birth of a dated token, and zero for any other.
func bornAt(token []byte) cluster.Millis {
	date, dated := bytes.CutPrefix(token, []byte(datedPrefix))
	if !dated || len(date) < birthLen {
		return 0
	}
	return cluster.Millis(binary.BigEndian.Uint64(date))
}

// IsDated reports whether a token is dated. Its request is always the same, so only the first key's tag can have its record.
func IsDated(token []byte) bool { return bornAt(token) != 0 }

// tokenBirth is zero unless the head is a dated token's.
func tokenBirth(h *keyspace.Head) cluster.Millis {
	if !h.IsToken() {
		return 0
	}
	return bornAt(h.Name[1:])
}

// horizon is a shard's, in a row at its first hash.
type horizon struct {
	row         keyspace.Head
	at, movedAt cluster.Millis
}

func loadHorizon(x *Request) (horizon, error) {
	row, err := x.ShardRow(horizonName)
	r := codec.NewReader(row.Payload)
	return horizon{row, cluster.Millis(r.Uint()), cluster.Millis(r.Uint())}, err
}

// move takes a step if one is due.
func (z *horizon) move(x *Request) {
	if x.Now < z.movedAt.Add(horizonStep) {
		return
	}
	z.at = max(z.at, z.movedAt.Add(-LongestDoubt))
	z.row.Kind, z.row.Payload = keyspace.StringKind, codec.AppendUints(nil, uint64(z.at), uint64(x.Now))
	x.Save(&z.row)
}

// mayForget reports whether a dated token is no longer needed.
func mayForget(x *Request, h *keyspace.Head) bool {
	z, err := loadHorizon(x)
	return err == nil && (tokenBirth(h) <= z.at || isSettled(x, h))
}

// reprieve is for a sweep that has come to a dated token. Unless the token may be forgotten, it gets a later expiry, so that the sweep leaves it.
func reprieve(x *Request, h keyspace.Head) {
	z, err := loadHorizon(x)
	if err == nil {
		z.move(x)
	}
	row := h.AppendKey(nil)
	if mayForget(x, &h) || x.LockedOut(row) || !x.Span.Contains(row) {
		return
	}
	err = x.ReadHead(&h)
	if err != nil || h.Size == 0 || h.Exists() {
		return
	}
	h.Record = h.Stored
	h.Expiry = x.Now.Add(min(max(x.Now.Sub(tokenBirth(&h)), HiddenTokenLife), longestReprieve))
	x.PutExcused(&h)
}

// findDated is Once.find for a dated token. On an image, the shard has admitted the token when it handed out its row.
func findDated(x *Request, token, key []byte) (keyspace.Head, error) {
	h, err := x.LoadHead(tokenHead(token, cluster.Hash(key)))
	h.Record = h.Stored
	if err != nil || x.image() != nil {
		return h, err
	}
	return h, admitToken(x, &h)
}

// admitToken refuses the whole request if a head is a dated token whose record may have been swept.
func admitToken(x *Request, h *keyspace.Head) error {
	if tokenBirth(h) == 0 || h.Size > 0 {
		return nil
	}
	z, err := loadHorizon(x)
	if err != nil || tokenBirth(h) > z.at {
		return err
	}
	x.Refused = cmp.Or(x.Refused, errTooOld)
	return errTooOld
}

// TokenTooOld reports whether a reply is that refusal.
func TokenTooOld(reply []byte) bool {
	return len(reply) > 0 && resp.Kind(reply[0]) == resp.Failure && bytes.Equal(reply, resp.AppendError(nil, errTooOld))
}
