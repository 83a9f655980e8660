package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// catalog is all that the store holds but its log, as the manifest has it. Its lock
// is held across writes to the disk, so the node's thread never takes it.
type catalog struct {
	mu       sync.Mutex
	manifest manifest
	identity []byte
	mark     logMark
	shards   map[cluster.ShardID]*version
	// position is the manifest's, as far as that is durable. It needs no lock.
	position atomic.Uint64
}

// logMark says where the log starts. It moves atomically with a checkpoint.
type logMark struct {
	Salt  uint64 `cbor:"1,keyasint"`
	Start uint64 `cbor:"2,keyasint"`
}

// version is one shard at one moment. It keeps its tables' files while it has refs:
// one until the node's thread sees the next version, and one for each reader.
type version struct {
	shard cluster.ShardID
	span  rows.Span
	state []byte
	// rowBytes sums the keys and values that a reader would find. What the tables
	// hold beyond that is garbage.
	rowBytes int64
	tables   table.Stack
	// clipped means that the tables may have rows outside span, from before a split. No reader may see those.
	clipped bool
	*life
	refs     *atomic.Int32
	measures measures
}

// life is shared by the versions of one replica.
type life struct {
	// gone is set once it is dropped or replaced, and damaged once a read of its tables has failed.
	gone, damaged atomic.Bool
	// skipped sums the keys of the deletions that scans have passed since its last whole merge.
	skipped atomic.Int64
}

// wanted reports whether its tables are worth merging.
func (l *life) wanted() bool { return !l.gone.Load() && !l.damaged.Load() }

func (v *version) retain() { v.refs.Add(1) }

func (v *version) release() {
	if v.refs.Add(-1) == 0 {
		for _, t := range v.tables {
			fileOf(t).release()
		}
	}
}

// change is an atomic change to the catalog.
type change struct {
	// identity and mark are nil to leave them alone.
	identity []byte
	mark     *logMark
	// shards has the next version of each shard that changes, or nil to drop it.
	shards map[cluster.ShardID]*version
}

// commit makes a change durable, then shows it to the node's thread and calls done there.
// The catalog is locked while build fills in the change. Its new files must be finished.
func (s *Store) commit(newFiles bool, build func(*change), done func()) error {
	defer s.tableWrites.end(s.tableWrites.begin())
	if newFiles {
		if err := syncDir(s.fs, s.dir.data(tablesName)); err != nil {
			return err
		}
	}
	c, next := &s.catalog, change{shards: map[cluster.ShardID]*version{}}
	c.mu.Lock()
	defer c.mu.Unlock()
	// Nothing may follow a failed write.
	if err := s.Err(); err != nil {
		return err
	}
	build(&next)
	err := c.manifest.append(c.editFor(&next))
	if err == nil {
		err = c.manifest.name.check(s.fs)
	}
	if err != nil {
		// It may be durable all the same, so its files must stay.
		for _, v := range next.shards {
			v.adopt()
		}
	} else if c.apply(&next); c.manifest.bloated() {
		err = c.manifest.rewrite(c.whole())
	}
	if err != nil {
		s.fail(fmt.Errorf("write the manifest: %w", err))
		return s.Err()
	}
	c.position.Store(c.manifest.position())
	s.post(func() {
		s.view.show(&next)
		done()
	})
	return nil
}

// adopt gives a new version its first reference. It does nothing to nil.
func (v *version) adopt() {
	if v == nil {
		return
	}
	v.refs = new(atomic.Int32)
	v.retain()
	for _, t := range v.tables {
		fileOf(t).refs.Add(1)
		fileOf(t).used += t.Size()
	}
}

func (c *catalog) apply(next *change) {
	if next.identity != nil {
		c.identity = next.identity
	}
	if next.mark != nil {
		c.mark = *next.mark
	}
	for shard, v := range next.shards {
		v.adopt()
		if old := c.shards[shard]; old != nil {
			old.retire(v)
		}
		if c.shards[shard] = v; v == nil {
			delete(c.shards, shard)
		}
	}
}

