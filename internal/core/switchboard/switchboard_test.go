package switchboard

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAFloodOfQuestionsCostsAPlannerLittle(t *testing.T) {
	const gateways = 256
	sent := 0
	b := New(0, func(cluster.NodeID, wire.Control) { sent++ })
	for now := GoneAfter; now < GoneAfter+10*time.Second; now += 10 * time.Millisecond {
		for id := range cluster.NodeID(gateways) {
			b.Receive(now, 2*id+2, &wire.Usage{Answers: true})
			b.Receive(now, 2*id+2, &wire.Question{Number: uint64(now)})
		}
	}
	if sent < 10_000 || sent > 25_000 {
		t.Errorf("%d messages in ten seconds", sent)
	}
}

func TestNoNodeOrOldGatewayIsSentTo(t *testing.T) {
	const asker, old, node = 2, 6, 7
	call := NewCall(1, nil)
	b := New(0, func(to cluster.NodeID, m wire.Control) {
		if call.Receive(m); to != asker {
			t.Errorf("%T went to %d", m, to)
		}
	})
	b.Receive(GoneAfter, old, &wire.Usage{})
	b.Receive(GoneAfter, asker, &wire.Answer{Asker: node})
	b.Receive(GoneAfter, asker, call.Question())
	if _, all := call.Replies(); !all {
		t.Error("it waits for a gateway that takes no questions")
	}
}
