package command

import (
	"time"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A Broker keeps the rows of exchanges, through which messages pass. Package topiclog has the only one.
// It is asked only about PUBLISH, SPUBLISH and heads that are InExchange, so a program that meets none of those needs none.
type Broker interface {
	// Publish stores a message at the exchange with some hash, and replies with the number of its subscribers.
	Publish(x *Request, exchange uint64, kind TopicKind, channel, payload []byte, turn Turn) error
	// JudgeBell is called when the alarm of a bell is due.
	JudgeBell(x *Request, bell keyspace.Head)
	// RowForImage returns what an image gets in the place of a bell's row, or nil for the row itself.
	RowForImage(x *Request, bell keyspace.Head) []byte
	// Staged is called for each head of an exchange that a transaction is about to change.
	Staged(x *Request, h keyspace.Head) error
}

var broker Broker

// RegisterBroker sets the Broker. Its package calls that from its init.
func RegisterBroker(b Broker) { broker = b }

const (
	// OfBell follows keyspace.OfExchange in the name of a bell: the row by which one gateway listens at an exchange.
	OfBell = 'b'
	// ListenEvery is how often a gateway renews its bell.
	ListenEvery = 5 * time.Second
	// BellLife is how long it gets messages after that.
	BellLife = 5 * time.Minute
)

func isBell(h *keyspace.Head) bool { return h.InExchange() && h.Name[1] == OfBell }

// excusedRow returns nil, unless a head is a bell for which an image must get another row.
func excusedRow(x *Request, h *keyspace.Head) []byte {
	if !h.Exists() || !isBell(h) {
		return nil
	}
	return broker.RowForImage(x, *h)
}

// notePublications tells the broker of a transaction's changes to exchanges.
func (s *staged) notePublications(x *Request) error {
	for _, c := range s.changes {
		h := keyspace.ParseHead(c.Key)
		if !h.InExchange() {
			continue
		}
		if err := broker.Staged(x, h); err != nil {
			return err
		}
	}
	return nil
}
