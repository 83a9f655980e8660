package command

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/scripting"
)

// A request that carries a token leaves a record: a digest of its commands, and its reply. The record is a head at the
// hash of the first key. It is written along with the request's changes, so it is there exactly if they are, and it is
// locked, moved, backed up and swept as a key is. A request looks for its token at every one of its tags, so the order
// of its keys does not matter. journal/request-tokens.md has the options.

const (
	// TokenLife is how long a token is remembered, unless its request says otherwise.
	TokenLife = 10 * time.Minute
	// MaxTokenBytes bounds a token.
	MaxTokenBytes = 256
	// MaxRecordedBytes bounds the reply to a request with a token. It has room for the largest value.
	MaxRecordedBytes = MaxValueBytes + 1<<20

	// A record's payload is the digest, the protocol's number, and the reply.
	digestLen = 16
)

const (
	errTokenUsed    resp.Error = "TOKENUSED A different request has run with this token"
	errTokenProto   resp.Error = "TOKENUSED This request has run, and its reply is in the other version of the protocol"
	errTokenAlone   resp.Error = "ERR ONCE needs a command, unless it is inside MULTI"
	errTokenNoWrite resp.Error = "ERR ONCE needs a command that writes to a key"
	errTokenTwice   resp.Error = "EXECABORT Transaction discarded because it has two tokens"
	errTokenNoKey   resp.Error = "EXECABORT Transaction discarded because it has a token and no key"
)

var (
	errTokenSize    = Errorf("a token has 1 to %d bytes", MaxTokenBytes)
	errRecordedSize = keyspace.PastLimit("the reply to a request with a token exceeds the limit of %d bytes; the request changed nothing", MaxRecordedBytes)
)

// Once is a parsed "ONCE token [EX seconds | PX ms] [command ...]".
type Once struct {
	Token []byte
	// Command is a part of the arguments. Without one, the token is that of the transaction.
	Command Args

	life int64
	unit timeUnit
	// place is where it stands among its transaction's commands.
	place int
	// watches are that transaction's.
	watches []byte
}

// ParseOnce reads the words of a ONCE. It does not check the command.
func ParseOnce(args Args) (o Once, err error) {
	if len(args) < 2 {
		return o, ArityError("once")
	}
	o = Once{Token: args[1], Command: args[2:], life: TokenLife.Milliseconds(), unit: millis}
	if len(o.Token) == 0 || len(o.Token) > MaxTokenBytes {
		return o, errTokenSize
	}
	if len(args) == 2 || (!Is(args[2], "ex") && !Is(args[2], "px")) {
		return o, nil
	} else if len(args) == 3 {
		return o, ErrSyntax
	}
	if o.Command = args[4:]; Is(args[2], "ex") {
		o.unit = seconds
	}
	if o.life, err = parseInt(args[3]); err == nil && o.life <= 0 {
		err = expireTimeError("once")
	}
	return o, err
}

// checkOnce is the part of Spec.check for what a ONCE carries.
func checkOnce(args Args) error {
	o, err := ParseOnce(args)
	if err != nil || len(o.Command) == 0 {
		return err
	}
	if spec := Lookup(o.Command[0]); spec != nil && spec.Has(Wraps) {
		return errTokenNoWrite
	}
	spec, err := Find(o.Command)
	if err != nil {
		return err
	}
	if spec.Has(Script) {
		if _, _, err := scriptArgs(o.Command); err != nil {
			return err
		}
	}
	keys, _ := spec.KeysIn(o.Command)
	if IsDated(o.Token) && (len(keys) > 0 || spec.Has(Script)) {
		return nil
	}
	if len(keys) == 0 || !spec.Has(Write) {
		return errTokenNoWrite
	}
	return nil
}

// wrappedKeys is Spec.KeysIn for a ONCE.
func wrappedKeys(args Args) (keys Args, step int) {
	if o, err := ParseOnce(args); err == nil && len(o.Command) > 0 {
		if spec := Lookup(o.Command[0]); spec != nil && !spec.Has(Wraps) && spec.fits(o.Command) {
			return spec.KeysIn(o.Command)
		}
	}
	return nil, 1
}

func tokenHead(token []byte, hash uint64) keyspace.Head {
	return keyspace.Head{Hash: hash, Class: keyspace.StagedRows, Name: append([]byte{keyspace.OfToken}, token...)}
}

// TokenRow returns the row in which a request on a key looks for its token, for Share.Fetch.
func TokenRow(token, key []byte) []byte {
	h := tokenHead(token, cluster.Hash(key))
	return h.AppendKey(nil)
}

