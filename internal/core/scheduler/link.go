package scheduler

import (
	"math"
	"time"
)

const (
	// linkShare of a link is for snapshots and requests together. The rest is for
	// packet headers and bursts. Requests count for at most requestShare.
	linkShare    = 0.91
	requestShare = 0.66
	// requestMemory is about how far back the rate of requests is judged.
	requestMemory = 100 * time.Millisecond
	unknownRate   = 4 << 30

	// slack is how far a bucket may fall behind and still catch up, since timers are late.
	slack = 1500 * time.Microsecond
	// maxDebt is how long a bucket remembers chunks that did not wait for it.
	maxDebt = 100 * time.Millisecond
)

// LinkRateFor returns the bandwidth at which snapshots alone reach some rate.
func LinkRateFor(rate float64) int64 { return int64(rate / linkShare) }

func timeFor(bytes, rate float64) time.Duration {
	return time.Duration(math.Ceil(min(bytes/rate, time.Hour.Seconds()) * float64(time.Second)))
}

// bucket is a token bucket that lets a chunk of any size go once those before it
// are paid for. A change of rate therefore applies to the debt too.
type bucket struct {
	rate, debt float64
	filled     time.Duration
}

func (b *bucket) fill(now, slack time.Duration) {
	b.debt, b.filled = max(b.debt-b.rate*(now-b.filled).Seconds(), -b.rate*slack.Seconds()), now
}

func (b *bucket) wait() time.Duration {
	if b.debt < 1 {
		return 0
	}
	return timeFor(b.debt, b.rate)
}

func (b *bucket) charge(bytes float64) { b.debt = min(b.debt, b.rate*maxDebt.Seconds()) + bytes }

// link is one direction of the machine's bandwidth, less what requests use.
type link struct {
	bucket
	// spare meters the part that work without a deadline may take.
	spare  bucket
	stated float64
	// requests is the rate of all other traffic, from its bytes up to counted.
	requests float64
	bytes    int64
	counted  time.Duration
}

func newLink(rate int64) link {
	l := link{stated: float64(rate)}
	if rate == 0 {
		l.stated = unknownRate
	}
	l.setRates()
	return l
}

func (l *link) count(now time.Duration, bytes int64) {
	if elapsed := now - l.counted; elapsed >= requestMemory/5 {
		l.requests += min(float64(elapsed)/float64(requestMemory), 1) * (float64(bytes-l.bytes)/elapsed.Seconds() - l.requests)
		l.bytes, l.counted = bytes, now
		l.setRates()
	}
}

func (l *link) setRates() {
	l.rate = l.stated*linkShare - min(l.requests, l.stated*requestShare)
}

func (l *link) fillSpare(now, slack time.Duration, rate float64) {
	l.spare.fill(now, slack)
	l.spare.rate = min(rate, l.rate*spareLink)
}
