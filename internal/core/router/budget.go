package router

import "time"

// A second try is one made while the first may still be answered: a read's hedge, or a resend. It
// helps when one machine is slow or a frame is lost. When all are slow it is only more load, which
// makes them slower. So second tries share a budget, which grows with the calls that are made.

const (
	// A second try costs callsPerTry credits, and each call earns one.
	callsPerTry = 5
	// A credit also comes with each creditInterval, for a router with few calls: 100 tries a second.
	creditInterval = 2 * time.Millisecond
	// maxCredits is what can be saved up, as for the calls that await a machine when it dies.
	maxCredits = 2048 * callsPerTry
	// hedgeReserve is what hedges leave for resends. A call that lacks a hedge is late, and one that lacks a resend fails.
	hedgeReserve = maxCredits / 2
	// A resend costs one more try for each bytesPerTry of its body.
	bytesPerTry = 2 << 10
)

// tryBudget is the budget for second tries. The zero value is full.
type tryBudget struct {
	// spent is in credits, as of refilled.
	spent    int
	refilled time.Duration
}

func (b *tryBudget) advance(now time.Duration) {
	intervals := (now - b.refilled) / creditInterval
	b.refilled += intervals * creditInterval
	b.earn(int(intervals))
}

func (b *tryBudget) earn(credits int) { b.spent = max(b.spent-credits, 0) }

func (b *tryBudget) spend(credits int) { b.spent += credits }

func (b *tryBudget) allowsHedge() bool { return b.spent < maxCredits-hedgeReserve }

func (b *tryBudget) allowsResend() bool { return b.spent < maxCredits }

// tryCost returns the credits for a second try that carries so many bytes.
func tryCost(bytes int) int { return callsPerTry * (1 + bytes/bytesPerTry) }
