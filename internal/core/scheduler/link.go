package scheduler

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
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
)

// LinkRateFor returns the bandwidth at which snapshots alone reach some rate.
func LinkRateFor(rate float64) int64 { return int64(rate / linkShare) }

// link is one direction of the machine's bandwidth, less what requests use.
type link struct {
	budget.Bucket
	// spare meters the part that work without a deadline may take.
	spare  budget.Bucket
	stated float64
	// carried is the bytes of snapshots in this round of requests.
	carried float64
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
	l.Rate = l.stated*linkShare - min(l.requests, l.stated*requestShare)
}

func (l *link) leastSpare() float64 { return min(SpareRate, l.Rate*spareLink) }

func (l *link) fillSpare(now, slack time.Duration, gain float64) {
	l.spare.Fill(now, slack)
	l.spare.Rate = min(gain*l.leastSpare(), l.Rate*mostLink)
}

// endRound returns the most gain over leastSpare that the next round could use.
func (l *link) endRound(round time.Duration) float64 {
	rate := l.carried / round.Seconds()
	l.carried = 0
	return min(spareLead*rate, l.Rate*mostLink) / l.leastSpare()
}
