package resp

import "errors"

// Refusal is an Error that Redis would not have given, as a rule because the command is past one of spotkv's limits.
// No program written for Redis expects it, so it fails the whole transaction or script that the command is part of.
type Refusal Error

func (r Refusal) Error() string { return string(r) }

// Unwrap returns the Error that the client gets.
func (r Refusal) Unwrap() error { return Error(r) }

// IsRefusal reports whether an error is one.
func IsRefusal(err error) bool {
	_, is := errors.AsType[Refusal](err)
	return is
}

// Is has an error that was read from a reply match the Refusal that it was.
func (e Error) Is(target error) bool { return target == error(Refusal(e)) }
