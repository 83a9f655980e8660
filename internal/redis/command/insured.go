package command

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file lets a gateway give a request a token that its client knows nothing of.

// HiddenPrefix starts such a token. A command's refusal spends it, unlike a client's. The writes behind that command
// have gone ahead, so it must be refused again when they are all repeated.
const HiddenPrefix = "\x00spotkv"

func (o *Once) hidden() bool { return bytes.HasPrefix(o.Token, []byte(HiddenPrefix)) }

// These bound a transaction across tags that gets such a token, since with one all its keys are brought to one shard.
// Of the commands that may go through a collection, it has only a few that change one in place, as a worker's LREM does.
const mostGatheredWords, mostGatheredBulk = 4096, 16

// WithToken returns a command or a Transaction with a ONCE, or nil if it has a token or cannot have one.
// In a transaction that adds a reply, for WithoutTokensReply. Spans means that it has several tags.
func WithToken(args, once Args, spans bool) (_ Args, addsReply bool) {
	if EncodedLen(args)+2*EncodedLen(once) > MaxRequestBytes {
		return nil, false
	} else if !Is(args[0], "_exec") {
		if once = slices.Concat(once, args); len(once) > MaxArgs || checkOnce(once) != nil {
			return nil, false
		}
		return once, false
	}
	var sources Sources
	hasKey, words, bulky := false, 0, 0
	for _, encoded := range args[2:] {
		queued, _, _ := sources.read(encoded, nil)
		spec, err := Find(queued)
		if err != nil || spec.Has(Wraps) {
			return nil, false
		}
		keys, _ := spec.KeysIn(queued)
		if spec.Has(bulk) {
			bulky++
		}
		gathers := spec.Has(bulk) && (!spec.Has(Write) || len(keys) > 1)
		if words += len(queued); spans && (gathers || words > mostGatheredWords || bulky > mostGatheredBulk) {
			return nil, false
		}
		hasKey = hasKey || len(keys) > 0
	}
	if !hasKey || len(args) > MaxArgs {
		return nil, false
	}
	return append(slices.Clip(args), Append(nil, once...)), true
}

// WithoutTokensReply returns the reply that such a transaction would have had without its ONCE.
func WithoutTokensReply(reply []byte) []byte {
	v, items, rest, err := resp.Token(reply)
	if err != nil || v.Kind != resp.Array {
		return reply
	}
	return append(resp.AppendArray(nil, items-1), bytes.TrimSuffix(rest, []byte(resp.OK))...)
}

// MayFitWithoutToken reports whether a reply is the refusal of a whole request, for a limit that its token may have taken it past.
func MayFitWithoutToken(reply []byte) bool {
	return len(reply) > 0 && resp.Kind(reply[0]) == resp.Failure && slices.ContainsFunc([]error{errRecordedSize, ErrComputedSize, errWork, errLocks, errMemory}, func(limit error) bool {
		return bytes.Equal(reply, resp.AppendError(nil, limit))
	})
}

// WithoutToken undoes WithToken in the body of a request.
func WithoutToken(body []byte) []byte {
	db, args := firstInDB(body)
	if Is(args[0], "_exec") {
		args = args[:len(args)-1]
	} else {
		o, _ := ParseOnce(args)
		args = o.Command
	}
	return Append(bytes.Clone(body[:HeaderLen]), db.In(args)...)
}
