package wire

import (
	"encoding/hex"
	"fmt"
	"sync"

	"github.com/klauspost/compress/huff0"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// Text that crosses a zone is compressed with a fixed Huffman code. A code that adapts, or looks for
// repeats, would save more. But TLS shows lengths, and whoever could store text beside a secret
// could then guess the secret piece by piece. Here no byte's cost depends on any other.

const (
	// textCode is a huff0 table that favours JSON: 3 bits for a quote, 5 to 7 for digits, separators and
	// most small letters, and 11 for what is not ASCII. It is part of the protocol, and must never change.
	textCode = "3710a8208000ccf33ccff33ccff33cbf7ce8df917b7268a1247a23ddb92178e7bb54063010849a41e986124a88e4be8f4175eacf61d15b14"
	// A frame is tried if its size is within these. The greater is huff0's limit.
	leastCompressed, maxCompressed = 128, 1<<18 - 1
	// textSamples is how many of a frame's bytes decide whether it is tried.
	textSamples = 24
)

func newCoder() *huff0.Scratch {
	table, _ := hex.DecodeString(textCode)
	coder, _, err := huff0.ReadTable(table, nil)
	if err != nil {
		panic(err)
	}
	coder.Reuse, coder.WantLogLess = huff0.ReusePolicyMust, 4
	return coder
}

var (
	coders  = sync.Pool{New: func() any { return newCoder() }}
	decoder = newCoder().Decoder()
)

// compress overwrites the start of a frame's encoding with a shorter one, and returns that, or nil.
func compress(body []byte) []byte {
	if len(body) < leastCompressed || len(body) > maxCompressed || !looksLikeText(body) {
		return nil
	}
	coder := coders.Get().(*huff0.Scratch)
	defer coders.Put(coder)
	short, _, err := huff0.Compress1X(body, coder)
	if err != nil {
		return nil
	}
	return body[:copy(body, short)]
}

// looksLikeText keeps the cost for other values at a few nanoseconds.
func looksLikeText(body []byte) bool {
	printable := 0
	for i := range textSamples {
		if c := body[i*len(body)/textSamples]; c >= ' ' && c <= '~' {
			printable++
		}
	}
	return printable >= textSamples*2/3
}

func expand(short []byte, size int) ([]byte, error) {
	body, err := decoder.Decompress1X(make([]byte, 0, size), short)
	if err != nil || len(body) != size {
		return nil, fmt.Errorf("%w: a compressed frame does not expand to its size", codec.ErrMalformed)
	}
	return body, nil
}
