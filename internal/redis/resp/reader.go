package resp

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// BufferBytes is the size of a Reader's buffer while commands are small.
	BufferBytes = 16 << 10
	// floodBytes is its size while they come faster than that holds. A deep
	// pipeline that is read in few pieces has few calls for each of its hot keys.
	floodBytes = 64 << 10
	maxLine    = 64 << 10
	// notedWords is how many words a Reader keeps track of between reads. For short ones, that takes more memory than they do.
	notedWords = 64
	// Past these, a length is taken for garbage and not for a mistake.
	saneBulk = 512 << 20
	saneArgs = 1<<31 - 1
)

// ErrTooLarge reports a command past the limits. It is returned once, as soon as
// that and the command's name are known; the Reader then discards the rest and goes
// on with the next.
var ErrTooLarge = errors.New("command too large")

// Limits bound one command's words, and the sum of their lengths.
type Limits struct {
	Args, Bytes int
	// Line, unless zero, bounds an inline command more tightly than maxLine.
	Line int
}

// Reader cuts a stream into commands, as arrays or inline. It never waits except
// in Fill, so its user can handle all that one read brought as a batch.
type Reader struct {
	Limits Limits
	// Lean keeps the buffer small even for a deep pipeline.
	Lean bool

	buf        []byte
	start, pos int // of the current command, and of what is not yet parsed
	flooded    bool

	left       int // words still to come
	pending    int // bytes still to come of a word whose length is known, with its CRLF
	size       int
	words      [][2]int // from start
	moreWords  int      // that have come after those
	discarding bool
	tooMany    bool // words, which is not reported until the first has come
	args       [][]byte
	name       []byte
}

// Name returns the first word of the command that Next last returned or refused,
// or nil if that word was itself too large. It is valid until Space.
func (r *Reader) Name() []byte { return r.name }

// Begun returns the words that had arrived of a command that Next has just refused. They are valid until Space.
func (r *Reader) Begun() [][]byte { return r.appendWords(nil) }

// Midway reports whether part of a command has been read, once Next needs more input.
func (r *Reader) Midway() bool { return r.left > 0 || r.pos < len(r.buf) }

// Size returns the memory that the Reader holds, or will after the next Space.
func (r *Reader) Size() int {
	need := len(r.buf) - r.start + 1
	if !r.discarding {
		need = max(need, r.pos-r.start+r.pending)
	}
	least := BufferBytes
	if r.flooded && !r.Lean && r.Limits.Bytes > floodBytes && !r.discarding {
		least = floodBytes
	}
	switch {
	case need <= least:
		return least
	case need <= cap(r.buf):
		return cap(r.buf)
	}
	return max(need+BufferBytes, cap(r.buf)*3/2)
}

// ListBytes returns the memory that a list of so many words takes, or zero if a Reader would keep it for reuse.
func ListBytes(words int) int {
	const sliceBytes = 24
	if words <= 2*notedWords {
		return 0
	}
	return sliceBytes * words
}

// Announced returns how many words the command that is arriving will have, or zero if there is none to be taken.
func (r *Reader) Announced() int {
	if r.left == 0 || r.discarding || r.tooMany {
		return 0
	}
	return len(r.words) + r.moreWords + r.left
}

// Full reports whether the last input took all that there was room for.
func (r *Reader) Full() bool { return len(r.buf) > 0 && len(r.buf) == cap(r.buf) }

// Fill reads once, into the Space.
func (r *Reader) Fill(src io.Reader) error {
	n, err := src.Read(r.Space())
	if r.Filled(n); n > 0 {
		return nil
	}
	return err
}

// Space returns where the next input goes. It ends the life of the words that Next has returned.
func (r *Reader) Space() []byte {
	if size := r.Size(); size != cap(r.buf) {
		r.buf, r.args, r.name = append(make([]byte, 0, size), r.buf[r.start:]...), nil, nil
	} else if r.start > 0 {
		r.buf = append(r.buf[:0], r.buf[r.start:]...)
	}
	if ListBytes(cap(r.args)) > 0 {
		r.args = nil
	}
	r.start, r.pos = 0, r.pos-r.start
	return r.buf[len(r.buf):cap(r.buf)]
}

// Filled takes in that the first bytes of the Space have input.
func (r *Reader) Filled(n int) {
	r.buf = r.buf[:len(r.buf)+n]
	r.flooded = len(r.buf) == cap(r.buf) || (r.flooded && n > BufferBytes/8)
}

// Latest returns the bytes that Filled has just taken in.
func (r *Reader) Latest(n int) []byte { return r.buf[len(r.buf)-n:] }

