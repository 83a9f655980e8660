package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// The manifest is written anew once it has grown to manifestGrowth times its first
// batch, and by leastManifestBytes. A start reads all of it.
const (
	manifestGrowth     = 3
	leastManifestBytes = 1 << 20
)

// decodedAtOnce is how many edits a start decodes at a time.
const decodedAtOnce = 4

// manifest is the catalog on disk: batches as in the log, each with one edit. The
// first has the whole catalog.
type manifest struct {
	fs   vfs.FS
	path string
	file vfs.File
	name fileEntry

	salt, seq   uint64
	first, size int
	// stamp is the birthStamp that the file was written with, in its batches' field for a spare segment.
	// It is zero in the manifest of a new directory, and in those of earlier releases.
	stamp segmentID
	// sealed means that SEAL is up to date, so that a rewrite may be stamped.
	sealed bool
}

// edit is a change as it is stored. Fields may be added under new numbers.
type edit struct {
	Identity []byte   `cbor:"1,keyasint,omitempty"`
	Mark     *logMark `cbor:"2,keyasint,omitempty"`
	// Shards has nil for one that is dropped.
	Shards map[cluster.ShardID]*shardEdit `cbor:"3,keyasint,omitempty"`
}

type shardEdit struct {
	Lo       []byte     `cbor:"1,keyasint"`
	Hi       []byte     `cbor:"2,keyasint"`
	State    []byte     `cbor:"3,keyasint"`
	RowBytes int64      `cbor:"4,keyasint"`
	Tables   []tableRef `cbor:"5,keyasint"`
	Clipped  bool       `cbor:"6,keyasint,omitempty"`
}

type tableRef struct {
	File   fileID `cbor:"1,keyasint"`
	Offset int64  `cbor:"2,keyasint"`
	// Layout is left out for a table that the shard had before.
	Layout *table.Layout `cbor:"3,keyasint,omitempty"`
}

// editDecoder refuses a field that it does not know, which the next rewrite would lose.
var editDecoder, _ = cbor.DecOptions{
	ExtraReturnErrors: cbor.ExtraDecErrorUnknownField, MaxArrayElements: 1 << 24, MaxMapPairs: cluster.MaxShards,
}.DecMode()

func (v *version) edit(known table.Stack) *shardEdit {
	e := &shardEdit{Lo: v.span.Lo, Hi: v.span.Hi, State: v.state, RowBytes: v.rowBytes, Clipped: v.clipped}
	for _, t := range v.tables {
		ref := tableRef{File: fileOf(t).id, Offset: t.Offset}
		if !slices.Contains(known, t) {
			ref.Layout = &t.Layout
		}
		e.Tables = append(e.Tables, ref)
	}
	return e
}

func (c *catalog) editFor(next *change) *edit {
	e := &edit{Identity: next.identity, Mark: next.mark, Shards: map[cluster.ShardID]*shardEdit{}}
	for shard, v := range next.shards {
		switch old := c.shards[shard]; {
		case v == nil:
			e.Shards[shard] = nil
		case old == nil:
			e.Shards[shard] = v.edit(nil)
		default:
			e.Shards[shard] = v.edit(old.tables)
		}
	}
	return e
}

func (c *catalog) whole() *edit {
	return new(catalog).editFor(&change{c.identity, &c.mark, c.shards})
}

// add folds a later edit into one that has a whole catalog.
func (e *edit) add(later *edit) error {
	if later.Identity != nil {
		e.Identity = later.Identity
	}
	if later.Mark != nil {
		e.Mark = later.Mark
	}
	for shard, next := range later.Shards {
		if next == nil {
			delete(e.Shards, shard)
			continue
		}
		for i := range next.Tables {
			ref := &next.Tables[i]
			if ref.Layout == nil {
				ref.Layout = e.Shards[shard].layoutOf(ref)
			} else if err := ref.Layout.Check(); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			if ref.Layout == nil {
				return fmt.Errorf("shard %d has a table without a layout", shard)
			}
		}
		e.Shards[shard] = next
	}
	return nil
}

