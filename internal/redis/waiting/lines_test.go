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
	ls.Sent(seats[0])
	if ls.Sent(seats[1]); !seats[0].Called() || !seats[1].Called() || seats[2].Called() {
		t.Fatal("others than the first two were called for three jobs")
	}
	ls.Leave(seats[0])
	ls.Leave(seats[1])
	if ls.call(ls.lines["jobs"], 1); !seats[2].Called() {
		t.Error("the last was not called for the rest")
	}
}
