package budget

import (
	"math"
	"time"
)

// maxDebt is how long a bucket remembers bytes that did not wait for it.
const maxDebt = 100 * time.Millisecond

// TimeFor returns how long some bytes take at a rate, or an hour at most.
func TimeFor(bytes, rate float64) time.Duration {
	return time.Duration(math.Ceil(min(bytes/rate, time.Hour.Seconds()) * float64(time.Second)))
}

// Bucket is a token bucket that lets a chunk of any size go once those before it
// are paid for. A change of rate therefore applies to the debt too.
type Bucket struct {
	// Rate is in bytes a second, and Filled is when it last paid.
	Rate   float64
	Filled time.Duration
	debt   float64
}

// Fill pays for the time up to now. No more than slack can be saved up.
func (b *Bucket) Fill(now, slack time.Duration) {
	b.debt, b.Filled = max(b.debt-b.Rate*(now-b.Filled).Seconds(), -b.Rate*slack.Seconds()), now
}

// Wait returns how long the next chunk must wait.
func (b *Bucket) Wait() time.Duration {
	if b.debt < 1 {
		return 0
	}
	return TimeFor(b.debt, b.Rate)
}

// Charge takes in a chunk that has gone.
func (b *Bucket) Charge(bytes float64) { b.debt = min(b.debt, b.Rate*maxDebt.Seconds()) + bytes }
