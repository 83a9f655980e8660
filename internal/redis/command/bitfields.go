package command

import (
	"bytes"
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// overflow is what BITFIELD does with a number that its field cannot hold.
type overflow int

const (
	wrapAround overflow = iota
	saturate
	failOnOverflow
)

var overflowWords = []string{wrapAround: "wrap", saturate: "sat", failOnOverflow: "fail"}

// bitField is an integer at some place of a bitmap, with its highest bit first.
type bitField struct {
	signed        bool
	width, offset int64
}

// fieldStep is one GET, SET or INCRBY of a BITFIELD.
type fieldStep struct {
	bitField
	sets, adds bool
	operand    int64
	overflow   overflow
}

func parseBitField(kind, offset []byte) (f bitField, err error) {
	const errKind resp.Error = "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is."
	if len(kind) == 0 || (kind[0] != 'i' && kind[0] != 'u') {
		return f, errKind
	}
	f.signed = kind[0] == 'i'
	f.width, _ = resp.ParseInt(kind[1:])
	if f.width < 1 || f.width > 64 || (f.width == 64 && !f.signed) {
		return f, errKind
	}
	number, inFields := bytes.CutPrefix(offset, []byte("#"))
	f.offset, err = parseBitOffset(number)
	if inFields {
		f.offset *= f.width
	}
	if f.offset > maxBitOffset {
		return f, errBitOffset
	}
	return f, err
}

func parseFieldSteps(words Args) (steps []fieldStep, err error) {
	var mode overflow
	for len(words) > 0 {
		if Is(words[0], "overflow") && len(words) > 1 {
			mode = overflow(slices.IndexFunc(overflowWords, func(word string) bool { return Is(words[1], word) }))
			if mode < 0 {
				return nil, Errorf("Invalid OVERFLOW type specified")
			}
			words = words[2:]
			continue
		}
		step := fieldStep{sets: Is(words[0], "set"), adds: Is(words[0], "incrby"), overflow: mode}
		length := 3
		if step.writes() {
			length++
		}
		if len(words) < length || (!step.writes() && !Is(words[0], "get")) {
			return nil, ErrSyntax
		}
		step.bitField, err = parseBitField(words[1], words[2])
		if err == nil && step.writes() {
			step.operand, err = parseInt(words[3])
		}
		if err != nil {
			return nil, err
		}
		steps, words = append(steps, step), words[length:]
	}
	return steps, nil
}

func (s *fieldStep) writes() bool { return s.sets || s.adds }

// bounds returns the least and the greatest number that the field holds.
func (f bitField) bounds() (least, greatest int64) {
	if f.signed {
		greatest = math.MaxInt64 >> (64 - f.width)
		return -greatest - 1, greatest
	}
	return 0, math.MaxInt64 >> (63 - f.width)
}

// truncate returns the number that a word's lowest bits stand for.
func (f bitField) truncate(word uint64) int64 {
	unused := 64 - f.width
	if f.signed {
		return int64(word<<unused) >> unused
	}
	return int64(word << unused >> unused)
}

func (f bitField) read(bitmap []byte) int64 {
	var word uint64
	for i := range f.width {
		word = word<<1 | uint64(bitAt(bitmap, f.offset+i))
	}
	return f.truncate(word)
}

func (f bitField) write(bitmap []byte, value int64) {
	for i := range f.width {
		putBit(bitmap, f.offset+i, byte(value>>(f.width-1-i)&1))
	}
}

// result returns the field's next value, or false if the step fails.
func (s *fieldStep) result(old int64) (value int64, ok bool) {
	least, greatest := s.bounds()
	value = s.operand
	// An unsigned field is set to a negative number's bits, which are too many.
	tooHigh := value > greatest || (value < 0 && !s.signed)
	tooLow := value < least
	// Valkey's own check overflows for a number that is so far below the field's greatest, and takes it for too high.
	tooHigh = tooHigh || (tooLow && greatest-value < 0)
	if s.adds {
		value += old
		tooHigh = s.operand > 0 && (value > greatest || value < old)
		tooLow = s.operand < 0 && (value < least || value > old)
	}
	switch {
	case !tooHigh && !tooLow, s.overflow == wrapAround:
		return s.truncate(uint64(value)), true
	case s.overflow == failOnOverflow:
		return 0, false
	case tooHigh:
		return greatest, true
	}
	return least, true
}

// run carries the step out and replies.
func (s *fieldStep) run(x *Request, bitmap []byte) error {
	old := s.read(bitmap)
	if !s.writes() {
		return x.Integer(old)
	}
	value, ok := s.result(old)
	if !ok {
		return x.null()
	}
	s.write(bitmap, value)
	if s.sets {
		return x.Integer(old)
	}
	return x.Integer(value)
}

// bitfield returns BITFIELD or BITFIELD_RO.
func bitfield(mayWrite bool) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		steps, err := parseFieldSteps(args[2:])
		if err != nil {
			return err
		}
		last := lastBitWritten(steps)
		if last >= 0 && !mayWrite {
			return Errorf("BITFIELD_RO only supports the GET subcommand")
		}
		h, err := x.loadString(args[1])
		bitmap := h.Payload
		if err == nil && last >= 0 {
			bitmap, err = copyToBit(bitmap, last)
		}
		if err != nil {
			return err
		}
		x.Work += len(steps) / 4
		x.Out = resp.AppendArray(x.Out, len(steps))
		for i := range steps {
			_ = steps[i].run(x, bitmap)
		}
		if last >= 0 && !bytes.Equal(bitmap, h.Payload) {
			x.patch(&h, bitmap)
		}
		return nil
	}
}

// lastBitWritten returns -1 if the steps only read.
func lastBitWritten(steps []fieldStep) int64 {
	last := int64(-1)
	for _, step := range steps {
		if step.writes() {
			last = max(last, step.offset+step.width-1)
		}
	}
	return last
}
