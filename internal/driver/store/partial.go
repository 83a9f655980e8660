package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// The file of a fetch that was interrupted stays for a while, also through a restart. The next fetch of the shard offers
// it to its source. Nothing here must be durable or right: the source compares a checksum, and otherwise sends all again.

const (
	// labelName is that of an empty file beside the tables' file. It has the file's id, the shard, and the node that it came from.
	labelName = "%08d.fetch-%d-from-%x"
	// partialFor is how long such a file waits for the next fetch. A leader repeats its order several times a second.
	partialFor = 30 * time.Second
)

// partial is the file of a fetch that has not ended. It has one reference to that.
type partial struct {
	file   *file
	shard  cluster.ShardID
	source cluster.NodeID
	// sound is zero until the file has been read through.
	sound table.Prefix
	// since is when it began to wait.
	since time.Time
}

func (p *partial) label() string { return fmt.Sprintf(labelName, p.file.id, p.shard, uint64(p.source)) }

func (p *partial) labelPath() string { return p.file.store.dir.data(tablesName, p.label()) }

func (p *partial) writeLabel() error {
	s := p.file.store
	defer s.tableWrites.end(s.tableWrites.begin()) // on a new machine it may be the first call to meet a hung disk
	label, err := s.dir.fs.Create(p.labelPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return label.Close()
}

// removeLabel leaves one that it cannot remove to the next Open.
func (p *partial) removeLabel() {
	s := p.file.store
	s.chores.push(func() { _ = s.dir.fs.Remove(p.labelPath()) })
}

// discard does nothing to nil.
func (p *partial) discard() {
	if p != nil {
		p.removeLabel()
		p.file.release()
	}
}

// partials has those that wait, at most one for each shard.
type partials struct {
	mu      sync.Mutex
	byShard map[cluster.ShardID]*partial
}

// keep takes one in, in the place of any that is no larger.
func (ps *partials) keep(p *partial) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	other := ps.byShard[p.shard]
	if other != nil && other.file.size > p.file.size {
		p.discard()
		return
	}
	other.discard()
	p.since, ps.byShard[p.shard] = time.Now(), p
}

// take returns nil if a shard has none.
func (ps *partials) take(shard cluster.ShardID) *partial {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.byShard[shard]
	delete(ps.byShard, shard)
	return p
}

// expire discards those that have waited since before some time.
func (ps *partials) expire(before time.Time) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for shard, p := range ps.byShard {
		if p.since.Before(before) {
			p.discard()
			delete(ps.byShard, shard)
		}
	}
}

// PartlyFetched is for node.Env.
func (s *Store) PartlyFetched(shard cluster.ShardID) (source cluster.NodeID, bytes int64) {
	s.partials.mu.Lock()
	defer s.partials.mu.Unlock()
	if p := s.partials.byShard[shard]; p != nil {
		return p.source, p.file.size
	}
	return 0, 0
}

// expireResumable lets go of what no fetch has come back for, and on a full node of all that waits.
func (s *Store) expireResumable(now time.Time) {
	if s.full.Load() {
		now = now.Add(max(unfinishedFor, partialFor))
	}
	s.unfinished.expire(now.Add(-unfinishedFor))
	s.partials.expire(now.Add(-partialFor))
}

// openPartials takes in the labelled files that the manifest does not name, and adds them to those that are to stay.
func (s *Store) openPartials(names []string, wanted map[fileID]*file) error {
	for _, name := range names {
		var id fileID
		p := new(partial)
		_, err := fmt.Sscanf(name, "%d.fetch-%d-from-%x", &id, &p.shard, (*uint64)(&p.source))
		if err != nil {
			continue
		}
		if wanted[id] == nil {
			p.file, err = s.openFile(id)
		}
		if err != nil {
			return err
		}
		if p.file != nil && p.file.handle != nil {
			p.file.refs.Store(1)
			wanted[id] = p.file
			s.partials.keep(p)
			continue
		}
		err = s.fs.Remove(s.dir.data(tablesName, name))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// StageResumable is Stage for a fetch that may go on from an earlier one, and be gone on from. It may block.
// It also returns what the source may leave out.
func (s *Store) StageResumable(shard cluster.ShardID, source cluster.NodeID) (*Staged, table.Prefix) {
	staged := s.Stage()
	staged.own = &partial{file: staged.file, shard: shard, source: source}
	staged.earlier = s.partials.take(shard)
	p := staged.earlier
	if p == nil {
		return staged, table.Prefix{}
	}
	if p.sound.Bytes == 0 {
		p.sound = table.SoundPrefix(io.NewSectionReader(p.file, 0, p.file.size))
	}
	return staged, p.sound
}

// begin is called once a source has answered. It returns the start of the earlier file, which is copied to the new one and checked on the way.
func (s *Staged) begin(start table.Start) io.Reader {
	s.start.Store(&start)
	skipped := start.Skipped
	s.labelled = s.own != nil && s.own.writeLabel() == nil
	if skipped == 0 || s.earlier == nil {
		s.dropEarlier()
		return endReader(s.dropEarlier)
	}
	return io.MultiReader(io.NewSectionReader(s.earlier.file, 0, skipped), endReader(s.dropEarlier))
}

func (s *Staged) dropEarlier() {
	s.earlier.discard()
	s.earlier = nil
}

// endReader is empty, and calls itself when it is read.
type endReader func()

func (end endReader) Read([]byte) (int, error) {
	end()
	return 0, io.EOF
}

// keepPartial puts by whichever file has most of an interrupted fetch. It reports whether that is the new one.
func (s *Staged) keepPartial() bool {
	all := &s.file.store.partials
	if s.earlier != nil {
		all.keep(s.earlier)
		return false
	}
	if !s.labelled || s.file.size == 0 || s.file.finish() != nil {
		return false
	}
	all.keep(s.own)
	return true
}
