package backup

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

const (
	// overlapKeys is the most hashes that an overlap gathers in memory.
	overlapKeys = 1 << 21
	// overlapBuckets is how many shares of the hashes it compares, one at a time.
	overlapBuckets = 256
	// maxSuspects bounds the repeated hashes that it reports. So many do not repeat by chance.
	maxSuspects = 4096

	hashBytes = 8
)

// overlap finds the hashes of keys that come twice. Those that do not fit in memory go to a temporary file.
type overlap struct {
	limit, held int
	buckets     [overlapBuckets]struct {
		hashes  []byte
		spilled []*io.SectionReader
	}
	file spool
	size int64
}

func hashOf(key rdb.Key) uint64 { return xxhash.Sum64(key.Name) ^ key.DB }

func (o *overlap) add(key rdb.Key) error {
	hash := hashOf(key)
	b := &o.buckets[hash%overlapBuckets]
	b.hashes = binary.BigEndian.AppendUint64(b.hashes, hash)
	if o.held++; o.held < o.limit {
		return nil
	}
	return o.spill()
}

func (o *overlap) spill() (err error) {
	if o.file.File == nil {
		if o.file, err = newSpool(); err != nil {
			return err
		}
	}
	out := bufio.NewWriter(o.file)
	for i := range o.buckets {
		b := &o.buckets[i]
		n, _ := out.Write(b.hashes) // Flush reports a failure
		b.hashes, b.spilled = b.hashes[:0], append(b.spilled, io.NewSectionReader(o.file, o.size, int64(n)))
		o.size += int64(n)
	}
	o.held = 0
	return local(out.Flush())
}

// suspects returns hashes that were added twice, or none if there are none.
func (o *overlap) suspects() (map[uint64]bool, error) {
	repeated := map[uint64]bool{}
	for i := range o.buckets {
		var hashes []uint64
		take := func(encoded []byte) {
			for hash := range slices.Chunk(encoded, hashBytes) {
				hashes = append(hashes, binary.BigEndian.Uint64(hash))
			}
		}
		take(o.buckets[i].hashes)
		for _, section := range o.buckets[i].spilled {
			encoded := make([]byte, section.Size())
			if _, err := io.ReadFull(section, encoded); err != nil {
				return nil, local(err)
			}
			take(encoded)
		}
		slices.Sort(hashes)
		for j := 1; j < len(hashes) && len(repeated) < maxSuspects; j++ {
			if hashes[j] == hashes[j-1] {
				repeated[hashes[j]] = true
			}
		}
	}
	return repeated, nil
}

func (o *overlap) close() {
	if o.file.File != nil {
		_ = o.file.Close()
	}
}

// checkApart names a key that comes twice in the files, if there is one. Only to do so does it read them again.
func (f *RDBFiles) checkApart(ctx context.Context, seen *overlap, o *Options) error {
	suspects, err := seen.suspects()
	if err != nil || len(suspects) == 0 {
		return err
	}
	found := map[keyName]*rdbFile{}
	return f.eachKey(ctx, o, func(file *rdbFile, _ *rdb.Reader, key rdb.Key) error {
		if !fits(key) || !suspects[hashOf(key)] {
			return nil
		}
		name := keyName{command.DB(key.DB), string(key.Name)}
		if earlier := found[name]; earlier != nil {
			return fmt.Errorf("%s and %s both have %.128q in database %d, so one of the two values would be lost: name the files of one snapshot only",
				earlier.Name(), file.Name(), key.Name, key.DB)
		}
		found[name] = file
		return nil
	})
}
