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
func evalNumbered(x *request, args Args) error {
	r := codec.NewReader(args[1])
	number := r.Uint()
	switch {
	case x.sharing == nil || r.Err() != nil || number > uint64(len(x.sharing.sources)):
		return errMalformed
	case number == uint64(len(x.sharing.sources)):
		x.sharing.sources = append(x.sharing.sources, r.Take(uint64(r.Len())))
	default:
		x.work -= len(x.sharing.sources[number]) / sourceBytesPerWork // it is compiled by now
	}
	return x.run(lookup([]byte("eval")), append(Args{[]byte("eval"), x.sharing.sources[number]}, args[2:]...))
}
