package roster

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAWindowRestsAfterASlowAnswerButNotAfterAnOutage(t *testing.T) {
	for trip, rests := range map[time.Duration]bool{50 * time.Millisecond: true, 2 * time.Second: false} {
		c := newCell()
		c.delays[2] = 0
		c.run(5 * time.Millisecond)
		var w Window
		filled := c.now
		c.Advance(filled)
		c.Charge(&w, c.Get(2), windowItems)
		c.run(trip)
		c.Advance(c.now)
		c.OnPong(2, &wire.Pong{Sent: filled})
		if rest := c.Opens(&w, c.Get(2)) - c.now; (rest > 0) != rests {
			t.Errorf("after an answer that took %v, it rests for %v", trip, rest)
		}
	}
}
