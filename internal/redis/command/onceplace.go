package command

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A transaction's reply has an OK for its ONCE, and a repeat may have that command in another place, as the Go client does.
// So the OK is moved. If the reply does not show which one that is, a second record does.

// PlaceToken returns the token of that record.
func PlaceToken(token []byte) []byte {
	sum := sha256.Sum256(token)
	return sum[:digestLen]
}

// execReply is the reply to a transaction, taken apart.
type execReply struct {
	body  []byte
	items [][]byte
	// runs counts the runs of OKs, of which the last ends at lastOK. Within a run, any one will do.
	runs, lastOK int
}

func cutExecReply(reply []byte) (e execReply) {
	_, e.body, _ = bytes.Cut(reply, []byte{'\n'})
	for item, rest, err := resp.Cut(e.body); err == nil; item, rest, err = resp.Cut(rest) {
		if at := len(e.items); string(item) == resp.OK {
			if e.runs == 0 || e.lastOK != at-1 {
				e.runs++
			}
			e.lastOK = at
		}
		e.items = append(e.items, item)
	}
	return e
}

// recordPlace follows the saving of a transaction's record.
func (o *Once) recordPlace(x *Request, token *keyspace.Head, reply []byte) error {
	if cutExecReply(reply).runs < 2 {
		return nil
	}
	h, err := x.LoadHead(tokenHead(PlaceToken(o.Token), token.Hash))
	if err == nil {
		// It has a digest, a protocol and a reply, as any token's record must.
		h.Kind, h.Expiry, h.Payload = keyspace.StringKind, token.Expiry, binary.AppendUvarint(make([]byte, digestLen+1), uint64(o.place))
		x.Save(&h)
	}
	return err
}

// restorePlace moves the OK in a recorded reply to where this request has its ONCE.
func (o *Once) restorePlace(x *Request, token *keyspace.Head, reply []byte) error {
	if isInDoubt(token) {
		return nil
	}
	e := cutExecReply(reply)
	from := uint64(e.lastOK)
	if e.runs > 1 {
		h, err := x.LoadHead(tokenHead(PlaceToken(o.Token), token.Hash))
		if err != nil || len(h.Payload) <= digestLen+1 { // an earlier release has left none
			return err
		} else if isInDoubt(&h) {
			return ErrTokenInDoubt
		}
		from, _ = binary.Uvarint(h.Payload[digestLen+1:])
	}
	if e.runs == 0 || max(from, uint64(o.place)) >= uint64(len(e.items)) {
		return keyspace.ErrBadRow
	}
	ok := e.items[from]
	copy(e.body, bytes.Join(slices.Insert(slices.Delete(e.items, int(from), int(from)+1), o.place, ok), nil))
	return nil
}
