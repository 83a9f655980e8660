package keyspace

import (
	"math/bits"
	"math/rand/v2"
)

const (
	// WindowItems is how many items a window has at first, if they are evenly spread.
	WindowItems = 8
	// leastPool is the fewest items to draw from. With fewer, an item's chance would
	// depend much on how many share its window.
	leastPool = 16
	// A draw that has read mostWindows beyond those that it expected to need starts
	// again, with windows that are wider by as many times.
	mostWindows = 16
)

// Population is items that can be read by position. Their number is known, but not
// where they lie: positions are hashes, yet one who scans and deletes leaves any spread.
type Population struct {
	Size      int
	Positions uint64
	// PerWindow is the first windows' share of the items. It is one only if each position has one.
	PerWindow int
	// Read calls offer for each item from one position up to another.
	Read func(from, to uint64, offer OfferFunc) error
	// lacking, unless it is nil, reports whether some items were not at hand, so that the draw is to be repeated with them.
	lacking func() bool
}

// An OfferFunc returns where to put an item, over what is there, or nil to pass it by.
type OfferFunc func() *Member

// Draw returns distinct items in random order: as many as wanted, or all that there are.
//
// It divides the positions into equal windows, and reads some in random order. So
// each item is as likely to be read as any other, and the draw is from those. It stops
// once they are enough, and at least three quarters of those windows' share of the
// population. If they are fewer, the rest must be crowded elsewhere, and it reads on.
func (p Population) Draw(random *rand.Rand, want int) (picks []Member, err error) {
	pool, seen := want, 0
	if p.PerWindow > 1 {
		pool = min(max(2*want, leastPool), p.Size)
	}
	picks = make([]Member, want)
	offer := func() *Member {
		at := seen
		if seen++; at >= want {
			at = random.IntN(seen)
		}
		if at >= want {
			return nil
		}
		return &picks[at]
	}
	// Which windows are read must not depend on what is found in them, or a repeat would lack others.
	ordering := rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
	for per, done := p.PerWindow, false; !done; per *= mostWindows {
		windows := max(p.Size/per, 1)
		order := Shuffle{Size: windows, Random: ordering}
		seen = 0
		lackedAt := 0
		for read := 1; !done && read <= mostWindows+2*pool/per; read++ {
			w := order.Next()
			if err := p.Read(p.start(w, windows), p.start(w+1, windows), offer); err != nil {
				return nil, err
			}
			done = read == windows || (seen >= pool && 4*seen*windows >= 3*read*p.Size)
			if lackedAt == 0 && p.lacking != nil && p.lacking() {
				lackedAt = read
			}
			// It has named the windows that a repeat is likely to need, and each repeat that falls short names more.
			done = done || (lackedAt > 0 && read >= 2*lackedAt+pool/per)
		}
		done = done || lackedAt > 0
	}
	picks = picks[:min(seen, want)]
	random.Shuffle(len(picks), func(i, j int) { picks[i], picks[j] = picks[j], picks[i] })
	return picks, nil
}

// start returns the first position of one of so many windows.
func (p Population) start(window, windows int) uint64 {
	hi, lo := bits.Mul64(uint64(window), p.Positions)
	position, _ := bits.Div64(hi, lo, uint64(windows))
	return position
}

// Shuffle gives the numbers below Size in random order, in memory that grows only with those given.
type Shuffle struct {
	Size   int
	Random *rand.Rand
	// moved has the places whose number is not their own.
	moved map[int]int
}

// Next returns another number, and lowers Size by one.
func (s *Shuffle) Next() int {
	at := func(place int) int {
		if number, ok := s.moved[place]; ok {
			return number
		}
		return place
	}
	if s.moved == nil {
		s.moved = map[int]int{}
	}
	place := s.Random.IntN(s.Size)
	number := at(place)
	s.Size--
	s.moved[place] = at(s.Size)
	return number
}
