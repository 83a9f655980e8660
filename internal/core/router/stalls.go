package router

import "time"

// A starved gateway finds every answer late, and every call long waiting. So a round trip that its own stall explains counts for
// nothing, nor does that time in a wait for a place in a window. It then shrinks no window, stretches no timeout and refuses nothing.

// A step that comes ownStall late shows that the router's process was not running.
const ownStall = 30 * time.Millisecond

// Its host may also hold up its packets. Then all nodes fall silent together, whereas a queue goes on giving answers. So if
// severalNodes owe an answer, a round trip that their silence explains moves no window. One of over longestSilence always does.
const (
	severalNodes   = 3
	longestSilence = time.Second
)

// stalls is the length of all that the router has had, and of the last, which ended when it resumed.
type stalls struct{ total, last, resumed time.Duration }

// note takes in how late a step is.
func (s *stalls) note(late, now time.Duration) {
	if late >= ownStall {
		*s = stalls{s.total + late, late, now}
	}
}

// explain reports whether most of a wait that ends now was spent in a stall.
func (s *stalls) explain(wait, now time.Duration) bool {
	return 2*min(s.resumed-(now-wait), s.last) > wait
}
