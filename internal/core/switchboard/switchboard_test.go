package switchboard

import (
	"slices"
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

func TestABoardCountsNoSilenceOfItsOwnAgainstAGateway(t *testing.T) {
	const asker, running, ended = 2, 4, 6
	for _, silence := range []time.Duration{2 * time.Second, 5 * time.Second, time.Hour} {
		var audience []cluster.NodeID
		b := New(0, func(_ cluster.NodeID, m wire.Control) {
			if a, ok := m.(*wire.Audience); ok {
				audience = a.Gateways
			}
		})
		b.Receive(GoneAfter, running, &wire.Usage{Answers: true})
		b.Receive(GoneAfter, ended, &wire.Usage{Answers: true})
		woken := GoneAfter + wire.UsageInterval + silence
		for since := time.Duration(0); since <= GoneAfter+time.Second; since += 250 * time.Millisecond {
			if since == wire.UsageInterval { // its earlier reports were lost
				b.Receive(woken+since, running, &wire.Usage{Answers: true})
			}
			b.Receive(woken+since, asker, &wire.Question{Number: 1})
			if !slices.Contains(audience, running) {
				t.Fatalf("%v after a silence of %v, the audience is %v", since, silence, audience)
			}
		}
		if slices.Contains(audience, ended) {
			t.Errorf("after a silence of %v, a gateway that has ended is awaited for good", silence)
		}
	}
}
