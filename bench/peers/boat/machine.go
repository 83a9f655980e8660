package boat

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	sm "github.com/lni/dragonboat/v4/statemachine"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// openRows opens the one Pebble that all of a host's shards share. Its log is
// synced only when Dragonboat asks, which keeps its own until then.
func openRows(dir string) (*pebble.DB, error) {
	options := &pebble.Options{CacheSize: 512 << 20, MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4}
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 3 }
	options.L0StopWritesThreshold = 48
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression } // the values are random
	return pebble.Open(dir, options)
}

// machine is one shard's on-disk state machine. A row's key is the shard and
// then the user's key; the shard alone is the key of the applied index.
type machine struct {
	rows  *pebble.DB
	shard uint64
}

func rowKey(shard uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(make([]byte, 0, 2+len(key)), uint16(shard)), key...)
}

// encodeRow is both a proposal and, after its length, a snapshot's record.
func encodeRow(key, value []byte) []byte {
	b := binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(key)+len(value)), uint32(len(key)))
	return append(append(b, key...), value...)
}

func setRow(batch *pebble.Batch, row []byte) error {
	end := 4 + binary.BigEndian.Uint32(row)
	return batch.Set(row[4:end], row[end:], nil)
}

func (m machine) Open(<-chan struct{}) (uint64, error) {
	index, closer, err := m.rows.Get(rowKey(m.shard, nil))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer closer.Close()
	return binary.BigEndian.Uint64(index), nil
}

func (m machine) Update(entries []sm.Entry) ([]sm.Entry, error) {
	batch := m.rows.NewBatch()
	defer batch.Close()
	for _, e := range entries {
		if err := setRow(batch, e.Cmd); err != nil {
			return nil, err
		}
	}
	if err := batch.Set(rowKey(m.shard, nil), binary.BigEndian.AppendUint64(nil, entries[len(entries)-1].Index), nil); err != nil {
		return nil, err
	}
	return entries, batch.Commit(pebble.NoSync)
}

// Lookup takes a row's key, and returns the reply to GET.
func (m machine) Lookup(key any) (any, error) {
	value, closer, err := m.rows.Get(key.([]byte))
	if errors.Is(err, pebble.ErrNotFound) {
		return resp.RESP2.AppendNil(nil), nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return resp.AppendBulk(make([]byte, 0, len(value)+16), value), nil
}

func (m machine) Sync() error  { return m.rows.LogData(nil, pebble.Sync) }
func (m machine) Close() error { return nil }

func (m machine) PrepareSnapshot() (any, error) {
	return m.rows.NewIter(&pebble.IterOptions{LowerBound: rowKey(m.shard, nil), UpperBound: rowKey(m.shard+1, nil)})
}

func (m machine) SaveSnapshot(prepared any, to io.Writer, _ <-chan struct{}) error {
	rows, w := prepared.(*pebble.Iterator), bufio.NewWriterSize(to, 64<<10)
	for rows.First(); rows.Valid(); rows.Next() {
		row := encodeRow(rows.Key(), rows.Value())
		_, _ = w.Write(binary.BigEndian.AppendUint32(nil, uint32(len(row)))) // Flush has the error
		_, _ = w.Write(row)
	}
	if err := rows.Close(); err != nil {
		return err
	}
	return w.Flush()
}

// RecoverFromSnapshot deletes nothing first, since no key ever leaves a shard.
func (m machine) RecoverFromSnapshot(from io.Reader, _ <-chan struct{}) error {
	batch, r := m.rows.NewBatch(), bufio.NewReaderSize(from, 64<<10)
	defer batch.Close()
	for {
		var size uint32
		if err := binary.Read(r, binary.BigEndian, &size); errors.Is(err, io.EOF) {
			return batch.Commit(pebble.NoSync)
		} else if err != nil {
			return err
		}
		row := make([]byte, size)
		if _, err := io.ReadFull(r, row); err != nil {
			return err
		}
		if err := setRow(batch, row); err != nil {
			return err
		}
	}
}
