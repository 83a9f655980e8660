package report

import "strings"

// Sent has the counters of nodes and gateways over some time. Each name is the
// sender, a dot and one of the counters below, or the sender, messages or frames, and a kind
// of message: node.dials, gateway.frames.poll. A reading that spans seconds is shared
// among them, so counts need not be whole.
type Sent map[string]float64

// The counters that have no kinds.
const (
	Routes        = "routes"
	Dials         = "dials"
	Verdicts      = "verdicts"
	FalseVerdicts = "false_verdicts"
)

// The counters that have kinds.
const (
	Messages = "messages"
	Frames   = "frames"
)

// Add adds a multiple of other counts.
func (s Sent) Add(other Sent, times float64) {
	for name, n := range other {
		if n != 0 {
			s[name] += n * times
		}
	}
}

// Total adds up a counter over all senders and kinds.
func (s Sent) Total(counter string) (total float64) {
	for name, n := range s {
		_, rest, _ := strings.Cut(name, ".")
		if own, _, _ := strings.Cut(rest, "."); own == counter {
			total += n
		}
	}
	return total
}

// SentIn returns the counts of one second, to be added to.
func (r *Report) SentIn(second int) Sent {
	for len(r.Sent) <= second {
		r.Sent = append(r.Sent, Sent{})
	}
	return r.Sent[second]
}

// totals returns a counter for each second.
func totals(seconds []Sent, counter string) []float64 {
	list := make([]float64, len(seconds))
	for i, s := range seconds {
		list[i] = s.Total(counter)
	}
	return list
}
