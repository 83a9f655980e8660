package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	defaultSteps = 2_000_000
	// searchBits bounds a search's memory: each step may keep a bit per operation.
	searchBits = 8 << 28
	shownOps   = 12
)

// state is what the key holds at one point of an order.
type state struct {
	value Value
	ttl   time.Duration
	// The value may expire at mayExpire, and must have by mustExpire.
	mayExpire, mustExpire time.Duration
	// now is a time that the order has reached, by taking a value to be expired.
	now time.Duration
}

// step returns the states that an operation can leave. This is the definition
// of a key's behaviour; the check by versions is tested against it.
func (s state) step(op *Op, tolerance time.Duration) []any {
	var next []any
	try := func(from state) {
		if to, ok := from.apply(op, tolerance); ok && op.latest() >= from.now {
			if op.Start >= to.now {
				to.now = beginning // real time implies it, so forget it and have fewer states
			}
			next = append(next, to)
		}
	}
	if s.ttl == 0 || op.Kind == Write {
		try(s)
		return next
	}
	if op.Start <= s.mustExpire {
		s.sighted(op, tolerance)
		try(s)
	}
	try(state{now: max(s.now, s.mayExpire)})
	return next
}

// sighted notes that the value was in place by the end of an operation.
func (s *state) sighted(op *Op, tolerance time.Duration) {
	if op.Outcome == Done {
		s.mustExpire = min(s.mustExpire, op.End+s.ttl+tolerance)
	}
}

func (s state) apply(op *Op, tolerance time.Duration) (state, bool) {
	stored := state{value: op.Arg, now: s.now}
	if op.TTL > 0 && op.Arg != Absent {
		stored.ttl, stored.mayExpire, stored.mustExpire = op.TTL, op.Start+op.TTL-tolerance, forever
		stored.sighted(op, tolerance)
	}
	reply := s.value
	switch op.Kind {
	case Write:
		return stored, true
	case Add:
		s.value += op.Arg
		reply = s.value
	case Swap, SwapIf:
		matches := s.value == op.Expect
		if matches {
			s = stored
		}
		if op.Kind == SwapIf {
			return s, op.Outcome == Unknown || matches == (op.Result == 1)
		}
	}
	return s, op.Outcome == Unknown || reply == op.Result
}

// search tries every order. An Unknown operation never returns, so an order can
// leave it out by putting it last. The budget counts steps, not time.
func search(ops []Op, opts Options) Result {
	ops = slices.DeleteFunc(slices.Clone(ops), func(op Op) bool { return !op.matters() })
	slices.SortStableFunc(ops, byStart)
	history := make([]porcupine.Operation, len(ops))
	for i := range ops {
		history[i] = porcupine.Operation{Input: i, Call: int64(ops[i].Start), Return: int64(ops[i].latest())}
	}
	budget := min(cmp.Or(opts.Steps, defaultSteps), searchBits/(len(ops)+1))
	steps, reached := 0, 0
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{state{now: beginning}} },
		Step: func(from, input, _ any) []any {
			if steps++; steps > budget {
				return nil
			}
			reached = max(reached, input.(int)+1)
			return from.(state).step(&ops[input.(int)], opts.Tolerance)
		},
		Equal: func(a, b any) bool { return a == b },
	}
	if porcupine.CheckOperations(model.ToModel(), history) {
		return passed
	}
	near := ops[max(reached-shownOps, 0):reached]
	if steps > budget {
		return Result{Inconclusive, fmt.Sprintf("the search of %d operations gave up after %d steps", len(ops), budget), near}
	}
	return Result{Violated, "no order of the operations explains their replies", near}
}
