package waiting

import (
	"testing"

	"github.com/spotkv/spotkv/internal/core/router"
)

func TestNoWaiterIsCalledThatCouldTakeAnEarlierOnesShare(t *testing.T) {
	ls := New(Options{Submit: func(...router.Call) {}, MaxBytes: 1 << 20})
	var seats []*Seat
	for _, takes := range []int{1, 1, 10} {
		seats = append(seats, &Seat{Keys: []Key{{Body: []byte("jobs")}}, Takes: takes})
		ls.Sit(seats[len(seats)-1])
	}
	if called := ls.call(ls.lines["jobs"], 3); len(called) != 2 {
		t.Fatalf("%d were called for three jobs", len(called))
	}
	ls.Leave(seats[0])
	ls.Leave(seats[1])
	if ls.call(ls.lines["jobs"], 1); !seats[2].Called() {
		t.Error("the last was not called for the rest")
	}
}
