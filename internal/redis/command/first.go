package command

import "github.com/spotkv/spotkv/internal/base/codec"

// First returns a body's first command as its client sent it, for monitoring. Of a
// transaction that is the first one queued. It returns no words if the body is malformed.
func First(body []byte) (db DB, args Args) {
	next := func(encoded []byte) Args {
		r := codec.NewReader(encoded)
		if args, err := readArgs(&r, nil); err == nil {
			return args
		}
		return nil
	}
	if args = next(body[min(HeaderLen, len(body)):]); len(args) > 2 && Is(args[0], "_in") {
		db, _ = ParseDB(args[1])
		args = args[2:]
	}
	if len(args) > 2 && Is(args[0], "_exec") {
		args = next(args[2])
	}
	return db, args
}

// FirstKey returns the first key of the command that First finds, if it has any.
func FirstKey(body []byte) (db uint8, key []byte, ok bool) {
	in, args := First(body)
	if spec, err := Find(args); err == nil {
		if keys, _ := spec.KeysIn(args); len(keys) > 0 {
			return uint8(in), keys[0], true
		}
	}
	return 0, nil, false
}
