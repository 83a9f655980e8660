// Package check decides whether what clients saw of one key is linearizable.
// It touches no socket and reads no clock, so the same history always gets the
// same verdict.
//
// There is one model of a key, in model.go, and Search judges any history by it.
// Key is a much quicker way to the same verdict for strings and counters,
// and Freshness finds some violations without keeping a history.
//
// Serializable judges a short history of a few keys together, by the model in keyspace.go.
package check

import (
	"fmt"
	"strings"
	"time"
)

// Value stands for what a key holds: an id for each distinct value written, or
// a counter's count. Checks are fastest when no id is written twice to a key.
type Value uint64

const (
	// Absent is the value of a key that does not exist, and every key's first.
	Absent Value = 0
	// Garbled is the Result for a reply whose bytes nobody wrote.
	Garbled Value = 1<<64 - 1
)

// Kind is what an operation does.
type Kind uint8

const (
	// Read returns the value in Result.
	Read Kind = iota
	// Write stores Arg. Writing Absent deletes the key.
	Write
	// Swap stores Arg if the key holds Expect, and either way returns the old
	// value in Result, as SET IFEQ GET does.
	Swap
	// SwapIf is a Swap that only says whether it stored: Result is 1 or 0.
	SwapIf
	// Add adds Arg to a counter, and returns the new count in Result.
	Add
)

// Outcome is how an operation ended.
type Outcome uint8

const (
	// Done operations took effect once, between Start and End.
	Done Outcome = iota
	// Refused operations must never take effect.
	Refused
	// Unknown operations may take effect once, at any time after Start.
	Unknown
)

// Op is one operation on a key. All times in a history come from one clock.
// Operations that touch at an instant count as concurrent.
type Op struct {
	Start, End time.Duration
	Kind       Kind
	Outcome    Outcome
	Arg        Value
	Expect     Value
	Result     Value
	// TTL, if above zero, is how long the value stored by a Write or a swap lives.
	TTL time.Duration
}

func (v Value) String() string {
	switch v {
	case Absent:
		return Nil
	case Garbled:
		return "bytes that nobody wrote"
	}
	return fmt.Sprint(uint64(v))
}

func (op Op) String() string {
	call := [...]string{
		Read:   "read",
		Write:  fmt.Sprintf("write %v", op.Arg),
		Swap:   fmt.Sprintf("swap %v for %v", op.Expect, op.Arg),
		SwapIf: fmt.Sprintf("swap %v for %v", op.Expect, op.Arg),
		Add:    fmt.Sprintf("add %v", op.Arg),
	}[op.Kind]
	if op.TTL > 0 {
		call += fmt.Sprintf(" (lives %v)", op.TTL)
	}
	reply := op.Result.String()
	switch {
	case op.Outcome == Refused:
		reply = "not applied"
	case op.Outcome == Unknown:
		reply = "unknown"
	case op.Kind == Write, op.Kind == SwapIf && op.Result == 1:
		reply = "ok"
	case op.Kind == SwapIf:
		reply = "no match"
	}
	return fmt.Sprintf("%.6fs to %.6fs  %s -> %s", op.Start.Seconds(), op.End.Seconds(), call, reply)
}

// Options tune a check. The zero value is ready for use.
type Options struct {
	// Tolerance is how far the servers' clocks may be from the history's. A
	// value may vanish no sooner than Start+TTL-Tolerance, and must be gone for
	// operations that start after End+TTL+Tolerance.
	Tolerance time.Duration
	// Steps bounds the search that ambiguous histories need. Zero is two million.
	Steps int
}

// Verdict is the answer of a check.
type Verdict uint8

// Inconclusive comes first so that a forgotten check is no pass.
const (
	Inconclusive Verdict = iota
	Linearizable
	Violated
)

func (v Verdict) String() string {
	return [...]string{"inconclusive", "linearizable", "violated"}[v]
}

// Result is a verdict, and unless it is Linearizable, the cause.
type Result struct {
	Verdict Verdict
	Reason  string
	// Ops are the few operations that show it, in order of Start.
	Ops []Op
}

func (r Result) String() string {
	var text strings.Builder
	text.WriteString(r.Verdict.String())
	if r.Reason != "" {
		text.WriteString(": " + r.Reason)
	}
	for _, op := range r.Ops {
		text.WriteString("\n  " + op.String())
	}
	return text.String()
}
