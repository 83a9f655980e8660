package table

import (
	"bytes"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// index is the content of a part's last block, and is searched as it lies: a count,
// an entry for each block of rows, those blocks' lower bounds, and a Bloom filter
// unless that is in the block before.
// An entry is where its block ends in the part, and where its bound ends among the bounds.
type index []byte

const (
	countBytes = 4
	entryBytes = 8
	// maxBoundBytes keeps long keys that differ only at their ends out of the indexes and the manifest.
	maxBoundBytes = 128
)

func (x index) blocks() int { return int(le.Uint32(x)) }

// ends returns a block's entry. That of block -1 is zero.
func (x index) ends(block int) (inPart int64, inBounds int) {
	if block < 0 {
		return 0, 0
	}
	entry := x[countBytes+block*entryBytes:]
	return int64(le.Uint32(entry)), int(le.Uint32(entry[4:]))
}

func (x index) afterEntries() []byte { return x[countBytes+x.blocks()*entryBytes:] }

// from returns a block's bound. No key of the block is below it. All those of earlier blocks
// are, unless it has exactly maxBoundBytes and so may have been cut.
func (x index) from(block int) []byte {
	_, start := x.ends(block - 1)
	_, end := x.ends(block)
	return x.afterEntries()[start:end]
}

func (x index) filter() filter {
	_, end := x.ends(x.blocks() - 1)
	return x.afterEntries()[end:]
}

// covers reports whether x is an index of so many bytes of blocks. No other method is safe otherwise.
func (x index) covers(size int64) bool {
	if len(x) < countBytes || le.Uint32(x) == 0 || int64(le.Uint32(x)) > int64((len(x)-countBytes)/entryBytes) {
		return false
	}
	var inPart int64
	var inBounds int
	for block := range x.blocks() {
		end, boundEnd := x.ends(block)
		if end <= inPart+frameBytes || boundEnd < inBounds {
			return false
		}
		inPart, inBounds = end, boundEnd
	}
	filterBytes := len(x.afterEntries()) - inBounds
	if filterBytes == 0 {
		return size-inPart >= frameBytes+lineBytes
	}
	return inPart == size && filterBytes >= lineBytes
}

// indexBuilder gathers a part's index.
type indexBuilder struct {
	entries, bounds []byte
	hashes          []uint64
}

// addKey enters a key in the filter, and its prefix unless the previous key did.
func (b *indexBuilder) addKey(key, previous []byte) {
	if prefix := prefixOf(key); len(b.hashes) == 0 || !bytes.Equal(prefix, prefixOf(previous)) {
		b.hashes = append(b.hashes, xxhash.Sum64(prefix))
	}
	b.hashes = append(b.hashes, xxhash.Sum64(key))
}

// endBlock closes the entry of the block whose bound was appended last.
func (b *indexBuilder) endBlock(inPart int64) {
	b.entries = le.AppendUint32(le.AppendUint32(b.entries, uint32(inPart)), uint32(len(b.bounds)))
}

func (b *indexBuilder) filterBytes() int {
	return (len(b.hashes)*bitsPerHash/8/lineBytes + 1) * lineBytes
}

// bareBytes is the size of the index without its filter.
func (b *indexBuilder) bareBytes() int { return countBytes + len(b.entries) + len(b.bounds) }

// finish returns the index, and starts the next. If the filter is to be apart it returns that too.
func (b *indexBuilder) finish(apart bool) (x index, f filter) {
	if apart {
		x, f = make([]byte, b.bareBytes()), make([]byte, b.filterBytes())
	} else {
		x = make([]byte, b.bareBytes()+b.filterBytes())
		f = filter(x[b.bareBytes():])
	}
	le.PutUint32(x, uint32(len(b.entries)/entryBytes))
	copy(x[countBytes:], b.entries)
	copy(x.afterEntries(), b.bounds)
	for _, hash := range b.hashes {
		f.add(hash)
	}
	*b = indexBuilder{b.entries[:0], b.bounds[:0], b.hashes[:0]}
	return x, f
}

// prefixOf returns what all rows of one tag share. A scan within it, as of a
// hash's fields, can then skip the tables that have none of them.
func prefixOf(key []byte) []byte { return key[:min(len(key), cluster.RowPrefixLen)] }

// filter is a Bloom filter that keeps all of a hash's bits in one line of the
// processor's cache. It errs about once in a hundred.
type filter []byte

const (
	lineBytes   = 64
	bitsPerHash = 10
	probes      = 6
	probeBits   = 9 // enough to name a bit of a line
)

// line is picked by a hash's highest bits, and the probes by its lowest.
func (f filter) line(hash uint64) []byte {
	n, _ := bits.Mul64(hash, uint64(len(f)/lineBytes))
	return f[n*lineBytes:][:lineBytes]
}

func (f filter) add(hash uint64) {
	line, at := f.line(hash), hash
	for range probes {
		line[at/8%lineBytes] |= 1 << (at % 8)
		at >>= probeBits
	}
}

func (f filter) mayHold(hash uint64) bool {
	line, at := f.line(hash), hash
	for range probes {
		if line[at/8%lineBytes]&(1<<(at%8)) == 0 {
			return false
		}
		at >>= probeBits
	}
	return true
}
