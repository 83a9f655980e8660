package command

import (
	"bytes"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// A gateway adds a last word to a client's PUBLISH or SPUBLISH: the message's Turn. Its exchange only keeps that,
// and the subscribers' gateways sort by it (pubsub/order.go). From cluster.Format8 a script gets one too, and numbers its messages from there.

const (
	// OrderPatience is how far an exchange may lag before its messages lose their place among those of others.
	OrderPatience = 3 * time.Second
	// TurnSpan is how far back a Turn goes. As a rule, each listener has heard of older messages by a renewal.
	TurnSpan = ListenEvery + 2*time.Second
	// mostShardExchanges bounds those of shard channels that a Turn names.
	mostShardExchanges = 16
	// scriptTurns is more messages than a script can publish, and maxTurnBytes more than a Turn takes.
	scriptTurns, maxTurnBytes = 1 << 17, 1 << 10
	// These begin the word. A script's is long, since that word could also be an argument.
	turnMark, scriptTurnMark = "\x00\xff", "\x00\xffturn\xfe\x01"

	// ScriptsExchange stands in a Turn for those that a script may have used, which its gateway never learns.
	ScriptsExchange = Exchanges
)

var exchangeHashes = Topic{Kind: Pattern}.Exchanges()

// IsExchange reports whether a hash is that of one of the plain channels' exchanges.
func IsExchange(hash uint64) bool { return slices.Contains(exchangeHashes, hash) }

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
	// ID is no other publisher's.
	ID   uint64
	sent uint64
	// recent has the latest first.
	recent []visit
}

// visit is a publisher's last message at an exchange.
type visit struct {
	// exchange is its place among exchangeTags, or ScriptsExchange, or else its hash.
	exchange, number uint64
	// followedAt is when the next message came. Until then this one may have been under way.
	followedAt time.Duration
}

// Publishes reports whether the command is PUBLISH or SPUBLISH.
func (s *Spec) Publishes() bool { return s.Group == "pubsub" && s.Has(Write) }

// WithTurn returns a command with its Turn, or as it is if it cannot publish.
func (p *Publisher) WithTurn(args Args, now time.Duration) Args {
	inner := unwrapped(args)
	switch spec := Lookup(inner[0]); {
	case spec.Publishes() && spec.Keys.Channel:
		return append(slices.Clip(args), p.next(turnMark, cluster.Hash(inner[1])%Exchanges, now))
	case spec.Publishes():
		return append(slices.Clip(args), p.next(turnMark, cluster.Hash(inner[1]), now))
	case !spec.Has(Script) || !spec.Has(Write) || len(args) == MaxArgs || EncodedLen(args)+maxTurnBytes > MaxRequestBytes:
		return args
	}
	if _, _, err := scriptArgs(inner); err != nil { // or the word would pass for a missing key
		return args
	}
	word := p.next(scriptTurnMark, ScriptsExchange, now)
	p.sent += scriptTurns
	p.recent[0].number = p.sent
	return append(slices.Clip(args), word)
}

// unwrapped returns the command that a ONCE carries, and any other as it is.
func unwrapped(args Args) Args {
	if Is(args[0], "once") {
		if o, _ := ParseOnce(args); len(o.Command) > 0 {
			return o.Command
		}
	}
	return args
}

// next returns the word for a message at an exchange.
func (p *Publisher) next(mark string, exchange uint64, now time.Duration) []byte {
	p.sent++
	if len(p.recent) > 0 {
		p.recent[0].followedAt = now
	}
	sharded := 0
	p.recent = slices.DeleteFunc(p.recent, func(v visit) bool {
		if v.exchange > ScriptsExchange {
			sharded++
		}
		return now-v.followedAt > TurnSpan || (v.exchange > ScriptsExchange && sharded > mostShardExchanges)
	})
	word := codec.AppendUints(append(make([]byte, 0, 32+3*len(p.recent)), mark...), p.ID, p.sent)
	for _, v := range p.recent {
		if v.exchange != exchange || exchange == ScriptsExchange {
			word = codec.AppendUints(word, v.exchange, p.sent-v.number)
		}
	}
	p.recent = slices.DeleteFunc(p.recent, func(v visit) bool { return v.exchange == exchange })
	p.recent = slices.Insert(p.recent, 0, visit{exchange: exchange, number: p.sent})
	return word
}

// CutTurn returns a command without its Turn, and that or nil.
func CutTurn(args Args) (Args, Turn) {
	spec, last := Lookup(args[0]), len(args)-1
	switch {
	case spec == nil:
	case spec.turnIn(args) != nil:
		return args[:last], spec.turnIn(args)
	case spec.Has(Script) && spec.Has(Write) && last > 2 && len(args[last]) <= maxTurnBytes && bytes.HasPrefix(args[last], []byte(scriptTurnMark)):
		return args[:last], args[last][len(scriptTurnMark):]
	}
	return args, nil
}

// publisher returns the one for the messages of a script with this Turn.
func (t Turn) publisher() *Publisher {
	r := codec.NewReader(t)
	id, number := r.Uint(), r.Uint()
	p := &Publisher{ID: id, sent: number - 1}
	for r.More() {
		p.recent = append(p.recent, visit{exchange: r.Uint(), number: number - r.Uint()})
	}
	return p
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
	if err == nil {
		inner := unwrapped(args)
		if carried := Lookup(inner[0]); carried.turnIn(inner) != nil {
			err = ArityError(carried.Name)
		}
	}
	return spec, err
}
