package txn

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/fifo"
)

// A transaction that is partly done holds locks and memory, and all its work is lost if one call is late.
// So jobs wait here, whole and holding no lock, for whatever is scarce. See journal/admission.md.

const (
	// A cell's window counts the shards of the jobs under way. It shrinks while the router holds their calls back for
	// over longHeld, which is well within the shards' patience, and grows while it does for under half of that.
	leastWindow, firstWindow, mostWindow = 16, 2048, 16384
	longHeld                             = 80 * time.Millisecond

	// Once a job has waited in vain for half its hold, lone requests wait in that line only for overloadWait, during overloadMemory.
	overloadWait, overloadMemory = 150 * time.Millisecond, 2 * time.Second
)

// scarcity is what a line is for. A job takes its places in this order, so none waits for one that waits for it.
type scarcity uint8

const (
	ofMemory scarcity = iota
	ofCell
)

var refusals = [...]error{
	ofMemory: notApplied("too many large commands across hash tags are under way"),
	ofCell:   notApplied("the cluster is overloaded, so the request was not sent"),
}

type lineID struct {
	scarcity
	cell int
}

// line is something scarce, and the jobs that wait for it.
type line struct {
	lineID
	used, size int
	// waiting has lone requests and batches apart. They take turns.
	waiting [2][]waiter
	turn    int
	// overloadedUntil is when lone requests may wait long again.
	overloadedUntil time.Duration
	// A window last shrank at shrunk, and has had so many prompt calls.
	shrunk time.Duration
	prompt int
}

// place is what a job needs of a line.
type place struct {
	lineID
	weight int
	held   bool
}

type waiter struct {
	job             *job
	place           *place
	since, patience time.Duration
}

// gate is a Coordinator's lines.
type gate struct {
	mu     sync.Mutex
	memory int
	lines  map[lineID]*line
	// crowded are the lines that have waiters.
	crowded []*line
	// waiters counts those, so that a calm gate need not be locked.
	waiters atomic.Int64
}

func (g *gate) line(id lineID) *line {
	l := g.lines[id]
	if l == nil {
		l = &line{lineID: id, size: [...]int{ofMemory: g.memory, ofCell: firstWindow}[id.scarcity]}
		g.lines[id] = l
	}
	return l
}

func (l *line) empty() bool { return len(l.waiting[0])+len(l.waiting[1]) == 0 }

// fits lets anything into an idle line.
func (l *line) fits(weight int) bool { return l.used == 0 || l.used+weight <= l.size }

func (l *line) seat(p *place) { l.used, p.held = l.used+p.weight, true }

// take reports whether a job has all its places. If not, it waits for the first that it lacks, and holds none of the later ones.
func (g *gate) take(j *job, now, patience time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i, p := range j.places {
		switch l := g.line(p.lineID); {
		case p.held:
		case l.empty() && l.fits(p.weight):
			l.seat(p)
		default:
			g.vacate(j.places[i+1:])
			if l.empty() {
				g.crowded = append(g.crowded, l)
			}
			q := &l.waiting[min(len(j.items)-1, 1)]
			*q = append(*q, waiter{j, p, now, patience})
			g.waiters.Add(1)
			return false
		}
	}
	return true
}

// grow reports whether a place could be given a larger weight at once. One that is held goes ahead of the line, since its job is under way.
func (g *gate) grow(p *place, weight int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.line(p.lineID)
	inTurn := p.held || l.empty()
	if g.vacate([]*place{p}); !inTurn || !l.fits(weight) {
		return false
	}
	p.weight = weight
	l.seat(p)
	return true
}

func (g *gate) leave(places []*place) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.vacate(places)
}

func (g *gate) vacate(places []*place) {
	for _, p := range places {
		if p.held {
			l := g.lines[p.lineID]
			l.used, p.held = l.used-p.weight, false
		}
	}
}

// next returns a job whose wait is over, or nil. It has its place, unless there is an error.
func (g *gate) next(now time.Duration) (*job, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i, l := range g.crowded {
		if j, err := l.next(now); j != nil {
			if g.waiters.Add(-1); l.empty() {
				g.crowded = slices.Delete(g.crowded, i, i+1)
			}
			return j, err
		}
	}
	return nil, nil
}

func (l *line) next(now time.Duration) (*job, error) {
	for kind, q := range l.waiting {
		if len(q) == 0 {
			continue
		}
		if waited := now - q[0].since; waited >= q[0].patience {
			l.overloadedUntil = now + overloadMemory
		} else if kind != 0 || now >= l.overloadedUntil || waited < overloadWait {
			continue
		}
		return l.pop(kind), refusals[l.scarcity]
	}
	if len(l.waiting[l.turn]) == 0 {
		l.turn = 1 - l.turn
	}
	kind := l.turn
	if p := l.waiting[kind][0].place; l.fits(p.weight) {
		l.seat(p)
		l.turn = 1 - kind
		return l.pop(kind), nil
	}
	return nil, nil
}

func (l *line) pop(kind int) *job {
	j := l.waiting[kind][0].job
	l.waiting[kind] = fifo.Drop(l.waiting[kind], 1)
	return j
}

// shrinking reports whether a line is a window that has lately had to shrink.
func (g *gate) shrinking(id lineID, now time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.lines[id]
	return l != nil && l.shrunk != 0 && now-l.shrunk < remembered
}

// narrowest returns the line of whichever of some cells has the smallest window.
func (g *gate) narrowest(cells []int) lineID {
	g.mu.Lock()
	defer g.mu.Unlock()
	size := func(cell int) int { return g.line(lineID{scarcity: ofCell, cell: cell}).size }
	return lineID{scarcity: ofCell, cell: slices.MinFunc(cells, func(a, b int) int { return size(a) - size(b) })}
}

// adjust takes in how long the router held back a call to a cell. Only one that was submitted since the window last shrank shows the effect of that.
func (g *gate) adjust(cell int, held, submitted, now time.Duration) {
	if held <= longHeld && g.waiters.Load() == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.line(lineID{scarcity: ofCell, cell: cell})
	if min(l.size, l.used) > firstWindow {
		// The router does not count time in the nodes' logs, which the shards' patience does. A slow disk or a lock may
		// be the cause of that, so it only limits a large window.
		held = max(held, (now-submitted)/2)
	}
	switch {
	case submitted < l.shrunk:
	case held > longHeld:
		l.size, l.shrunk = max(min(l.size, l.used)*3/4, leastWindow), now
	case held < longHeld/2 && !l.empty():
		if l.prompt++; l.prompt%8 == 0 {
			l.size = min(l.size+1, mostWindow)
		}
	}
}
