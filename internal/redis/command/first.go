package command

// First returns a body's first command as its client sent it, for monitoring. Of a
// transaction that is the first one queued. It returns no words if the body is malformed.
func First(body []byte) (db DB, args Args) {
	if db, args = firstInDB(body); len(args) > 2 && Is(args[0], "_exec") {
		args = firstIn(args[2])
	} else if spec, err := Find(args); err == nil && spec.turnIn(args) != nil {
		args = args[:len(args)-1]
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