// spendsNoToken reports whether an error is no outcome of its command, but says why that could not be run.
func spendsNoToken(err error) bool { return resp.IsRefusal(err) || errors.Is(err, errNoScript) }

// once is ONCE with a command.
func once(x *Request, args Args) error {
	o, _ := ParseOnce(args)
	if len(o.Command) == 0 {
		return errTokenAlone
	}
	return o.apply(x, false, []Args{o.Command}, func() (bool, error) {
		if err := try(x, Lookup(o.Command[0]), o.Command); spendsNoToken(err) && !o.hidden() {
			return false, err
		}
		return true, nil
	})
}

// transactionOnce returns the ONCE among a transaction's encoded commands, or nil, and then the others.
func transactionOnce(encoded [][]byte) (found *Once, others []Args, err error) {
	if !slices.ContainsFunc(encoded, isOnce) {
		return nil, nil, nil
	}
	var sources Sources
	for _, b := range encoded {
		switch args, _, err := sources.read(b, nil); {
		case err != nil:
			return nil, nil, ErrMalformed
		case !standsAlone(args):
			others = append(others, args)
		case found != nil:
			return nil, nil, errTokenTwice
		default:
			o, _ := ParseOnce(args)
			found, o.place = &o, len(others)
		}
	}
	return found, others, nil
}

func isOnce(encoded []byte) bool {
	r := codec.NewReader(encoded)
	return r.Uint() > 0 && Is(r.Bytes(), "once")
}

// HasToken reports whether a command or a Transaction has one for all of it.
func HasToken(args Args) bool {
	if !Is(args[0], "_exec") {
		return Is(args[0], "once")
	}
	found, _, _ := transactionOnce(args[2:])
	return found != nil
}

// standsAlone reports whether a command is a ONCE that gives its token to its transaction.
func standsAlone(args Args) bool {
	if !Is(args[0], "once") {
		return false
	}
	o, err := ParseOnce(args)
	return err == nil && len(o.Command) == 0
}

// apply replies from the token's record, if there is one. Otherwise it calls run, and records the reply if that says so.
func (o *Once) apply(x *Request, transaction bool, commands []Args, run func() (record bool, err error)) error {
	switch _, ok := x.expiryOf(o.life, o.unit); {
	case !x.Writable:
		return ErrReadOnly
	case !ok:
		return expireTimeError("once")
	}
	h, err := o.find(x, commands)
	if err != nil {
		return err
	}
	if x.Lane < eval.Large && sizeOf(commands) > keyspace.LightBytes { // with the sources that they repeat
		return x.NeedLane(eval.Large)
	}
	x.Enter(h.Hash) // the record lasts by the time of its own shard
	expiry, _ := x.expiryOf(o.life, o.unit)
	digest, start := o.digestOf(DB(x.DB), transaction, commands), len(x.Out)
	mayMove := transaction && !o.hidden() // a gateway's repeat has its ONCE in the same place
	if h.Exists() {
		if err := replay(x, shownPayload(&h), digest); err != nil || !mayMove {
			return err
		}
		return o.restorePlace(x, &h, x.Out[start:])
	}
	doubts := false
	if x.image() == nil && !o.hidden() { // on an image its shard decides, when it stages the record
		if doubts, err = doubtsNewTokens(x); err != nil {
			return err
		}
	}
	grownBefore := x.AddedBytes - x.ExcusedBytes
	outerSender := x.sender
	x.sender = cmp.Or(senderOf(o.Token), outerSender)
	record, err := run()
	x.sender = outerSender
	if err != nil || !record {
		return err
	} else if len(x.Out)-start > MaxRecordedBytes {
		if o.hidden() { // so that nothing behind it runs before it has been sent without its token
			x.Refused = cmp.Or(x.Refused, errRecordedSize)
		}
		return errRecordedSize
	} else if err := x.Exceeded(); err != nil {
		return err
	}
	h.Kind, h.Expiry, h.Payload = keyspace.StringKind, expiry, slices.Concat(digest, []byte{byte(x.proto)}, x.Out[start:])
	if doubts {
		h.Payload = inDoubt(h.Payload)
	}
	added, stored := x.AddedBytes, x.StoredBytes
	addsNothing := added-x.ExcusedBytes <= grownBefore
	x.Save(&h)
	// A gateway cannot do without the token of a write in doubt. So a full machine that would take the write takes its record too.
	if o.hidden() && addsNothing {
		x.ExcusedBytes, x.StoredBytes = x.ExcusedBytes+x.AddedBytes-added, stored
	}
	if mayMove {
		err = o.recordPlace(x, &h, x.Out[start:])
	}
	return cmp.Or(err, x.Exceeded())
}

