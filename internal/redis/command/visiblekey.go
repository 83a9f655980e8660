package command

import (
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// searchPages bounds the search of RandomKeyFor.
const searchPages = 64

// RandomKeyFor is RandomKey among the keys that some rights do not hide. If it draws another, it scans on from a random place.
func (k Keyspace) RandomKeyFor(r *Rights, random *rand.Rand) ([]byte, error) {
	if key, err := k.RandomKey(random); key == nil || !r.Hides(key) {
		return key, err
	}
	start := random.Uint64N(1 << cursorBits)
	cursor, wrapped := start, false
	for range searchPages {
		next, keys, err := k.Scan(Words(strconv.FormatUint(cursor, 10), "count", strconv.Itoa(keyspace.StepKeys)))
		if err != nil {
			return nil, err
		} else if keys = slices.DeleteFunc(keys, r.Hides); len(keys) > 0 {
			return keys[random.IntN(len(keys))], nil
		} else if wrapped && (next == 0 || next%(1<<cursorBits) > start) {
			return nil, nil
		}
		cursor, wrapped = next, wrapped || next == 0
	}
	return nil, Errorf("RANDOMKEY has looked at many keys, and found none that this user may read; use SCAN")
}
