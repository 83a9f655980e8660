package transport

import (
	"testing"
	"time"
)

func roundAt(round int) time.Time {
	return time.Unix(1, 0).Add(time.Duration(round) * 100 * time.Millisecond)
}

// The link's queue drops what would wait for over 100 ms. TCP by itself keeps four packets of each sender in flight.
func TestManySendersKeepAFullLinksQueueFromOverflowing(t *testing.T) {
	const senders, linkRate, queueBytes, tcpWindow, rounds = 48, 1e6, 100e3, 4 * 1220, 1000
	shares := make([]share, senders)
	packets := make([]tally, senders)
	overflows := 0
	for round := range rounds {
		inFlight := 0
		for _, s := range shares {
			if s.applies() {
				inFlight += min(s.bytes, tcpWindow)
			} else {
				inFlight += tcpWindow
			}
		}
		trip := time.Duration(min(float64(inFlight), queueBytes) / linkRate * float64(time.Second))
		if inFlight > queueBytes {
			overflows++
		}
		for i := range shares {
			packets[i].sent += 4
			if inFlight > queueBytes {
				packets[i].resent++
			}
			shares[i].review(path{trip: trip, packets: packets[i]}, roundAt(round))
		}
	}
	if overflows > rounds/10 {
		t.Errorf("of %d round trips the queue overflowed in %d", rounds, overflows)
	}
}

func TestNeitherALateHostNorALossyPathGetsAWindow(t *testing.T) {
	var late, lossy share
	for round := range 100 {
		n := uint32(round)
		late.review(path{trip: time.Second, leastTrip: time.Millisecond, packets: tally{sent: 50 * n, resent: n}}, roundAt(round))
		lossy.review(path{trip: 9 * time.Millisecond, leastTrip: 8 * time.Millisecond, packets: tally{sent: 50 * n, resent: 10 * n}}, roundAt(round))
		if late.applies() || lossy.applies() {
			t.Fatalf("the late host has %+v, and the lossy path %+v", late, lossy)
		}
	}
}

func TestAWindowEndsSoonAfterItsQueue(t *testing.T) {
	s := share{bytes: leastShare}
	for round := range 11 {
		s.review(path{trip: time.Millisecond, leastTrip: time.Millisecond}, roundAt(round))
	}
	if s.applies() {
		t.Errorf("the window is still %d bytes", s.bytes)
	}
}
