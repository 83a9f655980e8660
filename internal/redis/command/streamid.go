package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// streamID names an entry of a stream.
type streamID rdb.StreamID

var leastID, greatestID = streamID{}, streamID{math.MaxUint64, math.MaxUint64}

const errStreamID resp.Error = "ERR Invalid stream ID specified as stream command argument"

func (id streamID) before(other streamID) bool {
	return id.Millis < other.Millis || (id.Millis == other.Millis && id.Seq < other.Seq)
}

// next and previous wrap around at greatestID and leastID.
func (id streamID) next() streamID {
	seq, carry := bits.Add64(id.Seq, 1, 0)
	return streamID{id.Millis + carry, seq}
}

func (id streamID) previous() streamID {
	seq, borrow := bits.Sub64(id.Seq, 1, 0)
	return streamID{id.Millis - borrow, seq}
}

func (id streamID) appendText(dst []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(dst, id.Millis, 10), '-'), id.Seq, 10)
}

func (id streamID) appendReply(dst []byte) []byte {
	var text [41]byte
	return resp.AppendBulk(dst, id.appendText(text[:0]))
}

func (id streamID) text() []byte { return id.appendText(nil) }

func readID(r *codec.Reader) streamID { return streamID{r.Uint(), r.Uint()} }

// appendSortable appends a number so that a lower one sorts first: how many bytes it takes, and those.
func appendSortable(dst []byte, n uint64) []byte {
	var wide [8]byte
	binary.BigEndian.PutUint64(wide[:], n)
	size := (bits.Len64(n) + 7) / 8
	return append(append(dst, byte(size)), wide[8-size:]...)
}

func cutSortable(b []byte) (n uint64, rest []byte) {
	if len(b) == 0 || int(b[0]) >= len(b) {
		return 0, nil
	}
	for _, digit := range b[1 : 1+int(b[0])] {
		n = n<<8 | uint64(digit)
	}
	return n, b[1+int(b[0]):]
}

// name spells the id so that ids sort as bytes.
func (id streamID) name() []byte {
	return appendSortable(appendSortable(make([]byte, 0, 18), id.Millis), id.Seq)
}

// idNamed is the opposite of name.
func idNamed(name []byte) (id streamID) {
	id.Millis, name = cutSortable(name)
	id.Seq, _ = cutSortable(name)
	return id
}

// parseID reads "ms-seq", or "ms" for which it takes the sequence number given.
func parseID(arg []byte, seq uint64) (streamID, error) {
	first, second, both := bytes.Cut(arg, []byte("-"))
	ms, err := strconv.ParseUint(string(first), 10, 64)
	if err == nil && both {
		seq, err = strconv.ParseUint(string(second), 10, 64)
	}
	if err != nil {
		return leastID, errStreamID
	}
	return streamID{ms, seq}, nil
}

// parseIDs reads ids, up to the first argument that is none.
func parseIDs(args Args) (ids []streamID, err error) {
	for _, arg := range args {
		id, err := parseID(arg, 0)
		if err != nil {
			return ids, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// parseLooseID is parseID where "-" and "+" stand for the least and the greatest.
func parseLooseID(arg []byte, seq uint64) (streamID, error) {
	switch string(arg) {
	case "-":
		return leastID, nil
	case "+":
		return greatestID, nil
	}
	return parseID(arg, seq)
}

// parseFirstID and parseLastID read the ends of a range. After "(", the id itself is left out.
func parseFirstID(arg []byte) (streamID, error) {
	if len(arg) < 2 || arg[0] != '(' {
		return parseLooseID(arg, 0)
	}
	id, err := parseID(arg[1:], 0)
	if id == greatestID {
		err = Errorf("invalid start ID for the interval")
	}
	return id.next(), err
}

func parseLastID(arg []byte) (streamID, error) {
	if len(arg) < 2 || arg[0] != '(' {
		return parseLooseID(arg, math.MaxUint64)
	}
	id, err := parseID(arg[1:], math.MaxUint64)
	if id == leastID && err == nil {
		err = Errorf("invalid end ID for the interval")
	}
	return id.previous(), err
}

func parseIDRange(from, to []byte) (first, last streamID, err error) {
	if first, err = parseFirstID(from); err == nil {
		last, err = parseLastID(to)
	}
	return first, last, err
}