// Next returns the next command, or nil if it needs more input. After any error but
// ErrTooLarge, the stream is beyond repair.
func (r *Reader) Next() ([][]byte, error) {
	for {
		if r.left == 0 {
			r.discarding = false
		}
		if r.left == 0 || r.discarding {
			r.start, r.words, r.moreWords = r.pos, r.words[:0], 0
		}
		if r.pending > 0 {
			if !r.takeWord() {
				return nil, nil
			}
			if r.left--; r.left == 0 && !r.discarding {
				return r.collect(), nil
			}
			if err := r.refuseIf(r.tooMany); err != nil {
				return nil, err
			}
			continue
		}
		end := bytes.IndexByte(r.buf[r.pos:], '\n')
		if most := cmp.Or(r.Limits.Line, maxLine); end > most || (end < 0 && len(r.buf)-r.pos > most) {
			return nil, protocolError("too big inline request")
		}
		if end < 0 {
			return nil, nil
		}
		line := bytes.TrimSuffix(r.buf[r.pos:r.pos+end], []byte{'\r'})
		r.pos += end + 1
		if args, err := r.takeLine(line); len(args) > 0 || err != nil {
			return args, err
		}
	}
}

// takeLine takes in an inline command, or the length of an array or word.
func (r *Reader) takeLine(line []byte) ([][]byte, error) {
	switch {
	case r.left > 0:
		if len(line) == 0 || line[0] != '$' {
			return nil, protocolError(fmt.Sprintf("expected '$', got '%.1s'", line))
		}
		n, ok := ParseInt(line[1:])
		if !ok || n < 0 || n > saneBulk {
			return nil, protocolError("invalid bulk length")
		}
		r.pending, r.size = int(n)+2, r.size+int(n)
		return nil, r.refuseIf(r.size > r.Limits.Bytes)
	case len(line) > 0 && line[0] == '*':
		n, ok := ParseInt(line[1:])
		if !ok || n > saneArgs {
			return nil, protocolError("invalid multibulk length")
		}
		r.left, r.size = int(max(n, 0)), 0
		r.tooMany = r.left > r.Limits.Args
		return nil, nil
	}
	args, err := splitInline(line)
	if len(args) > 0 {
		r.name = args[0]
	}
	if len(args) > r.Limits.Args || len(line) > r.Limits.Bytes {
		return nil, ErrTooLarge
	}
	return args, err
}

func (r *Reader) refuseIf(tooLarge bool) error {
	if !tooLarge || r.discarding {
		return nil
	}
	r.Discard()
	return ErrTooLarge
}

// Discard refuses the command that is arriving, as Next does with one past the limits.
func (r *Reader) Discard() {
	r.discarding, r.name = true, nil
	if len(r.words) > 0 {
		r.name = r.word(r.words[0])
	}
}

// Keep takes back the ErrTooLarge that Next has just returned, if the command is within wider limits so far. It reports whether it has.
func (r *Reader) Keep(wider Limits) bool {
	if !r.discarding || r.size > wider.Bytes || len(r.words)+r.moreWords+r.left > wider.Args {
		return false
	}
	r.discarding, r.tooMany = false, false
	return true
}

// takeWord reports whether the pending word has arrived.
func (r *Reader) takeWord() bool {
	n := min(r.pending, len(r.buf)-r.pos)
	switch {
	case r.discarding:
		r.start = r.pos + n
	case n == r.pending && len(r.words) == notedWords:
		r.moreWords++
	case n == r.pending:
		r.words = append(r.words, [2]int{r.pos - r.start, r.pos - r.start + n - 2})
	default:
		return false
	}
	r.pos, r.pending = r.pos+n, r.pending-n
	return r.pending == 0
}

func (r *Reader) word(w [2]int) []byte { return r.buf[r.start+w[0] : r.start+w[1] : r.start+w[1]] }

// appendWords adds the words that have come. It finds those that were not noted by their lengths, which have been checked.
func (r *Reader) appendWords(args [][]byte) [][]byte {
	args = slices.Grow(args, len(r.words)+r.moreWords)
	var last [2]int
	for _, last = range r.words {
		args = append(args, r.word(last))
	}
	for range r.moreWords {
		at := last[1] + len("\r\n$")
		line, _, _ := bytes.Cut(r.buf[r.start+at:], []byte{'\n'})
		n, _ := ParseInt(bytes.TrimSuffix(line, []byte{'\r'}))
		at += len(line) + 1
		last = [2]int{at, at + int(n)}
		args = append(args, r.word(last))
	}
	return args
}

func (r *Reader) collect() [][]byte {
	r.args = r.appendWords(r.args[:0])
	r.start, r.name = r.pos, r.args[0]
	return r.args
}

func protocolError(what string) error { return Error("ERR Protocol error: " + what) }
