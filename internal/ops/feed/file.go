package feed

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// A segment's file is the line in magic, a CBOR index behind its length, that index's SHA-256, and then the blocks.
// A block is one Zstandard frame of changes, each behind the number of its step and its place within that.
// The index has each block's SHA-256 and the last index's, so one digest vouches for the whole feed so far.

const (
	magic = "spotkv feed format 1\n"
	// blockBytes is about how much a block holds before it is compressed.
	blockBytes = 1 << 20
	// MaxSegmentBytes bounds a segment's changes, so that a damaged file cannot ask for more memory.
	MaxSegmentBytes = 1 << 30
)

// ErrDamaged means that a file is not the segment that was written.
var ErrDamaged = errors.New("the segment is damaged")

// ErrUnknown means that a file is not of a format that this release knows.
var ErrUnknown = errors.New("the file is no segment, or one that needs a newer release")

type digest = [sha256.Size]byte

type index struct {
	Header
	Previous digest
	Blocks   []block
}

type block struct {
	// Hashes covers the block's records. Blocks may overlap, since one change can have several hashes.
	Hashes     cluster.HashRange
	Size       int
	PlainBytes int
	Sum        digest
}

// The options are valid, and both may be used by several goroutines at once.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
)

// draft is a block before it is compressed.
type draft struct {
	hashes cluster.HashRange
	// changes has each one's step, and its place in that.
	changes [][2]int
}

// plainBuffers hold blocks while they are compressed. Fresh memory for each would cost more than the compression.
var plainBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (d *draft) compress(steps []Step) (block, []byte) {
	buffer := plainBuffers.Get().(*[]byte)
	defer plainBuffers.Put(buffer)
	plain := (*buffer)[:0]
	for _, at := range d.changes {
		plain = steps[at[0]][at[1]].Append(codec.AppendUints(plain, uint64(at[0]), uint64(at[1])))
	}
	*buffer = plain
	frame := compressor.EncodeAll(plain, make([]byte, 0, compressor.MaxEncodedSize(len(plain))))
	return block{d.hashes, len(frame), len(plain), sha256.Sum256(frame)}, frame
}

// deal divides the changes among blocks by the hashes of their first records.
func deal(steps []Step) ([]draft, error) {
	size := 0
	for _, step := range steps {
		for i := range step {
			size += len(step[i].Records)
		}
	}
	drafts := make([]draft, size/blockBytes+1)
	for number, step := range steps {
		for place := range step {
			hashes, err := hashesOf(&step[place])
			if err != nil {
				return nil, err
			}
			at, _ := bits.Mul64(hashes.First, uint64(len(drafts)))
			d := &drafts[at]
			if d.changes == nil {
				d.hashes = hashes
			}
			d.hashes, d.changes = join(d.hashes, hashes), append(d.changes, [2]int{number, place})
		}
	}
	return slices.DeleteFunc(drafts, func(d draft) bool { return d.changes == nil }), nil
}

// hashesOf returns a range that has all of a change's records.
func hashesOf(c *change.Change) (hashes cluster.HashRange, err error) {
	first := true
	err = c.EachRecord(func(r *change.Record) error {
		if first {
			hashes = cluster.Point(r.Hash)
		}
		hashes = join(hashes, cluster.Point(r.Hash))
		first = false
		return nil
	})
	return hashes, err
}

func join(a, b cluster.HashRange) cluster.HashRange {
	return cluster.HashRange{First: min(a.First, b.First), Last: max(a.Last, b.Last)}
}

// encode returns a segment's file and its digest.
func encode(s *Segment, previous digest) (pieces, digest, error) {
	drafts, err := deal(s.Steps)
	if err != nil {
		return nil, digest{}, err
	}
	x := index{Header: s.Header, Previous: previous, Blocks: make([]block, len(drafts))}
	frames := make([][]byte, len(drafts))
	var compressing errgroup.Group
	compressing.SetLimit(runtime.GOMAXPROCS(0))
	for i := range drafts {
		compressing.Go(func() error {
			x.Blocks[i], frames[i] = drafts[i].compress(s.Steps)
			return nil
		})
	}
	err = compressing.Wait()
	total := 0
	for _, b := range x.Blocks {
		total += b.PlainBytes
	}
	if total > MaxSegmentBytes {
		return nil, digest{}, fmt.Errorf("a segment holds at most %d bytes, and this has %d", MaxSegmentBytes, total)
	}

	encoded := codec.Marshal(&x)
	sum := sha256.Sum256(encoded)
	head := append(codec.AppendBytes([]byte(magic), encoded), sum[:]...)
	return append(pieces{head}, frames...), sum, err
}

// pieces is a file that need not be copied into one buffer.
type pieces [][]byte

