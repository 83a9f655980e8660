package store

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// This file is the sender's side of resuming a fetch, and partial.go the receiver's. table/resume.go has the method.

const (
	// unfinishedFor is how long a snapshot waits for its receiver to return. No notice is longer.
	unfinishedFor = 2 * time.Minute
	// mostUnfinished bounds the snapshots that wait, since each keeps tables and rows that the shard may have let go.
	mostUnfinished = 8
	// mostResumes bounds the earlier snapshots that one builds on.
	mostResumes = 16
)

// sending is a snapshot that has not reached its receiver yet.
type sending struct {
	shard   cluster.ShardID
	content table.Snapshot
	// pins keep the tables of content, and of the snapshots that it builds on.
	pins []disk.Snapshot
	// broken is when its connection failed, or zero. A receiver that has lost power may be back before then.
	broken time.Time
}

func (s *sending) clone() *sending {
	c := &sending{shard: s.shard, content: s.content}
	for _, pin := range s.pins {
		c.pins = append(c.pins, pin.Clone())
	}
	return c
}

func (s *sending) release() {
	for _, pin := range s.pins {
		_ = pin.Close() // nothing is read through a pin
	}
}

// unfinished has the snapshots that a receiver may want the rest of, the oldest first.
type unfinished struct {
	mu   sync.Mutex
	list []*sending
}

func (u *unfinished) add(s *sending) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.list = append(u.list, s)
}

// forget releases those of some kind.
func (u *unfinished) forget(kind func(*sending) bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.list = slices.DeleteFunc(u.list, func(s *sending) bool {
		if !kind(s) {
			return false
		}
		s.release()
		return true
	})
}

func (u *unfinished) noteBroken(s *sending) {
	u.mu.Lock()
	s.broken = time.Now()
	waiting := slices.DeleteFunc(slices.Clone(u.list), func(other *sending) bool { return other.broken.IsZero() })
	u.mu.Unlock()
	surplus := waiting[:max(len(waiting)-mostUnfinished, 0)]
	u.forget(func(other *sending) bool { return slices.Contains(surplus, other) })
}

// expire forgets those whose connections failed before some time.
func (u *unfinished) expire(before time.Time) {
	u.forget(func(s *sending) bool { return !s.broken.IsZero() && s.broken.Before(before) })
}

// find returns a clone of a shard's latest snapshot that a receiver has the start of, or nil.
func (u *unfinished) find(shard cluster.ShardID, has table.Prefix, link io.Writer) (found *sending) {
	var candidates []*sending
	u.mu.Lock()
	for _, s := range slices.Backward(u.list) {
		if s.shard == shard && len(s.pins) <= mostResumes {
			candidates = append(candidates, s.clone())
		}
	}
	u.mu.Unlock()
	for _, s := range candidates {
		if found == nil && s.content.Continues(has, link) {
			found = s
		} else {
			s.release()
		}
	}
	return found
}

// Resumable has it leave out the start that its receiver has, if it can. If Send is interrupted, the store keeps the snapshot for another try.
func (o Outgoing) Resumable(shard cluster.ShardID, has table.Prefix) Outgoing {
	o.resumption = &resumption{shard, has}
	return o
}

// resumption is as given to Resumable.
type resumption struct {
	shard cluster.ShardID
	has   table.Prefix
}

func (o Outgoing) sendResumably(link io.Writer, newest table.Format) (writeErr, readErr error) {
	all, has := &o.store.unfinished, o.resumption.has
	current := &sending{shard: o.resumption.shard, content: o.content, pins: []disk.Snapshot{o.Clone()}}
	defer current.release()
	current.content.Measured = true
	if has.Bytes > 0 {
		earlier := all.find(current.shard, has, link)
		if earlier != nil {
			current.content.Earlier = &earlier.content
			current.pins = append(current.pins, earlier.pins...)
		}
		// Without that snapshot, as after a restart of this node, the oldest tables may still be the same.
		if earlier != nil || current.content.Continues(has, link) {
			current.content.Skip = has
		}
	}

	kept := current.clone()
	all.add(kept)
	writeErr, readErr = current.content.Send(link, newest)
	if writeErr != nil && !errors.Is(writeErr, table.ErrNotResumed) {
		all.noteBroken(kept)
	} else {
		all.forget(func(s *sending) bool { return s == kept })
	}
	return writeErr, readErr
}
