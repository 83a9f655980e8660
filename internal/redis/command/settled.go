package command

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A gateway numbers its hidden tokens. Now and then it tells each shard that it has used which of them are settled: it has answered
// their writes, and will never send them again. The shard keeps that in a row for the gateway, which only the sweep reads.
// Such a report stays true for good, so it does not matter if one is lost, comes late, or stays behind in a split.

// Settled says that a gateway's tokens at some Hashes, with numbers under Below, are settled, but for those that are Open.
type Settled struct {
	Hashes cluster.HashRange
	Below  uint64
	Open   []uint64
}

// Body returns the request that tells a shard.
func (s Settled) Body(gateway uint64) []byte {
	numbers := codec.AppendUints(codec.AppendUints(nil, s.Hashes.First, s.Hashes.Last, s.Below, uint64(len(s.Open))), s.Open...)
	return Body(Args{[]byte("_settled"), binary.BigEndian.AppendUint64(nil, gateway), numbers})
}

func (s Settled) covers(hash, number uint64) bool {
	return s.Hashes.Has(hash) && number < s.Below && !slices.Contains(s.Open, number)
}

// decodeSettled returns a report that covers nothing, if the bytes are not a whole one.
func decodeSettled(b []byte) Settled {
	r := codec.NewReader(b)
	s := Settled{Hashes: cluster.HashRange{First: r.Uint(), Last: r.Uint()}, Below: r.Uint()}
	for range r.Count(1) {
		s.Open = append(s.Open, r.Uint())
	}
	if r.Err() != nil {
		return Settled{}
	}
	return s
}

func settledName(gateway []byte) []byte { return append([]byte{keyspace.OfNote, 'g'}, gateway...) }

// noteSettled is "_settled gateway numbers". The row outlasts any reprieve of a token that it covers.
func noteSettled(x *Request, args Args) error {
	row, err := x.ShardRow(settledName(args[1]))
	if err != nil {
		return err
	}
	row.Kind, row.Payload = keyspace.StringKind, args[2]
	row.Expiry = x.Now.Add(LongestDoubt)
	x.PutExcused(&row)
	return x.OK()
}

func init() {
	RegisterHidden("_spent", 3, Write|PassesDoor, KeyRange{}, dropRecordedReply)
}

// spentReply takes the place of a reply that nobody needs any more.
const spentReply = "-TOKENUSED This request has been answered\r\n"

// SpentBody returns the request that has a shard drop the reply in a settled token's record, and the record's hash.
// The key is the write's TokenKey. It needs cluster.Format9.
func SpentBody(token, key []byte) (body []byte, hash uint64) {
	hash = cluster.Hash(key)
	return Body(Args{[]byte("_spent"), token, binary.BigEndian.AppendUint64(nil, hash)}), hash
}

// dropRecordedReply is "_spent token hash". The rest of the record stays, so a late attempt at its write still changes nothing.
func dropRecordedReply(x *Request, args Args) error {
	if !IsDated(args[1]) || len(args[2]) != hashLen {
		return ErrMalformed
	}
	h, err := x.LoadHead(tokenHead(args[1], binary.BigEndian.Uint64(args[2])))
	if err != nil {
		return err
	}
	if h.Exists() && len(h.Payload) > digestLen+1+len(spentReply) {
		h.Payload = slices.Concat(h.Payload[:digestLen+1], []byte(spentReply))
		x.PutExcused(&h)
	}
	return x.OK()
}

// isSettled reports whether the gateway of a dated token has said that it is.
func isSettled(x *Request, h *keyspace.Head) bool {
	token := h.Name[1:]
	gatewayText, numberText, _ := strings.Cut(string(token[len(datedPrefix)+birthLen:]), ":")
	gateway, err := strconv.ParseUint(gatewayText, 16, 64)
	if err != nil {
		return false
	}
	number, err := strconv.ParseUint(numberText, 16, 64)
	if err != nil {
		return false
	}
	row, err := x.ShardRow(settledName(binary.BigEndian.AppendUint64(nil, gateway)))
	return err == nil && decodeSettled(row.Payload).covers(h.Hash, number)
}
