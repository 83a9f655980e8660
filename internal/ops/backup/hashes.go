package backup

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Hashes chooses keys by their hashes, which mean the same in every cluster. If it is empty, it chooses all.
type Hashes []cluster.HashRange

// hashDigits is fixed, so that a list that was cut short is not taken for another.
const hashDigits = 16

// ParseHashes is the opposite of String.
func ParseHashes(text string) (h Hashes, err error) {
	for word := range strings.SplitSeq(text, ",") {
		from, to, _ := strings.Cut(word, "-")
		first, badFirst := strconv.ParseUint(from, 16, 64)
		last, badLast := strconv.ParseUint(to, 16, 64)
		if badFirst != nil || badLast != nil || len(from) != hashDigits || len(to) != hashDigits || first > last {
			return nil, fmt.Errorf("%.40q is no range of hashes: give FIRST-LAST, each of %d hexadecimal digits, as `spotkv recover` prints them", word, hashDigits)
		}
		h = append(h, cluster.HashRange{First: first, Last: last})
	}
	return h, nil
}

// String lists ranges that do not overlap, and joins neighbours.
func (h Hashes) String() string {
	h = slices.SortedFunc(slices.Values(h), func(a, b cluster.HashRange) int { return cmp.Compare(a.First, b.First) })
	var words []string
	for i := 0; i < len(h); i++ {
		first := h[i].First
		for i+1 < len(h) && h[i+1].First == h[i].Last+1 {
			i++
		}
		words = append(words, fmt.Sprintf("%0*x-%0*x", hashDigits, first, hashDigits, h[i].Last))
	}
	return strings.Join(words, ",")
}

func (h Hashes) orAll() Hashes {
	if len(h) == 0 {
		return Hashes{cluster.AllHashes}
	}
	return h
}

func (h Hashes) overlap(hashes cluster.HashRange) bool {
	return slices.ContainsFunc(h.orAll(), hashes.Overlaps)
}

// cover reports whether they have all of a range.
func (h Hashes) cover(hashes cluster.HashRange) bool {
	for _, r := range h.orAll() {
		if r.Has(hashes.First) {
			return r.Last >= hashes.Last || h.cover(cluster.HashRange{First: r.Last + 1, Last: hashes.Last})
		}
	}
	return false
}
