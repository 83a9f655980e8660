package check

import (
	"cmp"
	"fmt"
	"math"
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

// Never is the Returned of an Unknown call that may take effect at any later time.
const Never = math.MaxInt64

// Call is some commands on one key, which take effect together or not at all.
type Call struct {
	// Commands are without the key. Replies has each one's words, with arrays
	// flattened and null as Nil. A nil one is not judged, and nor are an Unknown call's.
	Commands, Replies [][]string
	Outcome           Outcome
	// It takes effect between Called and Returned, on any clock that orders the history.
	Called, Returned int64
	// Start and End are when it was sent and answered, on the clock of the expiries.
	Start, End time.Duration
	// Expiry is what it gives the key, if it sets a time to live.
	Expiry Expiry
	// Lax lets it see a key that is past its expiry.
	Lax bool
	// Bars has the Called of each Unknown call that takes effect before this one or not at all.
	Bars []int64
}

// Expiry is the span in which a key vanishes. The zero value is never.
type Expiry struct {
	Earliest, Latest time.Duration
	// Life, if set, brings Latest forward to this long after any call that saw the key.
	Life time.Duration
}

// state is the key at one point of an order.
type state struct {
	content
	// now is a time that the order has reached, by taking the key to be expired.
	now time.Duration
	// barred has the Bars of the calls so far. It is the same in whatever order they came.
	barred []int64
}

func (s state) equal(other state) bool {
	return s.now == other.now && s.expiry == other.expiry && slices.Equal(s.items, other.items)
}

// step returns the states that a call can leave. With the model, this is the
// definition of a key's behaviour; the quicker checks are tested against it.
func (s state) step(c *Call) (next []any) {
	if c.Outcome == Unknown && slices.Contains(s.barred, c.Called) {
		return []any{s}
	}
	if len(c.Bars) > 0 {
		s.barred = slices.Concat(s.barred, c.Bars)
	}
	try := func(from state) {
		if c.Outcome == Done && c.End < from.now {
			return
		}
		if c.Start >= from.now {
			from.now = beginning // real time implies it, so forget it and have fewer states
		}
		for _, to := range from.after(c) {
			// Of two states that differ only in now, the one that came first allows more.
			if !slices.ContainsFunc(next, func(known any) bool { return known.(state).equal(state{content: to, now: known.(state).now}) }) {
				next = append(next, state{to, from.now, s.barred})
			}
		}
	}
	if c.Outcome == Unknown && c.Returned != Never {
		next = append(next, s) // others can be left out by putting them last
	}
	expires := s.expiry != Expiry{}
	if !expires || c.Lax || c.Start <= s.expiry.Latest {
		try(s)
	}
	if expires {
		try(state{now: max(s.now, s.expiry.Earliest)})
	}
	return next
}

// after returns what the key can hold after a call, given its replies.
func (s state) after(c *Call) []content {
	all := []content{s.content}
	for i, command := range c.Commands {
		var next []content
		for _, before := range all {
			for _, o := range before.do(command, c.Expiry) {
				if c.Outcome == Unknown || matches(command, c.Replies[i], o.reply) {
					next = append(next, o.content)
				}
			}
		}
		all = next
	}
	for i := range all {
		if e := &all[i].expiry; e.Life > 0 && c.Outcome == Done {
			e.Latest = min(e.Latest, c.End+e.Life)
		}
	}
	return all
}

// Search tries every order of a key's calls against the model, for at most some
// steps. reached is how many of the calls, in the order given, any order got to.
func Search(calls []Call, steps int) (_ Verdict, reached int) {
	var history []porcupine.Operation
	for i, c := range calls {
		if c.Outcome != Refused {
			history = append(history, porcupine.Operation{Input: i, Call: c.Called, Return: c.Returned})
		}
	}
	steps = min(steps, searchBits/(len(history)+1))
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{state{now: beginning}} },
		Step: func(from, input, _ any) []any {
			if steps--; steps < 0 {
				return nil
			}
			reached = max(reached, input.(int)+1)
			return from.(state).step(&calls[input.(int)])
		},
		Equal: func(a, b any) bool { return a.(state).equal(b.(state)) },
	}
	switch {
	case porcupine.CheckOperations(model.ToModel(), history):
		return Linearizable, reached
	case steps < 0:
		return Inconclusive, reached
	}
	return Violated, reached
}

func search(ops []Op, opts Options) Result {
	ops = slices.DeleteFunc(slices.Clone(ops), func(op Op) bool { return !op.matters() })
	slices.SortStableFunc(ops, byStart)
	calls := make([]Call, len(ops))
	for i := range ops {
		calls[i] = ops[i].call(opts.Tolerance)
	}
	verdict, reached := Search(calls, cmp.Or(opts.Steps, defaultSteps))
	near := ops[max(reached-shownOps, 0):reached]
	switch verdict {
	case Inconclusive:
		return Result{Inconclusive, fmt.Sprintf("the search of %d operations gave up", len(ops)), near}
	case Violated:
		return Result{Violated, "no order of the operations explains their replies", near}
	}
	return passed
}

// call spells an operation out for the model.
func (op *Op) call(tolerance time.Duration) Call {
	c := Call{Outcome: op.Outcome, Called: int64(op.Start), Returned: int64(op.latest()), Start: op.Start, End: op.End}
	if op.TTL > 0 {
		c.Expiry = Expiry{op.Start + op.TTL - tolerance, forever, op.TTL + tolerance}
	}
	add := func(reply []string, command ...string) {
		c.Commands, c.Replies = append(c.Commands, command), append(c.Replies, reply)
	}
	arg, result := op.Arg.String(), []string{op.Result.String()}
	switch {
	case op.Kind == Add:
		add(result, "INCRBY", arg)
	case op.Kind == Write && op.Arg == Absent:
		add(nil, "DEL")
	case op.Kind == Write:
		add(nil, "SET", arg)
	case op.Kind == Read || op.Kind == Swap:
		add(result, "GET")
	}
	if op.Kind == Swap || op.Kind == SwapIf {
		command, stored, kept := op.swap()
		switch {
		case op.Kind == Swap:
			add(nil, command...)
		case op.Result == 1:
			add([]string{stored}, command...)
		default:
			add([]string{kept}, command...)
		}
	}
	return c
}

// swap returns the command that stores Arg if the key holds Expect, and its two replies.
func (op *Op) swap() (command []string, stored, kept string) {
	switch {
	case op.Arg == Absent && op.Expect == Absent:
		return []string{"EXISTS"}, "0", "1"
	case op.Arg == Absent:
		return []string{"DELIFEQ", op.Expect.String()}, "1", "0"
	case op.Expect == Absent:
		return []string{"SET", op.Arg.String(), "NX"}, "OK", Nil
	}
	return []string{"SET", op.Arg.String(), "IFEQ", op.Expect.String()}, "OK", Nil
}
