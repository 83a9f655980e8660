package store

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/spotkv/spotkv/internal/base/disk"
)

// foundLog is what the segments held.
type foundLog struct {
	records []disk.LogRecord
	damaged bool
	// next is the first batch that is missing, and highest the last one begun.
	next, highest uint64
	// unused are the segments with no batch that counts.
	unused []segmentID
}

type foundBatch struct {
	in, spare segmentID
	body      []byte
}

// recover reads the log from a batch on. That batch was durable before it was
// named as the start, so it must be there.
func (l *logWriter) recover(start uint64) (foundLog, error) {
	found := foundLog{next: start, highest: start}
	names, err := l.store.fs.List(l.store.dir.data(logName))
	if err != nil {
		return found, damage(err)
	}
	batches := map[uint64]foundBatch{}
	intact, unread := map[segmentID]bool{}, map[segmentID][]int{}
	for _, name := range names {
		id, ok := numbered[segmentID](name, segmentName)
		if !ok {
			continue
		}
		var content []byte
		content, unread[id], err = l.readSegment(id)
		if err != nil {
			return found, damage(err)
		}
		intact[id] = len(content) >= l.store.options.segmentBytes && len(content)%blockBytes == 0
		var last uint64
		scanBatches(content, l.salt, func(h batchHeader, body []byte, whole bool) {
			last = max(last, h.seq)
			if whole && h.seq >= start {
				batches[h.seq] = foundBatch{id, h.spare, body}
			}
		})
		found.highest = max(found.highest, last)
		l.segments.lastID = max(l.segments.lastID, id)
		if last >= start {
			l.segments.retire(id, last)
		} else {
			found.unused = append(found.unused, id)
		}
	}

	var last foundBatch
	for b, ok := batches[start]; ok; b, ok = batches[found.next] {
		if found.records, err = readRecords(found.records, b.body); err != nil {
			return found, unknown(fmt.Errorf("batch %d: %w", found.next, err))
		}
		last = b
		found.next++
	}
	// Batch next alone may be torn: it is the one that a crash cut short.
	var forgot bool
	found.records, forgot = checkManifest(found.records, l.store.catalog.position.Load())
	found.damaged = forgot || found.highest > found.next || !intact[last.in] || (last.spare != 0 && !intact[last.spare])
	// A block that cannot be read may hide the batches that follow.
	found.damaged = found.damaged || len(unread[last.in]) > 0 || slices.Contains(unread[last.spare], 0)
	return found, nil
}

// readSegment also syncs, since the process may have died between a write and
// its sync, and the node will now count on what it reads.
// Unread has the offsets of the blocks that the disk has lost, which are zeros in the content.
func (l *logWriter) readSegment(id segmentID) (content []byte, unread []int, err error) {
	s, path := l.store, l.path(id)
	err = s.reread(func() (err error) { content, err = readFile(s.fs, path); return err })
	if err == nil {
		err = syncFile(s.fs, path)
	}
	if errors.Is(err, syscall.EIO) && !errors.Is(err, errUnreadable) {
		return s.salvage(path)
	}
	return content, nil, err
}

// begin goes on in a new segment. After damage it skips a number, so that the
// log reads as damaged until a checkpoint has recorded what the node made of it.
func (l *logWriter) begin(found foundLog, damaged bool) (err error) {
	seq := found.next
	if damaged {
		seq = max(found.highest, found.next) + 1
	}
	if l.current, err = l.openSegment(); err != nil {
		return err
	}
	if l.spare, err = l.openSegment(); err != nil {
		return err
	}
	// The unused segments include the last run's spare. With that gone, the loss
	// of the new segment reads as damage.
	if err := l.write(seq, nil); err != nil {
		return err
	}
	l.pending.seq = seq + 1
	return l.remove(found.unused)
}
