package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A token's record does not name the keys that its request changed. So where a restore takes some keys from a backup and
// leaves others, nothing can tell whether the change is still there. To replay the reply might confirm a write that is gone,
// and to forget the token might apply it twice. The token is put in doubt instead: an error takes the place of its reply.
//
// A gateway's hidden token is never in doubt. Its client is still waiting for the first reply, so the request
// counts as having run before the restore's write, whether or not that has undone it.

// ErrTokenInDoubt is the reply to a repeat of such a request.
const ErrTokenInDoubt resp.Error = "TOKENUSED This request has run, but a restore may have undone it: read its keys"

// inDoubt returns a new payload for a token's record.
func inDoubt(payload []byte) []byte {
	return slices.Concat(payload[:min(len(payload), digestLen+1)], []byte("-"+ErrTokenInDoubt+"\r\n"))
}

func isHiddenToken(token []byte) bool { return bytes.HasPrefix(token, []byte(HiddenPrefix)) }

// isClientsToken reports whether a head is the record of a token that is not hidden.
func isClientsToken(h *keyspace.Head) bool { return h.IsToken() && !isHiddenToken(h.Name[1:]) }

// Doubt puts a TokenEntry in doubt, unless it is hidden.
func (e *Entry) Doubt() {
	if len(e.Name) < hashLen || !isHiddenToken(e.Name[hashLen:]) {
		e.Values = Args{inDoubt(e.Values[0])}
	}
}

// withheld returns the start of a payload that is in doubt until a job vouches for it. The true one follows.
func withheld(payload []byte, job uint64) []byte {
	return binary.BigEndian.AppendUint64(inDoubt(payload), job)
}

func isInDoubt(record *keyspace.Head) bool {
	return bytes.HasPrefix(record.Payload, inDoubt(record.Payload))
}

// shownPayload returns a token's, without what is withheld.
func shownPayload(token *keyspace.Head) []byte {
	if isInDoubt(token) {
		return inDoubt(token.Payload)
	}
	return token.Payload
}

// doubtTokens puts those among a transaction's changes in doubt, if its shard does so with new ones.
func (s *staged) doubtTokens(x *Request) error {
	for i := range s.changes {
		c := &s.changes[i]
		if h := keyspace.ParseHead(c.Key); !isClientsToken(&h) || c.Value == nil {
			continue
		}
		if doubts, err := doubtsNewTokens(x); err != nil || !doubts {
			return err
		}
		rec, _ := keyspace.DecodeRecord(c.Value)
		s.amend(c, rec.ValueWith(inDoubt(rec.Payload)))
	}
	return nil
}

// DoubtTokens takes one step of putting a shard's tokens in doubt for good, within some rows. It spares what a job has withheld.
// It returns where to go on, which is empty at the end.
func (k Keyspace) DoubtTokens(shard cluster.HashRange, within rows.Span, job uint64) ([]byte, error) {
	return k.askTokens("_doubt", shard, within, job)
}

// VouchForTokens is like DoubtTokens, and gives those that a job has withheld their replies.
func (k Keyspace) VouchForTokens(shard cluster.HashRange, within rows.Span, job uint64) ([]byte, error) {
	return k.askTokens("_vouch", shard, within, job)
}

func (k Keyspace) askTokens(name string, shard cluster.HashRange, within rows.Span, job uint64) ([]byte, error) {
	v, err := k.Ask(shard, true, Args{[]byte(name), within.Lo, within.Hi, codec.AppendUints(nil, job)})
	return v.Text, err
}

// doubtStep is "_doubt from to job".
func doubtStep(x *Request, args Args) error {
	return rewriteTokens(x, args, func(payload []byte, job uint64) []byte {
		if bytes.HasPrefix(payload, withheld(payload, job)) {
			return payload
		}
		return inDoubt(payload)
	})
}

// vouchStep is "_vouch from to job".
func vouchStep(x *Request, args Args) error {
	return rewriteTokens(x, args, func(payload []byte, job uint64) []byte { return bytes.TrimPrefix(payload, withheld(payload, job)) })
}

func rewriteTokens(x *Request, args Args, rewrite func(payload []byte, job uint64) []byte) error {
	r := codec.NewReader(args[3])
	job := r.Uint()
	var tokens []keyspace.Head
	next := x.Walk(args[1], slices.MinFunc([][]byte{args[2], x.Span.Hi}, bytes.Compare), keyspace.StepKeys, func(h *keyspace.Head) {
		if !isClientsToken(h) || !h.Exists() {
			return
		}
		if payload := rewrite(h.Payload, job); !bytes.Equal(payload, h.Payload) {
			token := h.Detach()
			token.Payload = bytes.Clone(payload)
			tokens, x.Work = append(tokens, token), x.Work+len(payload)/keyspace.WorkBytes
		}
	})
	for i := range tokens {
		if err := x.CheckLock(tokens[i].AppendKey(nil)); err != nil {
			return err
		}
		x.Save(&tokens[i])
	}
	return x.Bulk(next)
}
