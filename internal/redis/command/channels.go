package command

import (
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// Exchanges is how many all plain channels share, whatever the size of the cluster. So a pattern is
// subscribed to in that many places, and not on every shard. A shard channel's exchange is at its own tag.
const Exchanges = 64

// ExchangeTags has a name for each exchange, whose hash is its place. It must not be changed.
var ExchangeTags = func() (tags Args) {
	for i := range Exchanges {
		tags = append(tags, fmt.Appendf(nil, "(exchange %d)", i))
	}
	return tags
}()

// ExchangeOf returns the tag of a plain channel's exchange, as a list of keys.
func ExchangeOf(channel []byte) Args {
	return slices.Clip(ExchangeTags[cluster.Hash(channel)%Exchanges:][:1])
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
	tags := ExchangeOf([]byte(t.Name))
	switch {
	case t.Kind == ShardChannel:
		tags = append(tags, []byte(t.Name))
	case t.Kind == Pattern || isEventChannel(t.Name):
		tags = ExchangeTags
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
			tag = ExchangeOf(tag)[0]
		}
		if len(args[1]) >= MaxKeyBytes {
			return ErrTopicSize
		}
		return broker.Publish(x, cluster.Hash(tag), kind, args[1], args[2], LookupAny(args[0]).turnIn(args))
	}
}

// ErrTopicSize is the reply to a name that is too long.
var ErrTopicSize = keyspace.PastLimit("the name exceeds the limit of %d bytes for a channel, or %d for a pattern", MaxKeyBytes-1, MaxPatternBytes)
