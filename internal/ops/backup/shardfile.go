package backup

import (
	"fmt"
	"io"
	"os"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// A shard's file is a Zstandard stream of a header line and then records, each behind its length.
// A record is an encoded command.Entry. A length of zero is followed by a loan, which stands for
// records that an earlier backup holds. A file of a series ends with the digests of its own records.
const (
	shardHeader = "spotkv shard format 1\n"
	// maxRecordBytes has room for the largest hash of format 1.
	maxRecordBytes = 32 << 20
)

// loan takes count records of the Base with some Number, after it has passed over skip of them.
// So each base is read once, from front to back.
type loan struct{ base, skip, count uint64 }

func fileName(run string, shard cluster.ShardID) string {
	return fmt.Sprintf("%s/shard-%07d.zst", run, shard)
}

// spool is a temporary file that has no name, so that no crash leaves it behind.
// A shard's file passes through one, since it must be whole before it is used.
// All long work reads or writes one, so that is where it lets a node's requests go first.
type spool struct{ *os.File }

func newSpool() (spool, error) { return newSpoolIn("") }

func newSpoolIn(dir string) (spool, error) {
	file, err := os.CreateTemp(dir, "spotkv-backup-")
	if err != nil {
		return spool{}, localError{fmt.Errorf("create a temporary file (TMPDIR says where): %w", err)}
	}
	return spool{file}, os.Remove(file.Name())
}

// reset empties the spool. It leaves an empty one alone: ext4 writes out a file that was ever truncated
// to nothing when it is closed, even a deleted one, and the log's syncs would wait behind that.
func (s spool) reset() error {
	if size, err := s.Seek(0, io.SeekEnd); err != nil || size == 0 {
		return err
	}
	if _, err := s.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return s.Truncate(0)
}

func (s spool) ReadAt(b []byte, at int64) (int, error) {
	giveWay()
	return s.File.ReadAt(b, at)
}

func (s spool) Write(b []byte) (int, error) {
	giveWay()
	return s.File.Write(b)
}

func contentsOf(e *command.Entry) Contents {
	if e.Kind == command.ScriptEntry {
		return Contents{Scripts: 1, Bytes: int64(e.Size())}
	}
	if e.Kind == command.TokenEntry {
		return Contents{Tokens: 1}
	}
	if e.Offset > 0 {
		return Contents{Bytes: int64(e.Size() - len(e.Name))}
	}
	if e.Kind == command.StreamEntry {
		return Contents{Keys: 1, Streams: 1, Bytes: int64(e.Size())}
	}
	return Contents{Keys: 1, Bytes: int64(e.Size())}
}
