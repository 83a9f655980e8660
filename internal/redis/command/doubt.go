package command

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A token's record does not name the keys that its request changed. So where a restore takes some keys from a backup and
// leaves others, nothing can tell whether the change is still there. To replay the reply might confirm a write that is gone,
// and to forget the token might apply it twice. The token is put in doubt instead: an error takes the place of its reply.

// ErrTokenInDoubt is the reply to a repeat of such a request.
const ErrTokenInDoubt resp.Error = "TOKENUSED This request has run, but a restore may have undone it: read its keys"

// inDoubt returns a new payload for a token's record.
func inDoubt(payload []byte) []byte {
	return slices.Concat(payload[:min(len(payload), digestLen+1)], []byte("-"+ErrTokenInDoubt+"\r\n"))
}

// Doubt puts a TokenEntry in doubt.
func (e *Entry) Doubt() { e.Values = Args{inDoubt(e.Values[0])} }

// DoubtTokens takes one step of putting a shard's tokens in doubt, within some rows.
// It returns where to go on, which is empty at the end. It needs cluster.Format7.
func (k Keyspace) DoubtTokens(shard cluster.HashRange, within rows.Span) ([]byte, error) {
	v, err := k.Ask(shard, true, Args{[]byte("_doubt"), within.Lo, within.Hi})
	return v.Text, err
}

// doubtStep is "_doubt from to".
func doubtStep(x *request, args Args) error {
	var tokens []head
	next := x.walk(args[1], slices.MinFunc([][]byte{args[2], x.Span.Hi}, bytes.Compare), stepKeys, func(h *head) {
		if !h.isToken() || !h.exists() {
			return
		}
		token := h.detach()
		if token.payload = inDoubt(h.payload); !bytes.Equal(token.payload, h.payload) {
			tokens = append(tokens, token)
		}
	})
	for i := range tokens {
		if err := x.checkLock(tokens[i].appendKey(nil)); err != nil {
			return err
		}
		x.save(&tokens[i])
	}
	return x.bulk(next)
}
