package detsim

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/disk"
)

// spilled is entries in a drive's spool. They are nil if the disk was full.
type spilled struct {
	d       *drive
	entries []*raftpb.Entry
}

func (d *drive) Spill(entries []*raftpb.Entry, done func()) disk.Spilled {
	s := &spilled{d: d}
	if !d.m.health.full {
		s.entries = cloneRecord(disk.LogRecord{Entries: entries}).Entries
	}
	d.later(func() { d.finish(done) })
	return s
}

func (s *spilled) Load(done func([]*raftpb.Entry)) {
	entries := s.entries
	s.d.p.w.reached["state: log read back from the spool"]++
	s.d.later(func() { s.d.finish(func() { done(entries) }) })
}

func (s *spilled) Discard() { s.entries = nil }
