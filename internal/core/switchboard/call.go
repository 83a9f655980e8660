package switchboard

import (
	"maps"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Call is one question, at the gateway that asks it.
type Call struct {
	number uint64
	words  [][]byte
	// audience is the latest, or nil.
	audience *wire.Audience
	replies  map[cluster.NodeID][]byte
}

// NewCall takes a number above those of the gateway's earlier calls.
func NewCall(number uint64, words [][]byte) *Call {
	return &Call{number: number, words: words, replies: map[cluster.NodeID][]byte{}}
}

// Question returns what to send to the planner, at first and again at intervals.
func (c *Call) Question() *wire.Question {
	return &wire.Question{Number: c.number, Words: c.words, Heard: slices.Sorted(maps.Keys(c.replies))}
}

// Receive takes an Audience or an Answer, which may be for an earlier call.
func (c *Call) Receive(message wire.Control) {
	switch m := message.(type) {
	case *wire.Audience:
		if m.Number == c.number {
			c.audience = m
		}
	case *wire.Answer:
		if m.Number == c.number && c.replies[m.From] == nil {
			c.replies[m.From] = m.Reply
		}
	}
}

// Replies reports whether every running gateway has answered, and if so returns their replies.
func (c *Call) Replies() (replies [][]byte, all bool) {
	if c.audience == nil || len(c.replies) < len(c.audience.Gateways) {
		return nil, false
	}
	for _, id := range c.audience.Gateways {
		if c.replies[id] == nil {
			return nil, false
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.replies)) {
		replies = append(replies, c.replies[id])
	}
	return replies, true
}