func (e *shardEdit) layoutOf(wanted *tableRef) *table.Layout {
	if e != nil {
		for _, ref := range e.Tables {
			if ref.File == wanted.File && ref.Offset == wanted.Offset {
				return ref.Layout
			}
		}
	}
	return nil
}

// read returns the whole catalog. The last batch alone may be torn.
func (m *manifest) read() (*edit, error) {
	content, err := readFile(m.fs, m.path)
	if err != nil {
		return nil, damage(err)
	}
	first, _ := readBatchHeader(content)
	var bodies [][]byte
	highest := uint64(0)
	scanBatches(content, first.salt, func(h batchHeader, body []byte, whole bool) {
		if highest = max(highest, h.seq); whole && h.seq == uint64(len(bodies))+1 {
			bodies = append(bodies, body)
		}
	})
	if len(bodies) == 0 || highest > uint64(len(bodies))+1 {
		return nil, fmt.Errorf("%w: batch %d of %s fails its checksum", disk.ErrDamaged, len(bodies)+1, m.path)
	}
	m.salt, m.seq, m.stamp = first.salt, uint64(len(bodies)), first.spare
	whole := &edit{Shards: map[cluster.ShardID]*shardEdit{}}
	for some := range slices.Chunk(bodies, decodedAtOnce) {
		if err := whole.addEncoded(some); err != nil {
			return nil, unknown(err)
		}
	}
	return whole, nil
}

// addEncoded decodes later edits side by side, and adds them in order.
func (e *edit) addEncoded(bodies [][]byte) error {
	edits := make([]edit, len(bodies))
	var decoding errgroup.Group
	for i, body := range bodies {
		decoding.Go(func() error { return editDecoder.Unmarshal(body, &edits[i]) })
	}
	err := decoding.Wait()
	for i := 0; i < len(edits) && err == nil; i++ {
		err = e.add(&edits[i])
	}
	return err
}

func (m *manifest) sync() error {
	return errors.Join(syncFile(m.fs, m.path), syncDir(m.fs, m.fs.PathDir(m.path)))
}

func (m *manifest) append(e *edit) error {
	body := codec.Marshal(e)
	m.seq++
	batch := make([]byte, batchHeaderBytes, batchHeaderBytes+len(body))
	batchHeader{salt: m.salt, seq: m.seq, spare: m.stamp, size: uint32(len(body)), check: crc32.Checksum(body, castagnoli)}.put(batch)
	m.size += cap(batch)
	if _, err := m.file.Write(append(batch, body...)); err != nil {
		return err
	}
	return m.file.SyncData()
}

func (m *manifest) mostBytes() int { return manifestGrowth*m.first + leastManifestBytes }

func (m *manifest) bloated() bool { return m.size > m.mostBytes() }

// position rises by one with each edit, from a random start.
func (m *manifest) position() uint64 { return m.salt + m.seq }

// rewrite atomically replaces the manifest by one with a single edit, at the same position.
func (m *manifest) rewrite(whole *edit) (err error) {
	m.close()
	if m.file, err = m.fs.Create(m.path+draftSuffix, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	m.salt, m.seq, m.size = m.position()-1, 0, 0
	if m.sealed {
		m.stamp = birthStamp(m.path + draftSuffix)
	}
	if err := m.append(whole); err != nil {
		return err
	}
	m.first = m.size
	// A drop frees space only once it is stored here, and on a full disk other writers take all that the reserve gives.
	// So the manifest owns the room that it will grow into, if the disk has that much.
	_ = m.file.Preallocate(0, int64(m.mostBytes()))
	if m.name, err = entryOf(m.path, m.file); err != nil {
		return err
	}
	return publish(m.fs, m.path)
}

func (m *manifest) close() {
	if m.file != nil {
		_ = m.file.Close() // all that counts was synced
		m.file = nil
	}
}

func writeEmptyManifest(fs vfs.FS, path string) error {
	m := manifest{fs: fs, path: path, salt: rand.Uint64()}
	defer m.close()
	return m.rewrite(&edit{})
}
