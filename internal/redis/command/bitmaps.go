package command

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math/bits"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A bitmap is a string. Its bit 0 is the highest of its first byte, and all past its end are zero.

const errBitOffset resp.Error = "ERR bit offset is not an integer or out of range"

// maxBitOffset is the last that Valkey takes. A write past MaxValueBytes is refused in any case.
const maxBitOffset = 1<<32 - 1

func parseBitOffset(arg []byte) (int64, error) {
	offset, ok := resp.ParseInt(arg)
	if !ok || offset < 0 || offset > maxBitOffset {
		return 0, errBitOffset
	}
	return offset, nil
}

func bitAt(bitmap []byte, offset int64) byte {
	if offset/8 >= int64(len(bitmap)) {
		return 0
	}
	return bitmap[offset/8] >> (7 - offset%8) & 1
}

func putBit(bitmap []byte, offset int64, bit byte) {
	shift := 7 - offset%8
	bitmap[offset/8] = bitmap[offset/8]&^(1<<shift) | bit<<shift
}

// copyToBit returns a copy of a bitmap that is long enough to have some bit.
func copyToBit(bitmap []byte, last int64) ([]byte, error) {
	if last/8 >= MaxValueBytes {
		return nil, errValueSize
	}
	grown := make([]byte, max(len(bitmap), int(last/8)+1))
	copy(grown, bitmap)
	return grown, nil
}

func getbit(x *Request, args Args) error {
	offset, err := parseBitOffset(args[2])
	if err != nil {
		return err
	}
	h, err := x.loadString(args[1])
	if err != nil {
		return err
	}
	return x.Integer(int64(bitAt(h.Payload, offset)))
}

func setbit(x *Request, args Args) error {
	offset, err := parseBitOffset(args[2])
	if err != nil {
		return err
	}
	bit, ok := resp.ParseInt(args[3])
	if !ok || bit&^1 != 0 {
		return Errorf("bit is not an integer or out of range")
	}
	h, err := x.loadString(args[1])
	if err != nil {
		return err
	}
	old := int64(bitAt(h.Payload, offset))
	if old == bit && offset/8 < int64(len(h.Payload)) {
		return x.Integer(old)
	}
	bitmap, err := copyToBit(h.Payload, offset)
	if err != nil {
		return err
	}
	putBit(bitmap, offset, byte(bit))
	x.patch(&h, bitmap)
	return x.Integer(old)
}

// bitRange is "[start [end [BYTE | BIT]]]". Negative numbers count from the end.
type bitRange struct {
	start, end int64
	// unit is the bits that they count in.
	unit int64
}

func parseBitRange(words Args) (r bitRange, err error) {
	r = bitRange{end: -1, unit: 8}
	if len(words) > 3 {
		return r, ErrSyntax
	}
	if len(words) > 0 {
		r.start, err = parseInt(words[0])
	}
	if err == nil && len(words) > 2 {
		var inBits bool
		inBits, err = parseEither(words[2], "byte", "bit")
		if inBits {
			r.unit = 1
		}
	}
	if err == nil && len(words) > 1 {
		r.end, err = parseInt(words[1])
	}
	return r, err
}

// within returns the range's first bit in a bitmap, and the one after its last.
func (r bitRange) within(bitmap []byte) (from, to int64) {
	size := int64(len(bitmap)) * 8 / r.unit
	start, end := r.start, r.end
	if start < 0 {
		start = max(size+start, 0)
	}
	if end < 0 {
		end = max(size+end, 0)
	}
	end = min(end, size-1)
	if start > end {
		return 0, 0
	}
	return start * r.unit, (end + 1) * r.unit
}

func bitcount(x *Request, args Args) error {
	r, err := parseBitRange(args[2:])
	if err != nil {
		return err
	}
	h, err := x.loadString(args[1])
	if err != nil {
		return err
	}
	if r.end < r.start && r.start < 0 {
		return x.Integer(0)
	}
	from, to := r.within(h.Payload)
	return x.Integer(countBits(h.Payload, from, to))
}

