package resp

import "errors"

// Refusal is an Error that is no outcome of its command, but says why that could not be run: it is past a limit, or its script is unknown.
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
