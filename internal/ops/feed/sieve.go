package feed

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Sieve finds the steps behind a gap that can be applied without the changes which that gap has lost.
//
// It holds a step back if that changes a key in a gap's hashes, lacks a part, or changes a key that a held step has changed.
// So the steps that pass have only whole transactions, and for each key its first changes, in order.
// It must be given every segment from the first with a gap. It then always holds the same steps back.
type Sieve struct {
	// gaps are in order, and do not overlap.
	gaps []cluster.HashRange
	// held has a sum of each key outside those that a held step has changed. Two keys with one sum only hold more back.
	held map[uint64]struct{}
}

// Sift parts a segment's steps.
func (s *Sieve) Sift(segment *Segment) (passed, held []Step, err error) {
	s.addGaps(segment.Gaps)
	for _, step := range segment.Steps {
		keys, touched, err := s.keysOf(step)
		switch {
		case err != nil:
			return nil, nil, err
		case step.Whole() && !touched:
			passed = append(passed, step)
		case touched || len(keys) > 0:
			held = append(held, step)
			s.hold(keys)
		}
	}
	return passed, held, nil
}

func (s *Sieve) addGaps(gaps []Gap) {
	if len(gaps) == 0 {
		return
	}
	all := s.gaps
	for _, gap := range gaps {
		if gap.Why != change.WhyValuesLost { // whose records name their keys
			all = append(all, gap.Hashes)
		}
	}
	slices.SortFunc(all, func(a, b cluster.HashRange) int { return cmp.Compare(a.First, b.First) })
	s.gaps = nil
	for _, hashes := range all {
		last := len(s.gaps) - 1
		if last >= 0 && s.gaps[last].Overlaps(hashes) {
			s.gaps[last].Last = max(s.gaps[last].Last, hashes.Last)
		} else {
			s.gaps = append(s.gaps, hashes)
		}
	}
}

func (s *Sieve) inGap(hash uint64) bool {
	at := sort.Search(len(s.gaps), func(i int) bool { return s.gaps[i].Last >= hash })
	return at < len(s.gaps) && s.gaps[at].Has(hash)
}

// keysOf returns the sums of a step's keys outside the gaps. Touched means that some key may lack an earlier change, or this one.
func (s *Sieve) keysOf(step Step) (keys []uint64, touched bool, err error) {
	for i := 0; i < len(step) && err == nil; i++ {
		err = step[i].EachRecord(func(r *change.Record) error {
			if s.inGap(r.Hash) {
				touched = true
				return nil
			}
			touched = touched || r.Kind == change.Lost
			keys = append(keys, sumOfKey(r.DB, r.Key))
			if r.Kind == change.Renamed && len(r.Body) > 0 {
				keys = append(keys, sumOfKey(r.Body[0], r.Body[1:]))
			}
			return nil
		})
	}
	return keys, touched || slices.ContainsFunc(keys, s.holds), err
}

func sumOfKey(db uint8, key []byte) uint64 { return xxhash.Sum64(key) ^ uint64(db) }

func (s *Sieve) holds(key uint64) bool {
	_, held := s.held[key]
	return held
}

func (s *Sieve) hold(keys []uint64) {
	if s.held == nil {
		s.held = map[uint64]struct{}{}
	}
	for _, key := range keys {
		s.held[key] = struct{}{}
	}
}