// find returns the token's record at any tag of some commands, or else its place at the first.
func (o *Once) find(x *Request, commands []Args) (first keyspace.Head, err error) {
	var keys Args
	for _, args := range commands {
		if spec, err := Find(args); err == nil {
			some, step := spec.KeysIn(args)
			if len(some)%step != 0 {
				some = some[:1] // the command is wrong, and only that key was sent to its shard
			}
			for i := 0; i < len(some); i += step {
				keys = append(keys, some[i])
			}
		}
	}
	if len(keys) == 0 && IsDated(o.Token) {
		return findDated(x, o.Token, keylessHome(o.watches))
	}
	if len(keys) == 0 {
		return first, errTokenNoKey
	}
	// Other writes queue behind the first row that a request reads, which had better be the one that they share.
	if x.image() == nil {
		if _, err := x.Load(keys[0]); err != nil {
			return first, err
		}
	}
	if IsDated(o.Token) {
		return findDated(x, o.Token, keys[0])
	}
	var last uint64
	for i, key := range keys {
		hash := cluster.Hash(key)
		if i > 0 && hash == last {
			continue
		}
		h, err := x.LoadHead(tokenHead(o.Token, hash))
		if err != nil || h.Exists() {
			return h, err
		}
		if last = hash; i == 0 {
			first = h
		}
	}
	return first, nil
}

func sizeOf(commands []Args) (size int) {
	for _, args := range commands {
		size += EncodedLen(args)
	}
	return size
}

// digestOf tells one request from another. A script counts as its SHA-1, since only some gateways may know its source.
func (o *Once) digestOf(db DB, transaction bool, commands []Args) []byte {
	sum := sha256.New()
	b := codec.AppendUints(make([]byte, 0, 64), uint64(db), codec.Flag(transaction))
	for _, args := range commands {
		if Is(args[0], "once") { // which has a token of its own
			if own, err := ParseOnce(args); err == nil && len(own.Command) > 0 {
				b, args = codec.AppendBytes(append(b, 0), own.Token), own.Command
			}
		}
		if !o.hidden() { // a client's repeat gets another Turn. A gateway's has the same, which release 0.9 has counted
			args, _ = CutTurn(args)
		}
		name, rest := strings.ToLower(string(args[0])), args[1:]
		b = codec.AppendUints(b, uint64(len(args)))
		if len(rest) > 0 && strings.HasPrefix(name, "evalsha") {
			name, rest = strings.Replace(name, "sha", "", 1)+strings.ToLower(string(rest[0])), rest[1:]
		} else if len(rest) > 0 && strings.HasPrefix(name, "eval") {
			_, source := cutRights(rest[0])
			name, rest = name+scripting.SHA(source), rest[1:]
		}
		b = codec.AppendBytes(b, []byte(name))
		for _, arg := range rest {
			sum.Write(codec.AppendUints(b, uint64(len(arg))))
			sum.Write(arg)
			b = b[:0]
		}
	}
	sum.Write(b)
	return sum.Sum(nil)[:digestLen]
}

// replay replies from a record's payload.
func replay(x *Request, payload, digest []byte) error {
	if len(payload) <= digestLen+1 {
		return keyspace.ErrBadRow
	}
	switch proto, reply := resp.Proto(payload[digestLen]), payload[digestLen+1:]; {
	case !bytes.Equal(payload[:digestLen], digest):
		return errTokenUsed
	case proto != x.proto && !slices.Contains([]resp.Kind{resp.Simple, resp.Failure, resp.Integer}, resp.Kind(reply[0])):
		return errTokenProto
	default:
		if err := x.Holding(len(reply)); err != nil {
			return err
		}
		x.Out = append(x.Out, reply...)
		return nil
	}
}

// tokenEntryName is the Name of a TokenEntry.
func tokenEntryName(h *keyspace.Head) []byte {
	return append(binary.BigEndian.AppendUint64(nil, h.Hash), h.Name[1:]...)
}

// restoreToken writes a TokenEntry, unless the token has been used since. Under a lease it withholds the reply.
// It takes over a token that an unfinished job has withheld.
func restoreToken(x *Request, e *Entry, how *RestoreRules) error {
	h, err := x.LoadHead(tokenHead(e.Name[hashLen:], e.Hash()))
	if free := !h.Exists() || len(shownPayload(&h)) < len(h.Payload); err == nil && free && !x.HasExpired(e.Expiry) {
		h.Record = keyspace.Record{Kind: keyspace.StringKind, Expiry: e.Expiry, Payload: e.Values[0]}
		if how.Lease != 0 && isClientsToken(&h) {
			h.Payload = append(withheld(h.Payload, how.Job), h.Payload...)
		}
		x.Save(&h)
	}
	return err
}