// retire takes a version out of the books, in favour of the next if there is one.
func (v *version) retire(next *version) {
	if next == nil || next.life != v.life {
		v.gone.Store(true)
	}
	for _, t := range v.tables {
		f := fileOf(t)
		if f.used -= t.Size(); next == nil || !slices.Contains(next.tables, t) {
			f.shrunk = time.Now()
			t.Forget()
		}
	}
}

// openCatalog reads the manifest, opens the files that it names, and deletes all others.
func (s *Store) openCatalog() error {
	c := &s.catalog
	c.shards, c.manifest = map[cluster.ShardID]*version{}, manifest{fs: s.fs, path: s.dir.data(manifestName)}
	var whole *edit
	err := s.reread(func() (err error) { whole, err = c.manifest.read(); return err })
	if err != nil {
		return fmt.Errorf("read the manifest: %w", err)
	}
	files := map[fileID]*file{}
	all := change{identity: whole.Identity, mark: whole.Mark, shards: map[cluster.ShardID]*version{}}
	for shard, e := range whole.Shards {
		v := &version{shard: shard, span: rows.Span{Lo: e.Lo, Hi: e.Hi}, state: e.State, rowBytes: e.RowBytes, clipped: e.Clipped, life: new(life)}
		for _, ref := range e.Tables {
			if files[ref.File] == nil {
				if files[ref.File], err = s.openFile(ref.File); err != nil {
					return fmt.Errorf("open the tables of shard %d: %w", shard, err)
				}
			}
			t := &table.Table{Layout: *ref.Layout, File: files[ref.File], Offset: ref.Offset, Cache: s.cache}
			if t.Offset+t.Size() > fileOf(t).size {
				_ = s.failRead(v, fmt.Errorf("%s is missing or cut short", fileOf(t).path()))
			}
			if t.Compressed {
				s.compresses.Store(true) // merges begin before the node has told its format
			}
			v.tables = append(v.tables, t)
		}
		all.shards[shard] = v
	}
	c.apply(&all)
	s.view.show(&all)
	// The process may have died between a write and its sync. Until what was read is
	// durable, the files that it lets go may still be needed.
	if err := c.manifest.sync(); err != nil {
		return fmt.Errorf("sync the manifest: %w", err)
	}
	c.position.Store(c.manifest.position())
	if err := s.deleteStrays(files); err != nil {
		return fmt.Errorf("delete unfinished tables: %w", err)
	}
	if s.seal, err = s.settleSeal(&c.manifest, whole.Identity); err != nil {
		return err
	}
	c.manifest.sealed = true
	return c.manifest.rewrite(c.whole())
}

// openFile takes a file that is lost for an empty one.
func (s *Store) openFile(id fileID) (*file, error) {
	f := &file{store: s, id: id}
	s.lastFile.Store(max(s.lastFile.Load(), uint64(id))) // no new file may take a lost one's name
	var handle vfs.File
	err := s.reread(func() (err error) { handle, err = s.fs.Open(f.path()); return err })
	if err != nil && errors.Is(damage(err), disk.ErrDamaged) {
		return f, nil
	} else if err != nil {
		return nil, err
	}
	f.handle = handle
	s.openFiles.Store(f, nil)
	info, err := f.handle.Stat()
	if err != nil {
		return nil, err
	}
	f.size = info.Size()
	return f, nil
}

func (s *Store) deleteStrays(wanted map[fileID]*file) error {
	names, err := s.fs.List(s.dir.data(tablesName))
	if err != nil {
		return err
	}
	err = s.openPartials(names, wanted)
	if err != nil {
		return err
	}
	for _, name := range names {
		id, ok := numbered[fileID](name, fileName)
		if !ok {
			continue
		}
		if s.lastFile.Store(max(s.lastFile.Load(), uint64(id))); wanted[id] == nil {
			if err := s.fs.Remove(s.dir.data(tablesName, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

func (c *catalog) contents() disk.Contents {
	contents := disk.Contents{Identity: c.identity, States: map[cluster.ShardID][]byte{}}
	for shard, v := range c.shards {
		contents.States[shard] = v.state
	}
	return contents
}
