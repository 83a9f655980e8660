package lua

import (
	"fmt"
	"strings"
)

// A step is one instruction, or other work that takes about as long: 10 ns.
const (
	// CopyBytesPerStep is how much can be allocated, copied or compared for a step.
	CopyBytesPerStep = 32
	// ScanBytesPerStep is how much can be looked at, a byte at a time, for a step.
	ScanBytesPerStep = 4

	allocateSteps = 4
	callSteps     = 2
	formatSteps   = 20
	raiseSteps    = 200
)

// What Go allocates for each of these, rounded up.
const (
	valueBytes    = 24
	textBytes     = 24
	entryBytes    = 56
	tableBytes    = 96
	functionBytes = 64
	upvalueBytes  = 56
	frameBytes    = 56
	threadBytes   = 128
)

// Limits bound one run.
type Limits struct {
	Steps int
	// Bytes bounds all that a run allocates, whether or not it keeps it. Only the
	// old storage of something that has grown is given back.
	Bytes int
}

// LimitError ends a run that passed a limit. No program can catch it.
type LimitError string

func (e LimitError) Error() string { return string(e) }

type meter struct {
	limits    Limits
	stepsLeft int
	bytes     int
	deepest   int // of any native function's recursion
	exceeded  bool
}

func newMeter(limits Limits) meter { return meter{limits: limits, stepsLeft: limits.Steps} }

// Steps returns the steps that the latest run has taken.
func (m *meter) Steps() int { return m.limits.Steps - max(m.stepsLeft, 0) }

// Spend pays for work, and ends the run if it cannot.
func (m *meter) Spend(steps int) {
	if m.stepsLeft -= steps; m.stepsLeft < 0 {
		m.outOfSteps()
	}
}

//go:noinline
func (m *meter) outOfSteps() { m.stop(m.limits.Steps, "steps") }

func (m *meter) stop(limit int, unit string) {
	m.Exceed("the script exceeded the limit of %d %s", limit, unit)
}

// Exceed ends the run with a LimitError, which no pcall catches.
func (m *meter) Exceed(format string, args ...any) {
	m.exceeded = true
	panic(LimitError(fmt.Sprintf(format, args...)))
}

// Allocate pays for memory that is about to be allocated, and for filling it.
func (m *meter) Allocate(bytes int) {
	if m.bytes += bytes; m.bytes > m.limits.Bytes {
		m.stop(m.limits.Bytes, "bytes of memory")
	}
	m.Spend(allocateSteps + bytes/CopyBytesPerStep)
}

// Reallocate pays for storage that takes the place of other storage.
func (m *meter) Reallocate(oldBytes, newBytes int) {
	m.Allocate(newBytes)
	m.Free(oldBytes)
}

// Recurse pays for the goroutine's stack, when a native function calls itself at that depth.
func (m *meter) Recurse(depth int) {
	const levelBytes = 1024
	if depth > m.deepest {
		m.Allocate((depth - m.deepest) * levelBytes)
		m.deepest = depth
	}
}

// Free gives back memory that nothing can reach any more.
func (m *meter) Free(bytes int) { m.bytes -= bytes }

// Share returns a string whose bytes are paid for already, such as part of another.
func (l *State) Share(s string) Value {
	l.Allocate(textBytes)
	return Value{ref: &text{s: s}}
}

// String pays for a short string that was just made, and returns it.
func (l *State) String(s string) Value {
	l.Allocate(textBytes + len(s))
	return Value{ref: &text{s: s}}
}

// Bytes returns a copy of b as a string.
func (l *State) Bytes(b []byte) Value {
	l.Allocate(textBytes + len(b))
	return Value{ref: &text{s: string(b)}}
}

// Buffer builds a string, and pays as it grows. It must not be copied once used.
type Buffer struct {
	l *State
	b strings.Builder
}

// Buffer returns an empty Buffer.
func (l *State) Buffer() Buffer { return Buffer{l: l} }

// Grow makes room for n more bytes.
func (b *Buffer) Grow(n int) {
	if b.b.Cap()-b.b.Len() < n {
		n = max(n, 16)
		b.l.Reallocate(b.b.Cap(), 2*b.b.Cap()+n)
		paid := 2*b.b.Cap() + n
		b.b.Grow(max(n, b.b.Cap()-b.b.Len()+1))
		b.l.bytes += b.b.Cap() - paid // what the allocator rounded up
	}
}

// Add appends a string.
func (b *Buffer) Add(s string) {
	b.l.Spend(1)
	b.Grow(len(s))
	b.b.WriteString(s)
}

// AddByte appends a byte. The caller pays for the loop that it is in.
func (b *Buffer) AddByte(c byte) {
	b.Grow(1)
	b.b.WriteByte(c)
}

// Len returns how many bytes were added.
func (b *Buffer) Len() int { return b.b.Len() }

// Value returns what was added.
func (b *Buffer) Value() Value { return b.l.Share(b.b.String()) }
