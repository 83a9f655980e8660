package command

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// A batch may call one script many times, and a library's can have tens of KiB. So a share carries each source once.

// AddScript is Add for a command that may be an EVAL.
func (s *Share) AddScript(db DB, args Args) {
	if Is(args[0], "eval") {
		source := args[1]
		number := slices.IndexFunc(s.sources, func(known []byte) bool { return bytes.Equal(known, source) })
		if number < 0 {
			number, s.sources = len(s.sources), append(s.sources, source)
		} else {
			source = nil
		}
		args = append(Args{[]byte("_eval"), append(codec.AppendUints(nil, uint64(number)), source...)}, args[2:]...)
	}
	s.Add(db, args)
}

// evalNumbered is "_eval", whose source is behind its number, and is left out if that has come before.
func evalNumbered(x *Request, args Args) error {
	r := codec.NewReader(args[1])
	number := r.Uint()
	switch {
	case x.sharing == nil || r.Err() != nil || number > uint64(len(x.sharing.sources)):
		return ErrMalformed
	case number == uint64(len(x.sharing.sources)):
		x.sharing.sources = append(x.sharing.sources, r.Take(uint64(r.Len())))
	default:
		x.Work -= len(x.sharing.sources[number]) / sourceBytesPerWork // it is compiled by now
	}
	return x.Run(LookupAny([]byte("eval")), append(Args{[]byte("eval"), x.sharing.sources[number]}, args[2:]...))
}

// sameSource starts a transaction's command whose source is left empty. Its number follows, and then the command.
const sameSource = "_same"

// Sources has those of a transaction's scripts, so that it too carries each once.
type Sources struct {
	// The one that encodes has numbers, and the one that reads a list.
	numbers map[string]int
	list    [][]byte
	count   int
}

// sourceAt returns which of a command's words is a script's source, or zero.
func sourceAt(args Args) int {
	eval := args
	if Is(args[0], "once") {
		o, _ := ParseOnce(args)
		eval = o.Command
	}
	if len(eval) < 2 || (!Is(eval[0], "eval") && !Is(eval[0], "eval_ro")) {
		return 0
	}
	return len(args) - len(eval) + 1
}

// Encode returns the transaction's next command, for a cluster in some format.
func (s *Sources) Encode(args Args) []byte {
	at := sourceAt(args)
	if at == 0 {
		return Append(nil, args...)
	}
	if number, known := s.numbers[string(args[at])]; known {
		return Append(nil, slices.Concat(Args{[]byte(sameSource), codec.AppendUints(nil, uint64(number))}, args[:at], Args{nil}, args[at+1:])...)
	} else if s.numbers == nil {
		s.numbers = map[string]int{}
	}
	s.numbers[string(args[at])], s.count = s.count, s.count+1
	return Append(nil, args...)
}

// read undoes Encode, reusing the memory of args. Repeated is the bytes that were left out.
func (s *Sources) read(encoded []byte, args Args) (_ Args, repeated int, err error) {
	r := codec.NewReader(encoded)
	if args, err = ReadArgs(&r, args); err != nil {
		return nil, 0, err
	} else if len(args) < 3 || !Is(args[0], sameSource) {
		if at := sourceAt(args); at > 0 {
			s.list = append(s.list, args[at])
		}
		return args, 0, nil
	}
	r, args = codec.NewReader(args[1]), args[2:]
	number, at := r.Uint(), sourceAt(args)
	if at == 0 || number >= uint64(len(s.list)) {
		return nil, 0, ErrMalformed
	}
	args[at] = s.list[number]
	return args, len(args[at]), nil
}
