package backup

import (
	"maps"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// overlapKeys is the most keys that an overlap remembers, in about 40 MB.
const overlapKeys = 1 << 20

// overlap finds a key that is in two files. Past its limit it remembers only the keys with the
// lowest hashes. That is the same sample of every file, so two snapshots of one server still meet.
type overlap struct {
	limit int
	// files has the index of the file for each hash up to highest.
	files   map[uint64]int
	highest uint64
}

func newOverlap(limit int) *overlap {
	return &overlap{limit: limit, files: map[uint64]int{}, highest: math.MaxUint64}
}

// add returns the earlier file that has the same key, if it knows of one.
func (o *overlap) add(file int, key rdb.Key) (earlier int, found bool) {
	hash := xxhash.Sum64(key.Name) ^ key.DB
	if earlier, found = o.files[hash]; found || hash > o.highest {
		return earlier, found && earlier != file
	}
	if o.files[hash] = file; len(o.files) > o.limit {
		o.highest /= 2
		maps.DeleteFunc(o.files, func(hash uint64, _ int) bool { return hash > o.highest })
	}
	return 0, false
}
