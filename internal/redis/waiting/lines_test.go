package waiting

import (
	"testing"

	"github.com/spotkv/spotkv/internal/core/router"
)

func TestNoWaiterIsCalledThatCouldTakeAnEarlierOnesShare(t *testing.T) {
	ls := New(Options{Submit: func(...router.Call) {}, MaxBytes: 1 << 20})
	var seats []*Seat
	for _, takes := range []int{1, 1, 10} {
		seats = append(seats, &Seat{Keys: []Key{{Body: []byte("jobs")}}, Takes: takes, Wake: func() {}})
		ls.Sit(seats[len(seats)-1])
	}
	ls.call(ls.lines["jobs"], 3)
	for i, s := range seats[:2] {
		if !s.Called() || seats[i+1].Called() {
			t.Fatalf("waiter %d has no turn of its own", i)
		}
		ls.Leave(s)
	}
	if seats[2].Called() {
		t.Fatal("others than the first two were called for three jobs")
	}
	if ls.call(ls.lines["jobs"], 1); !seats[2].Called() {
		t.Error("the last was not called for the rest")
	}
}

func TestAWaiterThatCameTooEarlyKeepsItsTurn(t *testing.T) {
	ls := New(Options{Submit: func(...router.Call) {}, MaxBytes: 1 << 20})
	var seats [2]*Seat
	for i := range seats {
		seats[i] = &Seat{Keys: []Key{{Body: []byte("jobs")}}, Takes: 1, Wake: func() {}}
		ls.Sit(seats[i])
	}
	ls.call(ls.lines["jobs"], 2)
	ls.Missed(seats[0])
	ls.Leave(seats[0])
	ls.Sit(seats[0])
	if ls.call(ls.lines["jobs"], 2); !seats[0].Called() || seats[1].Called() {
		t.Error("the second was called first")
	}
}
