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
//  2. The sweep removes only tokens that were born at or before the shard's horizon, which never goes back.
//  3. A request whose token has no record, and was born at or before the horizon, is refused.
//
// The horizon moves in steps, to a lifetime before the last step. A shard takes no step during an outage, and its first one
// afterwards passes no token that was alive when the outage began. So a gateway has the time of one more step for its retry.

const (
	datedPrefix = HiddenPrefix + "@"
	horizonStep = time.Minute
)

var (
	horizonName = []byte{keyspace.OfNote, 'h'}
	errTooOld   = keyspace.PastLimit("the gateway's token is older than its shard remembers")
)

// bornAt returns the birth of a dated token, and zero for any other.
func bornAt(token []byte) cluster.Millis {
	date, dated := bytes.CutPrefix(token, []byte(datedPrefix))
	if !dated || len(date) < 8 {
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

func (z *horizon) mayMove(now cluster.Millis) bool { return now >= z.movedAt.Add(horizonStep) }

// moveHorizon takes a step if one is due, for a sweep that has come to a dated token.
func moveHorizon(x *Request) {
	z, err := loadHorizon(x)
	if err != nil || !z.mayMove(x.Now) {
		return
	}
	at := max(z.at, z.movedAt.Add(-HiddenTokenLife))
	z.row.Kind, z.row.Payload = keyspace.StringKind, codec.AppendUints(nil, uint64(at), uint64(x.Now))
	x.Save(&z.row)
}

// awaitsHorizon reports whether a head is a dated token that the sweep can neither remove nor move the horizon for.
func awaitsHorizon(x *Request, h *keyspace.Head) bool {
	if tokenBirth(h) == 0 {
		return false
	}
	z, err := loadHorizon(x)
	return err != nil || (tokenBirth(h) > z.at && !z.mayMove(x.Now))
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
