package command

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A body is a header and then commands, which a shard runs in order with nothing
// in between. Its reply is their replies in RESP, one after another.
//
//	header:  version byte, protocol byte, Extent byte
//	command: the number of words, then each word behind its length, in varints
const bodyVersion = 1

// HeaderLen is the length of what AppendHeader adds.
const HeaderLen = 3

// Extent says how much of a body must run.
type Extent byte

const (
	// Whole runs every command.
	Whole Extent = iota
	// Prefix lets the shard stop early, even before the first command, rather
	// than work for long or reply with over PrefixReplyBytes. Commands that got
	// no reply had no effect.
	Prefix
)

// PrefixReplyBytes bounds the reply to a Prefix body.
const PrefixReplyBytes = 64 << 10

// AppendHeader starts a body.
func AppendHeader(dst []byte, proto resp.Proto, extent Extent) []byte {
	return append(dst, bodyVersion, byte(proto), byte(extent))
}

// AddToProto adds a flag such as StaleReads to the protocol in a body's header.
func AddToProto(body []byte, flag resp.Proto) { body[1] |= byte(flag) }

// EncodedLen returns at least the length that Append adds.
func EncodedLen[T resp.Text](args []T) int {
	n := binary.MaxVarintLen32
	for _, arg := range args {
		n += binary.MaxVarintLen32 + len(arg)
	}
	return n
}

// Append adds a command to a body.
func Append[T resp.Text](dst []byte, args ...T) []byte {
	dst = binary.AppendUvarint(slices.Grow(dst, EncodedLen(args)), uint64(len(args)))
	for _, arg := range args {
		dst = append(binary.AppendUvarint(dst, uint64(len(arg))), arg...)
	}
	return dst
}

// Body returns a request that runs commands atomically and replies in RESP2.
func Body[T resp.Text](commands ...[]T) []byte {
	body := AppendHeader(nil, resp.RESP2, Whole)
	for _, args := range commands {
		body = Append(body, args...)
	}
	return body
}

// Replies parses the reply to a body: one value for each command, or a single
// error if the body was refused as a whole.
func Replies(reply []byte) ([]resp.Value, error) {
	var values []resp.Value
	for len(reply) > 0 {
		v, rest, err := resp.Parse(reply)
		if err != nil {
			return nil, fmt.Errorf("parse reply %d: %w", len(values), err)
		}
		values, reply = append(values, v), rest
	}
	return values, nil
}

// Reply parses the reply to a body of one command. An error reply is a resp.Error.
func Reply(reply []byte) (resp.Value, error) {
	v, _, err := resp.Parse(reply)
	if err != nil {
		return v, fmt.Errorf("parse the reply: %w", err)
	}
	return v, v.Err()
}

// ShortCommand appends the words of a body's first command to args, or returns nil
// if they do not fit its capacity.
func ShortCommand(body []byte, args Args) Args {
	r := codec.NewReader(body[HeaderLen:])
	n := r.Count(1)
	if n > cap(args) {
		return nil
	}
	for range n {
		args = append(args, r.Bytes())
	}
	return args
}

// ReadArgs reads what Append wrote, reusing the memory of args.
func ReadArgs(r *codec.Reader, args Args) (Args, error) {
	n := r.Count(1)
	if n == 0 || n > MaxArgs+4 { // a transaction and a database each add two words
		return args[:0], ErrMalformed
	}
	args = slices.Grow(args[:0], n)
	for range n {
		args = append(args, r.Bytes())
	}
	if r.Err() != nil {
		return args, ErrMalformed
	}
	return args, nil
}
