package node

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
)

func TestAnOfferIsTakenOnlyWhileNoLeaderUsesTheMachine(t *testing.T) {
	const ordersEnd = 5 * time.Second
	for safe, want := range []time.Duration{ordersEnd + 2*move.OfferTime, move.OfferTime} {
		var o offers
		offered, now := &wire.Fetch{Replica: cluster.Salvaged, Led: true}, time.Duration(0)
		for ; o.refuses(offered, now) || o.putsOff(offered, now); now += move.OrderInterval {
			if now < ordersEnd {
				o.note(&wire.Fetch{Shard: 1, Replica: 9, Urgency: wire.Urgency{Safe: safe}}, now)
			}
		}
		if (now - want).Abs() > move.OrderInterval {
			t.Errorf("beside a copy of a shard with %d safe ones, it is taken after %v, want %v", safe, now, want)
		}
		if !o.putsOff(offered, now+move.OfferTime) {
			t.Error("an offer that had lapsed is taken at once")
		}
	}
}
