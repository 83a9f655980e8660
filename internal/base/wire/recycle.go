package wire

import (
	"bytes"
	"slices"
	"sync"

	"github.com/spotkv/spotkv/internal/base/invariant"
)

// Most frames hold one short message, and are done with within a step. New memory for each would
// be memory that is in no cache, so decoding reuses the frames that their owners give back.

// mostRecycled bounds the lists that are kept. A longer one's allocation is shared by many messages.
const mostRecycled = 32

var spareFrames = sync.Pool{New: func() any { return new(Frame) }}

// Recycle ends the use of a frame and its lists. What its messages point to stays good: entries, routes, control messages, and all bodies but those of polls.
func (f *Frame) Recycle() {
	invariant.Spoil(f.pollBody)
	*f = Frame{Shard: recycled(f.Shard), Requests: recycled(f.Requests), Replies: recycled(f.Replies), pollBody: f.pollBody[:0]}
	spareFrames.Put(f)
}

// Keep returns a copy that stays good when the frame is recycled.
func (f *Frame) Keep() *Frame {
	kept := *f
	kept.Shard, kept.Requests, kept.Replies = slices.Clone(f.Shard), slices.Clone(f.Requests), slices.Clone(f.Replies)
	for i := range kept.Requests {
		if q := &kept.Requests[i]; q.Poll.Want != 0 {
			q.Body = bytes.Clone(q.Body)
		}
	}
	kept.pollBody = nil
	return &kept
}

func recycled[T any](list []T) []T {
	if cap(list) > mostRecycled {
		return nil
	}
	return emptied(list)
}

// DecodeCopy is Decode for a buffer that will be reused. It copies only bodies and entries, which most short frames lack.
func (s *Stream) DecodeCopy(b []byte) (*Frame, error) {
	f, err := s.Decode(b)
	if err != nil {
		return nil, err
	}
	for i := range f.Shard {
		for _, e := range f.Shard[i].Entries {
			e.Data = bytes.Clone(e.Data)
		}
	}
	for i := range f.Requests {
		if q := &f.Requests[i]; i == 0 && q.Poll.Want != 0 && q.Body != nil {
			f.pollBody = append(f.pollBody, q.Body...)
			q.Body = f.pollBody
		} else {
			q.Body = bytes.Clone(q.Body)
		}
	}
	for i := range f.Replies {
		f.Replies[i].Body = bytes.Clone(f.Replies[i].Body)
	}
	return f, nil
}
