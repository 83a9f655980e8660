package command

import (
	"bytes"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// A gateway adds a fourth word to a client's PUBLISH or SPUBLISH: the message's Turn. Its exchange only keeps that,
// and the subscribers' gateways sort by it (pubsub/order.go).

const (
	// OrderPatience is how far an exchange may lag before its messages lose their place among those of others.
	OrderPatience = 3 * time.Second
	// TurnSpan is how far back a Turn goes. As a rule, each listener has heard of older messages by a renewal.
	TurnSpan = ListenEvery + 2*time.Second
	// mostShardExchanges bounds those of shard channels that a Turn names.
	mostShardExchanges = 16
	turnMark           = "\x00\xff"
)

var exchangeHashes = Topic{Kind: Pattern}.Exchanges()

// Turn has a message's publisher, its number among that one's messages, and the last number at each other exchange that it has just used.
type Turn []byte

// Place returns the first two, or zeros if it is empty.
func (t Turn) Place() (publisher, number uint64) {
	r := codec.NewReader(t)
	return r.Uint(), r.Uint()
}

// Earlier yields those exchanges and numbers, the latest first.
func (t Turn) Earlier(yield func(exchange, number uint64) bool) {
	r := codec.NewReader(t)
	for _, number := r.Uint(), r.Uint(); r.More(); {
		exchange := r.Uint()
		if exchange < Exchanges {
			exchange = exchangeHashes[exchange]
		}
		if !yield(exchange, number-r.Uint()) {
			return
		}
	}
}

// Publisher gives one connection's messages their Turns.
type Publisher struct {
	sent uint64
	// recent has the latest first.
	recent []visit
}

// visit is a publisher's last message at an exchange.
type visit struct {
	// exchange is its place among exchangeTags, or else its hash.
	exchange, number uint64
	// followedAt is when the next message came. Until then this one may have been under way.
	followedAt time.Duration
}

// Publishes reports whether the command is PUBLISH or SPUBLISH.
func (s *Spec) Publishes() bool { return s.Group == "pubsub" && s.Has(Write) }

// WithTurn returns such a command with its Turn. The publisher's id is the same each time, and no other's.
func (p *Publisher) WithTurn(spec *Spec, args Args, id uint64, now time.Duration) Args {
	exchange := cluster.Hash(args[1])
	if spec.Keys.Channel {
		exchange %= Exchanges
	}
	if p.sent++; len(p.recent) > 0 {
		p.recent[0].followedAt = now
	}
	sharded := 0
	p.recent = slices.DeleteFunc(p.recent, func(v visit) bool {
		if v.exchange >= Exchanges {
			sharded++
		}
		return v.exchange == exchange || now-v.followedAt > TurnSpan || (v.exchange >= Exchanges && sharded > mostShardExchanges)
	})
	word := codec.AppendUints(append(make([]byte, 0, 24+3*len(p.recent)), turnMark...), id, p.sent)
	for _, v := range p.recent {
		word = codec.AppendUints(word, v.exchange, p.sent-v.number)
	}
	p.recent = slices.Insert(p.recent, 0, visit{exchange: exchange, number: p.sent})
	return append(slices.Clip(args), word)
}

// turnIn returns a command's Turn, or nil.
func (s *Spec) turnIn(args Args) Turn {
	if len(args) != 4 || !s.Publishes() || !bytes.HasPrefix(args[3], []byte(turnMark)) {
		return nil
	}
	return args[3][len(turnMark):]
}

// FindAsSent is Find for the words of a client or a script, which may have no Turn.
func FindAsSent(args Args) (*Spec, error) {
	spec, err := Find(args)
	switch {
	case err != nil:
	case spec.turnIn(args) != nil:
		err = ArityError(spec.Name)
	case spec.Has(Wraps):
		if o, _ := ParseOnce(args); len(o.Command) > 0 {
			_, err = FindAsSent(o.Command)
		}
	}
	return spec, err
}
