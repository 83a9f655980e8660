package report

import (
	"fmt"
	"io"
	"slices"
)

// Stolen has, for each box, the share of its processors' time that its host kept from it during the traffic.
type Stolen []float64

func (s Stolen) write(w io.Writer) {
	mean := 0.0
	for _, share := range s {
		mean += share / float64(len(s))
	}
	if mean >= 0.005 {
		fmt.Fprintf(w, "stolen time: %.0f%%, and %.0f%% on the worst box\n", 100*mean, 100*slices.Max(s))
	}
}
