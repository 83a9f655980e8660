package backup

import "github.com/spotkv/spotkv/internal/base/change"

// spooledBytes of records are gathered in memory before they go to the file.
const spooledBytes = 64 << 20

// shardSpool sorts records by shard, in one temporary file. Each shard's stay in order.
type shardSpool struct {
	spool
	// gathered has each shard's records that are not in the file, and chunks where its others are.
	gathered [][]byte
	chunks   [][]extent
	// held sums the first, and size is the file's.
	held int
	size int64
}

type extent struct {
	offset int64
	length int
}

func newShardSpool(shards int) (*shardSpool, error) {
	file, err := newSpool()
	return &shardSpool{spool: file, gathered: make([][]byte, shards), chunks: make([][]extent, shards)}, err
}

func (s *shardSpool) add(shard int, r *change.Record) error {
	before := len(s.gathered[shard])
	s.gathered[shard] = change.AppendRecord(s.gathered[shard], r)
	s.held += len(s.gathered[shard]) - before
	if s.held < spooledBytes {
		return nil
	}
	return s.flush()
}

func (s *shardSpool) flush() error {
	for shard, records := range s.gathered {
		if len(records) == 0 {
			continue
		}
		if _, err := s.Write(records); err != nil {
			return local(err)
		}
		s.chunks[shard] = append(s.chunks[shard], extent{s.size, len(records)})
		s.size, s.gathered[shard] = s.size+int64(len(records)), nil
	}
	s.held = 0
	return nil
}

// each visits a shard's records that have been flushed, some at a time. Any number of goroutines may call it at once.
func (s *shardSpool) each(shard int, visit func(records []byte) error) error {
	for _, e := range s.chunks[shard] {
		records := make([]byte, e.length)
		if _, err := s.ReadAt(records, e.offset); err != nil {
			return local(err)
		}
		if err := visit(records); err != nil {
			return err
		}
	}
	return nil
}
