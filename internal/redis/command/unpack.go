package command

import "github.com/spotkv/spotkv/internal/base/codec"

// Unpacked is a command or a transaction as its client sent it.
type Unpacked struct {
	DB DB
	// Commands has one command, unless Exec says that this is a transaction.
	Commands []Args
	Exec     bool
	// Watches are a transaction's tokens.
	Watches []byte
}

// Unpack undoes DB.In and Transaction for the one command in a body that this process has built.
// The words are parts of the body.
func Unpack(body []byte) (u Unpacked) {
	var args Args
	if u.DB, args = firstInDB(body); len(args) < 2 || !Is(args[0], "_exec") {
		u.Commands = []Args{args}
		return u
	}
	u.Exec, u.Watches = true, args[1]
	var sources Sources
	for _, encoded := range args[2:] {
		queued, _, _ := sources.read(encoded, nil)
		u.Commands = append(u.Commands, queued)
	}
	return u
}

func firstInDB(body []byte) (db DB, args Args) {
	if args = firstIn(body[min(HeaderLen, len(body)):]); len(args) > 2 && Is(args[0], "_in") {
		db, _ = ParseDB(args[1])
		args = args[2:]
	}
	return db, args
}

// firstIn returns no words if the command is malformed.
func firstIn(encoded []byte) Args {
	r := codec.NewReader(encoded)
	if args, err := ReadArgs(&r, nil); err == nil {
		return args
	}
	return nil
}
