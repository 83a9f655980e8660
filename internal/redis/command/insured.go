package command

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file lets a gateway give a request a token that its client knows nothing of.

// HiddenPrefix starts such a token. A command's refusal spends it, unlike a client's. The writes behind that command
// have gone ahead, so it must be refused again when they are all repeated.
const HiddenPrefix = "\x00spotkv"

func (o *Once) hidden() bool { return bytes.HasPrefix(o.Token, []byte(HiddenPrefix)) }

// HiddenTokenLife is the least time for which such a token is remembered.
const HiddenTokenLife = 2 * time.Minute

// DatedTokenLife takes its place for a dated token, which stays beyond that unless it is settled. It is short, since a pop's record holds its job.
const DatedTokenLife = 18 * time.Second

// HiddenOnce returns the ONCE for one of a gateway's requests. Unless born is zero, the token is dated: see horizon.go.
func HiddenOnce(gateway, number uint64, born cluster.Millis) Args {
	token, life := []byte(HiddenPrefix), HiddenTokenLife
	if born != 0 {
		token = binary.BigEndian.AppendUint64([]byte(datedPrefix), uint64(born))
		life = DatedTokenLife
	}
	token = fmt.Appendf(token, "%x:%x", gateway, number)
	return Args{[]byte("once"), token, []byte("px"), strconv.AppendInt(nil, life.Milliseconds(), 10)}
}

// recordedRead returns the read that a command carries, or nil. Only a ONCE with a dated token may carry one.
func recordedRead(spec *Spec, args Args) Args {
	if !spec.Has(Wraps) {
		return nil
	}
	o, _ := ParseOnce(args)
	if len(o.Command) == 0 || Lookup(o.Command[0]).Has(Write) {
		return nil
	}
	return o.Command
}

// These bound a transaction across tags that gets such a token, since with one all its keys are brought to one shard.
// Of the commands that may go through a collection, it has only a few that change one in place, as a worker's LREM does.
// One that takes a job may also read a few whole, since it would lose that job without a token.
const mostGatheredWords, mostGatheredBulk = 4096, 16

// WithToken returns a command or a Transaction with a ONCE, or nil if it has a token or cannot have one.
// In a transaction that adds a reply, for WithoutTokensReply. Spans means that it has several tags.
// Before cluster.Format9 a token needs a key.
func WithToken(args, once Args, spans bool, format cluster.Format) (_ Args, addsReply bool) {
	if EncodedLen(args)+2*EncodedLen(once) > MaxRequestBytes {
		return nil, false
	}
	needsKey := format < cluster.Format9 || !IsDated(once[1])
	if !Is(args[0], "_exec") {
		once = slices.Concat(once, args)
		keys, _ := wrappedKeys(once)
		if len(once) > MaxArgs || checkOnce(once) != nil || (needsKey && len(keys) == 0) {
			return nil, false
		}
		return once, false
	}
	var sources Sources
	var hasKey, gathers, takes bool
	var words, bulky int
	for _, encoded := range args[2:] {
		queued, _, _ := sources.read(encoded, nil)
		spec, err := Find(queued)
		if err != nil || standsAlone(queued) {
			return nil, false
		}
		keys, _ := spec.KeysIn(queued)
		if spec.Has(Wraps) {
			own, _ := ParseOnce(queued)
			spec = Lookup(own.Command[0])
		}
		if spec.Has(bulk) {
			bulky++
		}
		words += len(queued)
		gathers = gathers || (spec.Has(bulk) && (!spec.Has(Write) || len(keys) > 1))
		takes = takes || spec.TakesJobs()
		hasKey = hasKey || len(keys) > 0
	}
	heavy := (gathers && !takes) || words > mostGatheredWords || bulky > mostGatheredBulk
	if (spans && heavy) || (needsKey && !hasKey) || len(args) > MaxArgs {
		return nil, false
	}
	return append(slices.Clip(args), Append(nil, once...)), true
}

// TokenKey returns the key at whose tag a command or a Transaction has its dated token. If its commands name none, see keylessHome.
func TokenKey(args Args) []byte {
	commands := []Args{args}
	var watches []byte
	if Is(args[0], "_exec") {
		commands, watches = nil, args[1]
		var sources Sources
		for _, encoded := range args[2:] {
			queued, _, _ := sources.read(encoded, nil)
			commands = append(commands, queued)
		}
	}
	for _, words := range commands {
		spec, err := Find(words)
		if err != nil {
			continue
		}
		keys, _ := spec.KeysIn(words)
		if len(keys) > 0 {
			return keys[0]
		}
	}
	return keylessHome(watches)
}

// TokenKeyIn is TokenKey for the body of a request of one command.
func TokenKeyIn(body []byte) []byte {
	_, args := firstInDB(body)
	return TokenKey(args)
}

// keylessHome returns the key to whose tag a request goes if its commands name none: the first that it watches, or else the empty key.
func keylessHome(watches []byte) []byte {
	for key := range WatchedKeys(watches) {
		return key
	}
	return []byte{}
}

// KeylessTokenRow is TokenRow for such a request. It also returns the row's hash.
func KeylessTokenRow(token, watches []byte) (row []byte, hash uint64) {
	home := keylessHome(watches)
	return TokenRow(token, home), cluster.Hash(home)
}

// OwnTokenLife returns how long the token is remembered that a client has given a whole command or Transaction, or zero if it has given none.
// It is LongestDoubt at most.
func OwnTokenLife(args Args) time.Duration {
	var own *Once
	switch {
	case Is(args[0], "_exec"):
		own, _, _ = transactionOnce(args[2:])
	case Is(args[0], "once"):
		parsed, _ := ParseOnce(args)
		own = &parsed
	}
	if own == nil {
		return 0
	}
	unit := time.Millisecond
	if own.unit == seconds {
		unit = time.Second
	}
	return time.Duration(min(own.life, int64(LongestDoubt/unit))) * unit
}

// WithoutTokensReply returns the reply that such a transaction would have had without its ONCE.
func WithoutTokensReply(reply []byte) []byte {
	v, items, rest, err := resp.Token(reply)
	if err != nil || v.Kind != resp.Array {
		return reply
	}
	return append(resp.AppendArray(nil, items-1), bytes.TrimSuffix(rest, []byte(resp.OK))...)
}

// SaysTokenUsed reports whether a reply refuses a request because a different one has run with its token.
func SaysTokenUsed(reply []byte) bool { return bytes.Equal(reply, resp.AppendError(nil, errTokenUsed)) }

// MayFitWithoutToken reports whether a reply is the refusal of a whole request, for a limit that its token may have taken it past.
func MayFitWithoutToken(reply []byte) bool {
	return len(reply) > 0 && resp.Kind(reply[0]) == resp.Failure && slices.ContainsFunc([]error{errRecordedSize, ErrComputedSize, keyspace.ErrWork, keyspace.ErrLocks, keyspace.ErrMemory, ErrFeedSize, errTooOld}, func(limit error) bool {
		return bytes.Equal(reply, resp.AppendError(nil, limit))
	})
}

// WithoutToken undoes WithToken.
func WithoutToken(args Args) Args {
	if Is(args[0], "_exec") {
		return args[:len(args)-1]
	}
	o, _ := ParseOnce(args)
	return o.Command
}

// Rewrite returns the body of a request of one command, with other words for that command.
func Rewrite(body []byte, change func(Args) Args) []byte {
	db, args := firstInDB(body)
	return Append(bytes.Clone(body[:HeaderLen]), db.In(change(args))...)
}
