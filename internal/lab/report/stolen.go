package report

import (
	"fmt"
	"io"
	"slices"
)

// Stolen has, for each box, the share of its processors' time that its host kept from it during the traffic.
type Stolen []float64

// Mean is zero if nothing was measured.
func (s Stolen) Mean() float64 { return meanOf(s) }

func (s Stolen) write(w io.Writer) {
	if s.Mean() >= 0.005 {
		fmt.Fprintf(w, "stolen time: %.0f%%, and %.0f%% on the worst box\n", 100*s.Mean(), 100*slices.Max(s))
	}
}

// Stopped has, for each node, the share of its time for which the scenario's weather really stopped it. Stolen comes on top.
type Stopped []float64

// Mean is zero on quiet hosts.
func (s Stopped) Mean() float64 { return meanOf(s) }

func (s Stopped) write(w io.Writer) {
	if len(s) > 0 {
		fmt.Fprintf(w, "uneven hosts: the nodes were stopped for %.0f%% of the time, from %.0f%% on the best to %.0f%% on the worst\n",
			100*s.Mean(), 100*slices.Min(s), 100*slices.Max(s))
	}
}

func meanOf(shares []float64) (mean float64) {
	for _, share := range shares {
		mean += share / float64(len(shares))
	}
	return mean
}
