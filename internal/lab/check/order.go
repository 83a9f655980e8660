package check

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// span sums up a set of operations by the two that bind its place in an order.
type span struct {
	first *Op // the first to end
	last  *Op // the last to start
}

func (s span) end() time.Duration {
	if s.first == nil {
		return forever
	}
	return s.first.latest()
}

func (s span) start() time.Duration {
	if s.last == nil {
		return beginning
	}
	return s.last.Start
}

func (s *span) add(op *Op) { s.merge(span{op, op}) }

func (s *span) merge(other span) {
	if s.first == nil || other.end() < s.end() {
		s.first = other.first
	}
	if s.last == nil || other.start() > s.start() {
		s.last = other.last
	}
}

// block is a write, the swaps that follow from it and all their reads. In any
// legal order these come together, with nothing else between them.
type block struct {
	span
	maker *Op
}

const staleReason = "an older state was seen after a newer one"

// checkOrder looks for an order of the real versions that agrees with real time.
func (g *graph) checkOrder() Result {
	var blocks []block
	placed := make(map[*version]bool, len(g.versions))
	for _, head := range g.versions {
		if !head.real || head.prev != nil {
			continue
		}
		b := block{maker: head.maker}
		for v := head; v != nil; v = v.next {
			placed[v] = true
			stages := [...]span{{v.maker, v.maker}, v.seen, {}, v.gone}
			if v.gone.first != nil {
				stages[2].add(&Op{Start: g.absentFrom(v), Kind: Write, Outcome: Unknown})
			}
			for _, stage := range stages {
				if stage.end() < b.start() {
					if b.last.Kind != Read {
						return violated("a write was seen before it was sent", stage.first, b.last)
					}
					return violated(staleReason, stage.first, b.last)
				}
				b.merge(stage)
			}
		}
		blocks = append(blocks, b)
	}
	for _, v := range g.versions {
		if v.real && !placed[v] {
			return violated("swaps replaced each other's values in a circle", v.maker, v.prev.maker)
		}
	}
	return checkBlocks(blocks)
}

// checkBlocks finds two blocks that must each come before the other. Gibbons
// and Korach showed that without such a pair there is no longer cycle either.
func checkBlocks(blocks []block) Result {
	slices.SortStableFunc(blocks, func(a, b block) int { return cmp.Compare(a.end(), b.end()) })
	latest := make([]*block, len(blocks)) // the block that starts last, of those up to i
	for i := range blocks {
		b := &blocks[i]
		if before := sort.Search(i, func(j int) bool { return blocks[j].end() >= b.start() }); before > 0 {
			if a := latest[before-1]; b.end() < a.start() {
				return violated(staleReason, a.maker, a.first, a.last, b.maker, b.first, b.last)
			}
		}
		if latest[i] = b; i > 0 && latest[i-1].start() > b.start() {
			latest[i] = latest[i-1]
		}
	}
	return passed
}
