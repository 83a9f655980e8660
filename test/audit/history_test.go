package audit

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	absent  = "(nil)"
	initial = "initial;"
	// Expiry is promised to the millisecond, and all processes share one clock.
	earlySlack = 2 * time.Millisecond
	lateSlack  = time.Second
)

// object is what a key is used as. Each has its own check.
type object string

const (
	register object = "register" // one string
	pair     object = "pair"     // two strings on a tag, always written together
	token    object = "token"    // a string renamed between two names
	list     object = "list"     // a string that is appended to
	lease    object = "lease"    // a string that is set once, and expires
)

type outcome int

const (
	done       outcome = iota
	notApplied         // NOTAPPLIED, or refused as the test expects
	unknown            // UNKNOWN, or no reply
	unexpected         // any other error
)

// op is one command, or one transaction, as its client saw it.
type op struct {
	object    object
	tag       int
	key       string
	call, ret time.Duration
	outcome   outcome
	problem   string // the error's text

	wrote  string        // empty for a read
	expect string        // the write applies only on this value, if set
	saw    string        // the value that it returned, if any
	other  string        // a pair's or token's second key
	length int           // a list's length afterwards
	after  string        // an append that must not land later: the one before in a pipeline, or one that was given up
	ttl    time.Duration // of a lease
	final  bool          // a read after all faults

	impatient bool // its client may have left without the reply
}

func (o op) String() string {
	return fmt.Sprintf("{%s %v..%v outcome=%d wrote=%q expect=%q saw=%.40q other=%q length=%d ttl=%v %s}",
		o.key, o.call, o.ret, o.outcome, o.wrote, o.expect, o.saw, o.other, o.length, o.ttl, o.problem)
}

type findings []string

func (f *findings) add(what string, ops ...op) { *f = append(*f, fmt.Sprintf("%s: %v", what, ops)) }

// check returns every broken promise. A tag in mayLose may have lost saved writes.
func check(history []op, mayLose map[int]bool) findings {
	var f findings
	byKey := map[string][]op{}
	for _, o := range history {
		byKey[o.key] = append(byKey[o.key], o)
		if o.outcome == unexpected || o.outcome == unknown && o.wrote == "" && o.problem != "" {
			f.add("undocumented error", o)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		ops := byKey[key]
		last := slices.IndexFunc(ops, func(o op) bool { return o.final && o.outcome == done })
		if last < 0 {
			f.add("unfinished, never read back", ops[0])
			continue
		}
		strict := !mayLose[ops[0].tag]
		switch ops[0].object {
		case register, pair:
			f.register(ops, strict)
		case token:
			f.token(ops)
		case list:
			f.list(ops, ops[last].saw, strict)
		case lease:
			f.lease(ops, strict)
		}
	}
	return f
}

var registerModel = porcupine.Model{
	Init: func() any { return initial },
	Step: func(state, input, _ any) (bool, any) {
		o := input.(op)
		if o.saw != "" && o.saw != state {
			return false, state
		}
		if o.wrote != "" && (o.expect == "" || o.expect == state) {
			return true, o.wrote
		}
		return true, state
	},
}

func (f *findings) register(ops []op, strict bool) {
	seen := map[string]bool{}
	for _, o := range ops {
		seen[o.saw] = true
		if o.saw == absent {
			f.add("nil for a key that exists", o)
		}
		if o.other != "" && o.other != o.saw {
			f.add("torn transaction", o)
		}
	}
	var timeline []porcupine.Operation
	for _, o := range ops {
		end := int64(o.ret)
		switch {
		case o.outcome == done:
		case o.wrote == "" || !seen[o.wrote]:
			// Values are unique, so a doubtful write that nobody saw explains nothing.
			continue
		case o.outcome == unknown:
			end = math.MaxInt64
		default:
			f.add("refused write applied", o)
			continue
		}
		timeline = append(timeline, porcupine.Operation{Input: o, Call: int64(o.call), Return: end})
	}
	if !strict {
		return
	}
	switch porcupine.CheckOperationsTimeout(registerModel, timeline, time.Minute) {
	case porcupine.Ok:
	case porcupine.Illegal:
		f.add("not linearizable", ops...)
	default:
		f.add("unfinished, the search timed out", ops[0])
	}
}

func (f *findings) token(ops []op) {
	for _, o := range ops {
		if both := o.saw + o.other; both != "" && both != initial+absent && both != absent+initial {
			f.add("torn rename", o)
		}
	}
}

func (f *findings) list(ops []op, final string, strict bool) {
	ends, end := map[string]int{}, 0
	for item := range strings.SplitAfterSeq(final, ";") {
		if end += len(item); item == "" {
			continue
		}
		if ends[item] != 0 {
			f.add("applied twice: "+item, ops[0])
		}
		ends[item] = end
	}
	sent, givenUp := map[string]bool{initial: true}, map[string]bool{}
	for _, o := range ops {
		givenUp[o.wrote] = o.wrote != "" && o.outcome == unknown
	}
	var answered []op
	for _, o := range ops {
		sent[o.wrote] = true
		at := ends[o.wrote]
		switch {
		case at != 0 && o.outcome == notApplied:
			f.add("refused write applied", o)
		case givenUp[o.after] && o.outcome == done && strict && o.length < ends[o.after]:
			f.add("given-up write landed late: "+o.after, o)
		case at != 0 && at < ends[o.after]:
			f.add("pipeline out of order", o)
		case o.outcome != done || !strict:
		case o.wrote != "" && at != o.length:
			f.add("saved write lost or moved", o)
		case o.length > len(final):
			f.add("read rolled back", o)
		default:
			answered = append(answered, o)
		}
	}
	for item := range ends {
		if !sent[item] {
			f.add("never written: "+item, ops[0])
		}
	}
	// A list only grows, so no answer may be shorter than one given before it was asked.
	slices.SortFunc(answered, func(a, b op) int { return cmp.Compare(b.length, a.length) })
	for i, o := range answered {
		if o.length < len(initial) || o.wrote == "" && o.length < ends[o.after] {
			f.add("stale read", o)
		}
		for _, longer := range answered[:i] {
			if longer.ret < o.call && longer.length > o.length {
				f.add("stale read", longer, o)
				break
			}
		}
	}
}

// lease takes one write and then reads, each sent after the one before was answered.
func (f *findings) lease(ops []op, strict bool) {
	set, expired := ops[0], false
	for _, o := range ops[1:] {
		switch {
		case o.outcome != done:
		case o.saw != absent && set.outcome == notApplied:
			f.add("refused write applied", set, o)
		case set.outcome != done || !strict:
		case o.saw == absent && o.ret < set.call+set.ttl-earlySlack:
			f.add(fmt.Sprint("expired early by ", set.call+set.ttl-o.ret), set, o)
		case o.saw == absent:
			expired = true
		case expired:
			f.add("expiry undone", set, o)
		case o.call > set.ret+set.ttl+lateSlack:
			f.add("expired late", set, o)
		}
	}
}
