package store

import (
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/spotkv/spotkv/internal/base/disk"
)

// keptBufferBytes bounds the buffers that are kept from one batch to the next.
const keptBufferBytes = 4 << 20

// logWriter group-commits the log: all that was queued during one write goes
// out in the next.
type logWriter struct {
	store *Store
	salt  uint64
	wake  chan struct{}

	mu      sync.Mutex
	pending batch

	// Only the writing goroutine uses current and spare.
	current, spare *segment
	segments       segmentPool
	// direct is nil where the kernel cannot write in the background.
	direct *directWriter
}

type batch struct {
	seq  uint64
	body []byte
	// Once it is durable, dones are posted to the node and waiters are closed.
	dones   []func()
	waiters []chan struct{}
}

func newLogWriter(s *Store, salt uint64) *logWriter {
	l := &logWriter{store: s, salt: salt, direct: s.options.newDirect(), wake: make(chan struct{}, 1)}
	l.segments.ready = make(chan *segment)
	return l
}

// append queues records, and returns the number of the batch they will be in.
func (l *logWriter) append(records []disk.LogRecord, done func(), durable chan struct{}) uint64 {
	l.mu.Lock()
	b := &l.pending
	for i := range records {
		b.body = appendRecord(b.body, &records[i])
	}
	if done != nil {
		b.dones = append(b.dones, done)
	}
	if durable != nil {
		b.waiters = append(b.waiters, durable)
	}
	seq := b.seq
	l.mu.Unlock()
	signal(l.wake)
	return seq
}

func (l *logWriter) run() {
	var buffer []byte
	for l.store.wait(l.wake) {
		b, ok := l.take(buffer)
		if !ok {
			continue
		}
		// Records may come of a failed read, which was noted before they were queued.
		if l.store.Err() != nil {
			return
		}
		if err := l.write(b.seq, b.body); err != nil {
			l.store.fail(fmt.Errorf("write the log: %w", err))
			return
		}
		if dones := b.dones; len(dones) > 0 {
			l.store.options.Post(func() {
				for _, done := range dones {
					done()
				}
			})
		}
		for _, durable := range b.waiters {
			close(durable)
		}
		if buffer = b.body[:0]; cap(buffer) > keptBufferBytes {
			buffer = nil
		}
	}
}

// take swaps the pending batch for one that fills a buffer, unless it is empty.
func (l *logWriter) take(buffer []byte) (batch, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.pending
	if len(b.body)+len(b.dones)+len(b.waiters) == 0 {
		return batch{}, false
	}
	l.pending = batch{seq: b.seq + 1, body: buffer}
	return b, true
}

// write makes a batch durable. It moves only to a spare that an earlier batch
// has named, so that the loss of the last segment shows. Without one it lets
// the current segment grow, which is slower but never waits.
func (l *logWriter) write(seq uint64, body []byte) error {
	if l.spare != nil && !l.current.fits(batchHeaderBytes+len(body)) {
		l.spare.buffer = l.current.buffer
		if err := l.current.file.Close(); err != nil {
			return err
		}
		l.segments.retire(l.current.id, seq-1)
		l.current, l.spare = l.spare, nil
	}
	if l.spare == nil {
		select {
		case l.spare = <-l.segments.ready:
		default:
		}
	}
	h := batchHeader{salt: l.salt, seq: seq, size: uint32(len(body)), check: crc32.Checksum(body, castagnoli)}
	if l.spare != nil {
		h.spare = l.spare.id
	}
	return l.current.write(h, body)
}

func (l *logWriter) close() {
	for _, s := range []*segment{l.current, l.spare} {
		if s != nil {
			_ = s.file.Close() // all that counts was synced
		}
	}
	if l.direct != nil {
		l.direct.close()
	}
}