func (p pieces) reader() *io.SectionReader {
	size := 0
	for _, piece := range p {
		size += len(piece)
	}
	return io.NewSectionReader(p, 0, int64(size))
}

// ReadAt implements io.ReaderAt.
func (p pieces) ReadAt(to []byte, offset int64) (n int, err error) {
	for i := 0; i < len(p) && n < len(to); i++ {
		skipped := min(offset, int64(len(p[i])))
		offset -= skipped
		n += copy(to[n:], p[i][skipped:])
	}
	if n < len(to) {
		return n, io.EOF
	}
	return n, nil
}

// readIndexBytes reads as much of a file as decodeIndex needs, or all of a damaged one that is shorter.
func readIndexBytes(file io.Reader) ([]byte, error) {
	var start bytes.Buffer
	_, err := io.Copy(&start, io.LimitReader(file, int64(len(magic)+binary.MaxVarintLen64)))
	if err != nil {
		return nil, err
	}
	length, _ := binary.Uvarint(start.Bytes()[min(len(magic), start.Len()):])
	_, err = io.Copy(&start, io.LimitReader(file, int64(min(length, MaxSegmentBytes))+sha256.Size))
	return start.Bytes(), err
}

// blockBytesAfter returns how many bytes follow an index, or zero if that is damaged.
func blockBytesAfter(start []byte) (size int) {
	x, _, _, _ := decodeIndex(start)
	for _, b := range x.Blocks {
		size = min(size+min(max(b.Size, 0), MaxSegmentBytes), MaxSegmentBytes)
	}
	return size
}

// decodeIndex returns a file's index and digest, and the blocks that follow them.
func decodeIndex(file []byte) (x index, sum digest, blocks []byte, err error) {
	rest, ours := bytes.CutPrefix(file, []byte(magic))
	if len(file) == 0 {
		return x, sum, nil, fmt.Errorf("%w: it is empty. If it is the last, as a killed shipper of release 0.10 could leave it, delete it", ErrDamaged)
	}
	if !ours {
		return x, sum, nil, fmt.Errorf("%w: it starts with %.24q", ErrUnknown, file)
	}
	r := codec.NewReader(rest)
	encoded := r.Bytes()
	sum = sha256.Sum256(encoded)
	if !bytes.Equal(r.Take(sha256.Size), sum[:]) {
		return x, sum, nil, ErrDamaged
	}
	if err := codec.UnmarshalStrict(encoded, &x); err != nil {
		return x, sum, nil, fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	return x, sum, rest[len(rest)-r.Len():], nil
}

// placed is a change with its position in a segment.
type placed struct {
	step, place uint64
	change.Change
}

// decodeSteps returns the steps of the blocks that overlap some hashes, under their own numbers.
// A step lacks the changes that lie in other blocks.
func decodeSteps(x *index, blocks []byte, hashes cluster.HashRange) ([]Step, error) {
	found := make([][]placed, len(x.Blocks))
	var decoding errgroup.Group
	plainBytes := 0
	for i, b := range x.Blocks {
		plainBytes += b.PlainBytes
		if b.Size < 0 || b.Size > len(blocks) || b.PlainBytes < 0 || max(b.PlainBytes, plainBytes) > MaxSegmentBytes {
			return nil, errors.Join(ErrDamaged, decoding.Wait())
		}
		frame := blocks[:b.Size]
		blocks = blocks[b.Size:]
		if b.Hashes.Overlaps(hashes) {
			decoding.Go(func() (err error) {
				found[i], err = decodeBlock(&b, frame)
				return err
			})
		}
	}
	if err := decoding.Wait(); err != nil {
		return nil, err
	}
	if len(blocks) > 0 {
		return nil, ErrDamaged
	}
	return gather(slices.Concat(found...), plainBytes)
}

func decodeBlock(b *block, frame []byte) (changes []placed, err error) {
	if sha256.Sum256(frame) != b.Sum {
		return nil, ErrDamaged
	}
	plain, err := decompressor.DecodeAll(frame, make([]byte, 0, b.PlainBytes))
	r := codec.NewReader(plain)
	for err == nil && r.More() {
		changes = append(changes, placed{r.Uint(), r.Uint(), change.Read(&r)})
	}
	if err != nil || r.Err() != nil {
		return nil, ErrDamaged
	}
	return changes, nil
}

// gather puts changes back in order. No step's number reaches most.
func gather(changes []placed, most int) (steps []Step, err error) {
	slices.SortFunc(changes, func(a, b placed) int {
		return cmp.Or(cmp.Compare(a.step, b.step), cmp.Compare(a.place, b.place))
	})
	for _, c := range changes {
		if c.step >= uint64(most) {
			return nil, ErrDamaged
		}
		for uint64(len(steps)) <= c.step {
			steps = append(steps, nil)
		}
		steps[c.step] = append(steps[c.step], c.Change)
	}
	return steps, nil
}
