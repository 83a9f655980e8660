package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/disk"
)

// Log is a replica's entries, durable or not.
type Log interface {
	// Bounds returns the index before the first entry, and that of the last.
	Bounds() (prev, last uint64)
	// Term knows the entry before the first too.
	Term(index uint64) (term uint64, ok bool)
	// Entries returns one entry or more from lo on, before hi and within maxBytes. If it returns
	// nil, a leader sends nothing, and asks again at the next Resend.
	Entries(lo, hi, maxBytes uint64) []*raftpb.Entry
}

// storage implements raft.Storage.
type storage struct {
	log    Log
	hard   disk.HardState
	config *raftpb.ConfState
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: &s.hard.Term, Vote: new(uint64(s.hard.Vote)), Commit: &s.hard.Commit}, s.config, nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if entries := s.log.Entries(lo, hi, maxSize); entries != nil {
		return entries, nil
	}
	return nil, raft.ErrCompacted
}

func (s storage) Term(index uint64) (uint64, error) {
	if term, ok := s.log.Term(index); ok {
		return term, nil
	}
	if prev, _ := s.log.Bounds(); index < prev {
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s storage) LastIndex() (uint64, error) {
	_, last := s.log.Bounds()
	return last, nil
}

func (s storage) FirstIndex() (uint64, error) {
	prev, _ := s.log.Bounds()
	return prev + 1, nil
}

// Snapshot never has one: a member that needs a snapshot fetches it from any replica.
func (storage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
