package conn

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestShortPausesDoNotAddUpToMinutes(t *testing.T) {
	var p pause
	for _, began := range []time.Duration{time.Second, 8 * time.Second, 21 * time.Second} {
		p.note(began, began+3500*ms)
		p.note(began+ms, began+3501*ms)
	}
	if wait := p.trustAt - p.ended; wait > 15*time.Second {
		t.Errorf("writes wait for %v after the last", wait)
	}
}

// A client closes in some pause, and its kernel doubles its waits until a resend misses every pause.
func TestACloseThatPausesHaveSwallowedComesBeforeTheGatewayTrustsItsClient(t *testing.T) {
	type span struct{ began, ended time.Duration }
	random := rand.New(rand.NewPCG(1, 1))
	upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
	for range 100_000 {
		var pauses []span
		for at := time.Second; len(pauses) < 5; {
			next := span{at, at + longestSilence + upTo(10*time.Second)}
			pauses, at = append(pauses, next), next.ended+FreshFor+upTo(15*time.Second)
		}
		first := pauses[random.IntN(len(pauses))]
		closed := first.began + upTo(first.ended-first.began)
		arrives := closed
		isLost := func(s span) bool { return s.began <= arrives && arrives <= s.ended }
		for wait := 200*ms + upTo(firstResend-200*ms); slices.ContainsFunc(pauses, isLost); wait *= 2 {
			arrives += min(wait, longestResend)
		}
		var p pause
		for i, s := range pauses {
			p.note(s.began, s.ended)
			runsUntil := arrives
			if i+1 < len(pauses) {
				runsUntil = min(arrives, pauses[i+1].began)
			}
			if s.ended >= closed && p.trustAt < runsUntil {
				t.Fatalf("with the pauses %v, a close from %v comes at %v, and the client is trusted at %v", pauses, closed, arrives, p.trustAt)
			}
		}
	}
}
