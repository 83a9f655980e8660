package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	defaultSegmentBytes = 1 << 20
	// blockBytes is the alignment that direct I/O needs on any common disk.
	blockBytes  = 4096
	segmentName = "%08d.seg"
)

// segmentID names a file of the log. Files are reused, so it implies no order.
type segmentID uint32

// segment is a file open for writing. Its blocks were all written before, so a
// sync has no metadata to write.
type segment struct {
	id        segmentID
	file      vfs.File
	name      fileEntry
	size, end int
	// direct is nil unless the file can be written without blocking a thread.
	direct *directWriter
	// buffer is aligned, and starts with the used part of the last block.
	buffer   []byte
	counters *counters
}

func (s *segment) fits(n int) bool { return s.end+n <= s.size }

// write appends a batch and syncs it. It writes whole blocks, repeating what
// the first already holds just as the page cache would.
func (s *segment) write(h batchHeader, body []byte) error {
	kept := s.end % blockBytes
	used := kept + batchHeaderBytes + len(body)
	padded := (used + blockBytes - 1) / blockBytes * blockBytes
	if padded > len(s.buffer) || len(s.buffer) > max(padded, keptBufferBytes) {
		old := s.buffer
		s.buffer = alignedBuffer(padded + min(padded/2, fullBatchBytes/2))
		copy(s.buffer, old[:kept])
	}
	h.put(s.buffer[kept:])
	copy(s.buffer[kept+batchHeaderBytes:], body)
	clear(s.buffer[used:padded])
	if err := s.writeDurably(s.buffer[:padded], int64(s.end-kept)); err != nil {
		return err
	}
	s.end += used - kept
	copy(s.buffer, s.buffer[used-used%blockBytes:used])
	return nil
}

func (s *segment) writeDurably(blocks []byte, offset int64) error {
	if s.counters.logWrites.Add(1); s.direct != nil {
		if done, err := s.direct.write(s.file, blocks, offset); done || err != nil {
			return err
		}
	}
	s.counters.blockingLogWrites.Add(1)
	if _, err := s.file.WriteAt(blocks, offset); err != nil {
		return err
	}
	return s.file.SyncData()
}

func alignedBuffer(n int) []byte {
	b := make([]byte, n+blockBytes)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % blockBytes)
	return b[skip : skip+n]
}

// segmentPool tracks the segments that are not being written.
type segmentPool struct {
	ready chan *segment

	mu     sync.Mutex
	full   []fullSegment
	free   []segmentID
	lastID segmentID
}

type fullSegment struct {
	id      segmentID
	lastSeq uint64
}

func (p *segmentPool) retire(id segmentID, lastSeq uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.full = append(p.full, fullSegment{id, lastSeq})
}

// needed returns the segments that a start would read, but for the current one.
func (p *segmentPool) needed() []fullSegment {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.full)
}

// release frees the segments before a batch. It returns those which the log
// did not need since the last release, and which should be deleted.
func (p *segmentPool) release(start uint64) (surplus []segmentID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	keep := len(p.free) / 2 // shrink slowly, since deleting slows the disk
	surplus, p.free = slices.Clone(p.free[keep:]), p.free[:keep]
	p.full = slices.DeleteFunc(p.full, func(s fullSegment) bool {
		if s.lastSeq < start {
			p.free = append(p.free, s.id)
		}
		return s.lastSeq < start
	})
	return surplus
}

// next picks a segment to write, and says whether its file exists.
func (p *segmentPool) next() (id segmentID, exists bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.free); n > 0 {
		id, p.free = p.free[n-1], p.free[:n-1]
		return id, true
	}
	p.lastID++
	return p.lastID, false
}

func (l *logWriter) path(id segmentID) string {
	return l.store.dir.data(logName, fmt.Sprintf(segmentName, id))
}

func (l *logWriter) openSegment() (*segment, error) {
	fs, size := l.store.fs, l.store.options.segmentBytes
	id, exists := l.segments.next()
	if !exists {
		if err := writeFile(fs, l.path(id), make([]byte, size)); err != nil {
			return nil, err
		}
		l.store.measureFree()
	}
	file, err := fs.OpenReadWrite(l.path(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s := &segment{id: id, file: file, size: size, counters: &l.store.counters}
	if s.name, err = entryOf(l.path(id), file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if l.direct != nil && l.direct.takes(file) {
		s.direct = l.direct
	}
	return s, nil
}

// keepSpare readies segments ahead of the writer, off the path of any request.
func (l *logWriter) keepSpare() {
	for {
		s, err := l.openSegment()
		if err != nil {
			l.store.fail(fmt.Errorf("prepare a log segment: %w", err))
			return
		}
		select {
		case l.segments.ready <- s:
		case <-l.store.stopped:
			_ = s.file.Close() // nothing was written
			return
		}
	}
}

// discard lets go of the log before a batch.
func (l *logWriter) discard(start uint64) error { return l.remove(l.segments.release(start)) }

func (l *logWriter) remove(ids []segmentID) error {
	for _, id := range ids {
		if err := l.store.fs.Remove(l.path(id)); err != nil {
			return fmt.Errorf("delete a log segment: %w", err)
		}
	}
	return nil
}
