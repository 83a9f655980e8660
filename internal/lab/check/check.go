package check

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	forever   = time.Duration(math.MaxInt64)
	beginning = time.Duration(math.MinInt64)
)

// Key checks the history of one key, given in any order.
//
// When each value is written once, a reply names the write that it saw, and the
// check is exact in O(n log n) however many operations overlap. Only a nil or a
// failed SwapIf can have several explanations. If the likeliest does not work,
// or values repeat, Porcupine searches all orders.
func Key(ops []Op, opts Options) Result {
	result := byVersions(ops, opts.Tolerance)
	if result.Verdict == Inconclusive {
		return search(ops, opts)
	}
	return result
}

// latest returns the last moment at which the operation can have taken effect.
func (op *Op) latest() time.Duration {
	if op.Outcome == Unknown {
		return forever
	}
	return op.End
}

// matters reports whether the operation says anything of the key's states.
func (op *Op) matters() bool {
	return op.Outcome == Done || (op.Outcome == Unknown && op.Kind != Read)
}

// violated returns a violation shown by some operations, of which any may be nil or repeated.
func violated(reason string, ops ...*Op) Result {
	result := Result{Verdict: Violated, Reason: reason}
	for i, op := range ops {
		if op != nil && op.Start != beginning && !slices.Contains(ops[:i], op) {
			result.Ops = append(result.Ops, *op)
		}
	}
	slices.SortStableFunc(result.Ops, byStart)
	return result
}

func byStart(a, b Op) int { return cmp.Compare(a.Start, b.Start) }
