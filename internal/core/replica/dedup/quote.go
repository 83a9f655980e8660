package dedup

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// A compare-and-set that succeeds returns the value that its request named. A repeat of the request
// brings that again, so the log need not carry it into every zone: the reply is kept as a quotation.

const (
	// quoteMark begins a quotation: the place and length of the quoted bytes, then the reply's head and tail.
	quoteMark = 0
	// All of a reply must be in the request, but for room for its framing. A partial match would make an
	// entry's length show how much of a guess was right.
	headBytes, tailBytes = 16, 2
	// Only requests and replies of these sizes are searched.
	leastQuoted, mostSearched = 128, 16 << 10
)

// Quote returns the form in which to remember the reply to a request.
func Quote(reply, request []byte) []byte {
	if len(reply) >= leastQuoted && len(request) <= mostSearched {
		middle := reply[headBytes : len(reply)-tailBytes]
		if at := bytes.Index(request, middle); at >= 0 {
			return quotation(at, len(middle), reply[:headBytes], reply[len(reply)-tailBytes:])
		}
	}
	if len(reply) > 0 && reply[0] == quoteMark {
		return quotation(0, 0, reply, nil)
	}
	return reply
}

func quotation(at, n int, head, tail []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendUints([]byte{quoteMark}, uint64(at), uint64(n)), head), tail)
}

// Unquote undoes Quote. It reports false if the request lacks the quoted bytes, as one without its body does.
func Unquote(kept, request []byte) ([]byte, bool) {
	if len(kept) == 0 || kept[0] != quoteMark {
		return kept, true
	}
	r := codec.NewReader(kept[1:])
	at, n, head, tail := r.Uint(), r.Uint(), r.Bytes(), r.Bytes()
	if size := uint64(len(request)); r.Err() != nil || at > size || n > size-at {
		return nil, false
	}
	return slices.Concat(head, request[at:at+n], tail), true
}
