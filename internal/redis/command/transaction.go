package command

import (
	"iter"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// watch is "_watch key". In an absent key's place it leaves a marker, which any
// change to the key destroys. If that takes a write and this is a read, it replies nil.
func watch(x *Request, h keyspace.Head) error {
	var until cluster.Millis
	if !h.Exists() {
		if h.Expiry < x.Now.Add(WatchLife) {
			if !x.Writable {
				return x.null()
			}
			renewed := h.Expiry != 0
			if h.Expiry = x.Now.Add(2 * WatchLife); renewed {
				x.PutHead(&h) // with its old stamp, which others are watching
			} else {
				x.Save(&h)
			}
		}
		until = h.Expiry
	}
	return x.Bulk(codec.AppendUints(codec.AppendBytes(nil, h.Name), uint64(h.DB), h.Stamp, uint64(until), x.fieldsLeft(&h)))
}

// fieldsLeft counts a hash's fields, which can expire without changing its stamp.
func (x *Request) fieldsLeft(h *keyspace.Head) uint64 {
	if h.Kind.Family() != keyspace.HashKind {
		return 0
	}
	return uint64(x.CollectionOf(h, keyspace.HashKind).Len())
}

// Transaction returns a command that replies as EXEC does. It takes the tokens
// of watched keys, joined, and commands that were each encoded with Append, or all by one Sources.
func Transaction(tokens []byte, commands [][]byte) Args {
	return append(Args{[]byte("_exec"), tokens}, commands...)
}

func readToken(r *codec.Reader) (key []byte, db, stamp uint64, until cluster.Millis, fields uint64) {
	return r.Bytes(), r.Uint(), r.Uint(), cluster.Millis(r.Uint()), r.Uint()
}

// WatchedKeys parts tokens that were joined, and gives each with its key.
func WatchedKeys(tokens []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, token []byte) bool) {
		for r := codec.NewReader(tokens); r.More(); {
			start := len(tokens) - r.Len()
			if key, _, _, _, _ := readToken(&r); !yield(key, tokens[start:len(tokens)-r.Len()]) {
				return
			}
		}
	}
}

// WatchedRow returns the row of a token's key, for Share.Fetch.
func WatchedRow(token []byte) []byte {
	r := codec.NewReader(token)
	key, db, _, _, _ := readToken(&r)
	return KeyRow(DB(db), key)
}

// exec is "_exec watches command...". A ONCE comes before the watches, which its first run may have broken.
func exec(x *Request, args Args) error {
	o, others, err := transactionOnce(args[2:])
	run := func() (bool, error) {
		if same, err := WatchesHold(x, args[1]); !same {
			return false, err
		}
		return true, runQueued(x, args[2:], o != nil)
	}
	if o != nil {
		o.watches = args[1]
		return o.apply(x, true, others, run)
	} else if err == nil {
		_, err = run()
	}
	return err
}

// WatchesHold reports whether watched keys are unchanged. If one has changed, it replies nil.
func WatchesHold(x *Request, tokens []byte) (bool, error) {
	for r := codec.NewReader(tokens); r.More(); {
		key, db, stamp, until, fields := readToken(&r)
		if r.Err() != nil || db >= Databases {
			return false, ErrMalformed
		}
		h, err := x.LoadIn(keyspace.DB(db), key)
		if err != nil {
			return false, err
		}
		if gone := !h.Exists() && h.Expiry == 0; gone && x.HasExpired(until) {
			// Nil would claim a change, of which there is no trace either way.
			return false, resp.Error("EXECABORT Transaction discarded because the WATCH on an absent key is too old")
		} else if gone || h.Stamp != stamp || h.Exists() != (until == 0) || x.fieldsLeft(&h) != fields {
			x.Out = x.proto.AppendNilArray(x.Out)
			return false, nil
		}
	}
	return true, nil
}

// Discarded returns the error of an EXEC that has had no effect, because of another.
func Discarded(cause error) error {
	return resp.Error("EXECABORT Transaction discarded because of: " + strings.TrimPrefix(cause.Error(), "ERR "))
}

// runQueued runs a transaction's commands. One that is past a limit fails them all.
// With a token so does an unknown script, since no repeat could make up for it.
func runQueued(x *Request, commands [][]byte, hasToken bool) error {
	x.Out = resp.AppendArray(x.Out, len(commands))
	var queued Args
	var sources Sources
	for _, encoded := range commands {
		args, repeated, err := sources.read(encoded, queued)
		if queued = args; err != nil {
			return err
		}
		x.Work -= repeated / sourceBytesPerWork // it is compiled by now
		if standsAlone(queued) {
			_ = x.OK()
			continue
		}
		failure := try(x, LookupQueued(queued[0]), queued)
		if err := x.Exceeded(); err != nil {
			return err
		} else if hasToken && spendsNoToken(failure) && !x.LacksRows() {
			return Discarded(failure)
		} else if x.failsWhole(failure) {
			return failure
		}
	}
	return nil
}
