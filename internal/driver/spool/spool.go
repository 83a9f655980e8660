// Package spool keeps log entries in scratch files, for disk.Spool.
package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Spool implements disk.Spool with a file for each Spill: the entries, and then their CRC-32C.
type Spool struct {
	dir  string
	post func(func())
	log  *slog.Logger

	// files and last belong to the node's thread. Last is closed when the latest job ends.
	files   int
	last    chan struct{}
	running sync.WaitGroup
}

// Open empties a directory for the spool. Post runs a function on the node's thread.
func Open(dir string, post func(func()), log *slog.Logger) (*Spool, error) {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return nil, fmt.Errorf("empty the spool: %w", err)
	}
	s := &Spool{dir: dir, post: post, log: log, last: make(chan struct{})}
	close(s.last)
	return s, nil
}

// Close waits for the work under way, and deletes the directory.
func (s *Spool) Close() error {
	s.running.Wait()
	return os.RemoveAll(s.dir)
}

// enqueue runs a job after all earlier ones.
func (s *Spool) enqueue(job func() error) {
	before, ended := s.last, make(chan struct{})
	s.last = ended
	s.running.Go(func() {
		defer close(ended)
		<-before
		if err := job(); err != nil {
			s.log.Warn("lost log entries that were kept for a replica; it will need a new copy", "error", err)
		}
	})
}

type file struct {
	spool *Spool
	path  string
}

// Spill implements disk.Spool.
func (s *Spool) Spill(entries []*raftpb.Entry, done func()) disk.Spilled {
	s.files++
	f := file{s, filepath.Join(s.dir, strconv.Itoa(s.files))}
	s.enqueue(func() error {
		defer s.post(done)
		b := wire.AppendEntries(nil, entries)
		return os.WriteFile(f.path, binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli)), 0o600)
	})
	return f
}

func (f file) Load(done func([]*raftpb.Entry)) {
	f.spool.enqueue(func() error {
		entries, err := f.read()
		f.spool.post(func() { done(entries) })
		return err
	})
}

func (f file) read() ([]*raftpb.Entry, error) {
	b, err := os.ReadFile(f.path)
	if err != nil {
		return nil, err
	}
	end := len(b) - crc32.Size
	if end < 0 || binary.LittleEndian.Uint32(b[end:]) != crc32.Checksum(b[:end], castagnoli) {
		return nil, fmt.Errorf("%s has a wrong checksum", f.path)
	}
	r := codec.NewReader(b[:end])
	if entries := wire.ReadEntries(&r); r.Err() == nil {
		return entries, nil
	}
	return nil, fmt.Errorf("%s: %w", f.path, r.Err())
}

func (f file) Discard() {
	f.spool.enqueue(func() error {
		_ = os.Remove(f.path) // what stays goes at Close, or at the next Open
		return nil
	})
}