func countBits(bitmap []byte, from, to int64) (count int64) {
	for ; from < to && from%8 != 0; from++ {
		count += int64(bitAt(bitmap, from))
	}
	whole := bitmap[from/8 : to/8]
	for ; len(whole) >= 8; whole = whole[8:] {
		count += int64(bits.OnesCount64(binary.LittleEndian.Uint64(whole)))
		from += 64
	}
	for ; from < to; from++ {
		count += int64(bitAt(bitmap, from))
	}
	return count
}

func bitpos(x *Request, args Args) error {
	bit, err := parseInt(args[2])
	if err != nil {
		return err
	}
	if bit&^1 != 0 {
		return Errorf("The bit argument must be 1 or 0.")
	}
	r, err := parseBitRange(args[3:])
	if err != nil {
		return err
	}
	h, err := x.loadString(args[1])
	if err != nil {
		return err
	}
	if !h.Exists() {
		return x.Integer(-bit)
	}
	from, to := r.within(h.Payload)
	found := findBit(h.Payload, from, to, byte(bit))
	endless := len(args) < 5 && from < to
	if found == to && (bit == 1 || !endless) {
		found = -1
	}
	return x.Integer(found)
}

// findBit returns the first offset in a range that has some bit, or else the range's end.
func findBit(bitmap []byte, from, to int64, bit byte) int64 {
	others := uint64(bit) - 1 // 64 of the other bit
	for from < to && bitAt(bitmap, from) != bit {
		from++
		for from%8 == 0 && from+64 <= to && binary.LittleEndian.Uint64(bitmap[from/8:]) == others {
			from += 64
		}
	}
	return from
}

// bitOperations combine a source into a result that is at least as long. NOT has one source, so it combines none.
var bitOperations = map[string]func(result, source []byte){
	"and": func(result, source []byte) {
		combineWords(result, source, func(a, b uint64) uint64 { return a & b })
		clear(result[len(source):])
	},
	"or":  func(result, source []byte) { combineWords(result, source, func(a, b uint64) uint64 { return a | b }) },
	"xor": func(result, source []byte) { subtle.XORBytes(result, result[:len(source)], source) },
	"not": nil,
}

func combineWords(result, source []byte, combine func(a, b uint64) uint64) {
	for ; len(source) >= 8; result, source = result[8:], source[8:] {
		binary.LittleEndian.PutUint64(result, combine(binary.LittleEndian.Uint64(result), binary.LittleEndian.Uint64(source)))
	}
	for i, b := range source {
		result[i] = byte(combine(uint64(result[i]), uint64(b)))
	}
}

func bitop(x *Request, args Args) error {
	combine, known := bitOperations[string(bytes.ToLower(args[1]))]
	if !known {
		return ErrSyntax
	}
	if combine == nil && len(args) != 4 {
		return Errorf("BITOP NOT must be called with a single source key.")
	}
	first, err := x.loadString(args[3])
	if err != nil {
		return err
	}
	result := bytes.Clone(first.Payload)
	if combine == nil {
		combineWords(result, result, func(a, _ uint64) uint64 { return ^a })
	}
	err = ForEach(x, args[4:], func(key []byte) error {
		source, err := x.loadString(key)
		if err != nil {
			return err
		}
		result = append(result, make([]byte, max(len(source.Payload)-len(result), 0))...)
		x.Work += len(result) / keyspace.WorkBytes
		combine(result, source.Payload)
		return nil
	})
	if err != nil {
		return err
	}
	destination, err := x.Load(args[2])
	switch {
	case err != nil:
		return err
	case len(result) > 0:
		x.replace(&destination, result)
	case destination.Exists():
		x.Remove(&destination)
	}
	return x.Integer(int64(len(result)))
}
