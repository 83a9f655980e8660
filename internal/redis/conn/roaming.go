package conn

import (
	"errors"
	"slices"
	"sync"

	"github.com/spotkv/spotkv/internal/core/router"
)

// A blind connection's writes are fenced before a probe, but a script may come to tags that it has not declared. It is then held back
// before it commits, and runs again after a probe for which those were fenced too. If it comes to yet others, all tags are.

// heldBack is such a script's failure, which no client gets.
type heldBack struct{ tags []uint64 }

func (*heldBack) Error() string { return "the script has come to keys that are not fenced" }
func (*heldBack) Unwrap() error { return router.ErrNotApplied }

// roaming returns the txn.Request.Roams of the commands that start now, behind a fence or nil.
func (s *sight) roaming(f *fence) func(tags []uint64) error {
	var fenced []uint64
	if f != nil {
		fenced = f.tags
	}
	sorted := sync.OnceValue(func() []uint64 { return slices.Sorted(slices.Values(fenced)) })
	isFenced := func(tag uint64) bool {
		_, is := slices.BinarySearch(sorted(), tag)
		return is
	}
	return func(tags []uint64) error {
		if !s.blind.Load() || isFenced(anyTag) || !slices.ContainsFunc(tags, func(tag uint64) bool { return !isFenced(tag) }) {
			return nil
		}
		return &heldBack{tags}
	}
}

// isHeldBack takes in an op's failure or nil, and reports whether it is only to run again.
func (o *op) isHeldBack(err error) bool {
	held, is := errors.AsType[*heldBack](err)
	if is && o.roamed != nil {
		o.roamed = []uint64{anyTag}
	} else if is {
		o.roamed = held.tags
	}
	return is
}
