package command

import (
	"errors"

	"github.com/spotkv/spotkv/internal/redis/hyperloglog"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	errNotSketch     resp.Error = "WRONGTYPE Key is not a valid HyperLogLog string value."
	errCorruptSketch resp.Error = "INVALIDOBJ Corrupted HLL object detected"
)

// sketchError turns an error of package hyperloglog into a reply, and leaves any other.
func sketchError(err error) error {
	switch {
	case errors.Is(err, hyperloglog.ErrForeign):
		return errNotSketch
	case errors.Is(err, hyperloglog.ErrCorrupt):
		return errCorruptSketch
	}
	return err
}

// sketchWork is the cost, in rows, of going through all of a HyperLogLog's registers.
const sketchWork = 32

func pfadd(x *Request, h keyspace.Head, args Args) error {
	x.Work += sketchWork
	value := h.Payload
	if !h.Exists() {
		value = new(hyperloglog.Sketch).Encode()
	}
	changed, err := hyperloglog.Add(value, args[2:])
	switch {
	case err != nil:
		return sketchError(err)
	case changed != nil:
		value = changed
	case h.Exists():
		return x.Integer(0)
	}
	x.update(&h, value)
	return x.Integer(1)
}

// pfcount stores no count in the value, as Valkey does, since that would make each a write.
func pfcount(x *Request, args Args) error {
	if len(args) == 2 {
		return onString(countSketch)(x, args)
	}
	union, err := x.mergeSketches(args[1:])
	if err != nil {
		return err
	}
	return x.Integer(union.Count())
}

func countSketch(x *Request, h keyspace.Head, _ Args) error {
	if !h.Exists() {
		return x.Integer(0)
	}
	x.Work += sketchWork
	count, err := hyperloglog.Count(h.Payload)
	if err != nil {
		return sketchError(err)
	}
	return x.Integer(count)
}

func pfmerge(x *Request, args Args) error {
	union, err := x.mergeSketches(args[1:])
	if err != nil {
		return err
	}
	destination, err := x.loadString(args[1])
	if err != nil {
		return err
	}
	x.update(&destination, union.Encode())
	return x.OK()
}

func (x *Request) mergeSketches(keys Args) (*hyperloglog.Sketch, error) {
	union := new(hyperloglog.Sketch)
	err := ForEach(x, keys, func(key []byte) error {
		h, err := x.loadString(key)
		if err != nil || !h.Exists() {
			return err
		}
		x.Work += sketchWork
		return union.Merge(h.Payload)
	})
	return union, sketchError(err)
}
