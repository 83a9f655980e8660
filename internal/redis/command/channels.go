package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Exchanges is how many all plain channels share, whatever the size of the cluster. So a pattern is
// subscribed to in that many places, and not on every shard. A shard channel's exchange is at its own tag.
const Exchanges = 64

// exchangeTags has a name for each, whose hash is its place.
var exchangeTags = func() (tags Args) {
	for i := range Exchanges {
		tags = append(tags, fmt.Appendf(nil, "(exchange %d)", i))
	}
	return tags
}()

// exchangeOf returns the tag of a plain channel's exchange, as a list of keys.
func exchangeOf(channel []byte) Args {
	return slices.Clip(exchangeTags[cluster.Hash(channel)%Exchanges:][:1])
}

// TopicKind says how a client subscribes.
type TopicKind uint8

// These are stored.
const (
	Channel TopicKind = iota
	Pattern
	ShardChannel
)

// Topic is what a client subscribes to.
type Topic struct {
	Kind TopicKind
	Name string
}

// Exchanges returns the hashes of those that must know of a subscription. A shard channel is also listed where a plain one would be, for PUBSUB.
func (t Topic) Exchanges() (hashes []uint64) {
	tags := exchangeOf([]byte(t.Name))
	switch {
	case t.Kind == ShardChannel:
		tags = append(tags, []byte(t.Name))
	case t.Kind == Pattern || isEventChannel(t.Name):
		tags = exchangeTags
	}
	for _, tag := range tags {
		hashes = append(hashes, cluster.Hash(tag))
	}
	return slices.Compact(hashes)
}

// publish returns PUBLISH or SPUBLISH.
func publish(kind TopicKind) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		tag := args[1]
		if kind == Channel {
			tag = exchangeOf(tag)[0]
		}
		if len(args[1]) >= MaxKeyBytes {
			return ErrTopicSize
		}
		e := openExchange(x, cluster.Hash(tag))
		if err := e.notePublication(); err != nil {
			return err
		}
		_ = x.Integer(e.publish(Message{Kind: kind, Channel: args[1], Payload: args[2], Turn: LookupAny(args[0]).turnIn(args)}, true))
		return e.commit()
	}
}

// ErrTopicSize is the reply to a name that is too long.
var ErrTopicSize = keyspace.PastLimit("the name exceeds the limit of %d bytes for a channel, or %d for a pattern", MaxKeyBytes-1, MaxPatternBytes)

// Subscribers counts those of some channels, through all gateways.
func (k Keyspace) Subscribers(kind TopicKind, channels Args) ([]int64, error) {
	counts := make([]int64, len(channels))
	return counts, inParallel(len(channels), func(i int) error {
		tag := exchangeOf(channels[i])[0]
		v, err := k.Ask(cluster.Point(cluster.Hash(tag)), false, Args{[]byte("_audience"), tag, {byte(kind)}, channels[i]})
		counts[i] = v.Int
		return err
	})
}

// Topics lists those of a kind that have subscribers and fit a pattern, in order.
func (k Keyspace) Topics(kind TopicKind, pattern []byte) (Args, error) {
	found := make([]Args, Exchanges)
	if kind == Pattern {
		found = found[:1]
	}
	var size atomic.Int64
	ask := func(i int, share ...[]byte) error {
		v, err := k.Ask(cluster.Point(cluster.Hash(exchangeTags[i])), false, append(Args{[]byte("_topics"), exchangeTags[i], {byte(kind)}, pattern}, share...))
		for _, name := range v.Items {
			if found[i] = append(found[i], name.Text); size.Add(int64(len(name.Text))) > MaxReplyBytes {
				return ErrReplySize
			}
		}
		return err
	}
	crowded := make([]bool, len(found))
	err := inParallel(len(found), func(i int) error {
		err := ask(i)
		if crowded[i] = errors.Is(err, ErrReplySize); crowded[i] {
			return nil
		}
		return err
	})
	for i := 0; i < len(found) && err == nil; i++ { // one at a time, since each may fill a reply
		if crowded[i] {
			err = ask(i, []byte("all"))
		}
	}
	return slices.SortedFunc(slices.Values(slices.Concat(found...)), bytes.Compare), err
}

func inParallel(n int, do func(i int) error) error {
	var group errgroup.Group
	for first := range min(n, Exchanges) {
		group.Go(func() (err error) {
			for i := first; i < n && err == nil; i += Exchanges {
				err = do(i)
			}
			return err
		})
	}
	return group.Wait()
}

// countAudience is "_audience tag kind channel".
func countAudience(x *Request, args Args) error {
	e := openExchange(x, cluster.Hash(args[1]))
	a, _ := e.channels.Get(slices.Concat(args[2], args[3]))
	_ = x.Integer(e.countSurely(a))
	return cmp.Or(e.err, e.channels.Err())
}

// listTopics is "_topics tag kind pattern [all]". An exchange has its share of a reply, or all of one.
func listTopics(x *Request, args Args) error {
	e := openExchange(x, cluster.Hash(args[1]))
	var names Args
	var audiences []audience
	size, limit := 0, MaxReplyBytes/Exchanges
	if len(args) > 4 {
		limit = MaxReplyBytes
	}
	add := func(name []byte, a audience) bool {
		if x.match(args[3], name) {
			names, audiences, size = append(names, bytes.Clone(name)), append(audiences, bytes.Clone(a)), size+len(name)
		}
		return size <= limit
	}
	if bytes.Equal(args[2], []byte{byte(Pattern)}) {
		e.eachPattern(add)
	} else {
		e.channels.Scan(func(_ uint32, field, a []byte) bool {
			name, ofKind := bytes.CutPrefix(field, args[2])
			return !ofKind || add(name, a)
		})
	}
	if size > limit {
		return ErrReplySize
	}
	heard := names[:0]
	for i, name := range names {
		if e.countSurely(audiences[i]) > 0 {
			heard = append(heard, name)
		}
	}
	x.Out = resp.AppendCommand(x.Out, heard...)
	return cmp.Or(e.err, e.channels.Err())
}
