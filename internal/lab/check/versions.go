package check

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// version is one state of a key, from the write that made it until the next.
type version struct {
	maker *Op
	// prev and next link a swap's version to the one that it replaced.
	prev, next *version
	seen       span // the operations that returned it and changed nothing
	gone       span // those that are taken to have found it expired
	// real is false for an Unknown write that nothing saw, which can be left out.
	real bool
}

// graph ties every operation of a history to the version that it saw or made.
type graph struct {
	tolerance time.Duration
	versions  []*version // the first is the key before any write
	byValue   map[Value]*version
	// vanishes means that the key can become absent again, so that nil names no one version.
	vanishes bool
	nils     []*Op
	// loose means that the graph leaves out some demand of the history. A
	// violation found in it still stands, but a pass does not.
	loose bool
}

// byVersions is inconclusive where the replies do not tell which write they saw.
func byVersions(ops []Op, tolerance time.Duration) Result {
	initial := &version{maker: &Op{Start: beginning, End: beginning, Kind: Write}, real: true}
	g := &graph{tolerance: tolerance, versions: []*version{initial}, byValue: map[Value]*version{Absent: initial}}
	build := g.buildRegister
	if slices.ContainsFunc(ops, func(op Op) bool { return op.Kind == Add }) {
		build = g.buildCounter
	}
	for _, step := range []func() Result{func() Result { return build(ops) }, g.checkLifetimes, g.checkOrder, g.checkNils} {
		if result := step(); result.Verdict != Linearizable {
			return result
		}
	}
	if g.loose {
		return Result{}
	}
	if len(g.nils) > 0 {
		g.explainNils()
		if g.checkOrder().Verdict != Linearizable {
			return Result{}
		}
	}
	return passed
}

var passed = Result{Verdict: Linearizable}

func (g *graph) add(value Value, maker *Op) *version {
	v := &version{maker: maker, real: maker.Outcome == Done}
	g.versions = append(g.versions, v)
	if value != Absent {
		g.byValue[value] = v
	}
	return v
}

// stores reports whether an operation on a register stored its Arg, or may have.
func (op *Op) stores() bool {
	switch {
	case op.Kind == Read || op.Outcome == Refused:
		return false
	case op.Kind == Write || op.Outcome == Unknown:
		return true
	case op.Kind == Swap:
		return op.Result == op.Expect
	}
	return op.Result == 1
}

func (g *graph) buildRegister(ops []Op) Result {
	for i := range ops {
		if op := &ops[i]; op.stores() {
			if op.Arg != Absent && g.byValue[op.Arg] != nil {
				return Result{}
			}
			g.add(op.Arg, op)
			g.vanishes = g.vanishes || op.Arg == Absent || op.TTL > 0
		}
	}
	var pending []*version // real, and not yet linked to what they replaced
	for _, v := range g.versions {
		if v.real {
			pending = append(pending, v)
		}
	}
	find := func(value Value) *version {
		v := g.byValue[value]
		if v != nil && !v.real {
			v.real = true
			pending = append(pending, v)
		}
		return v
	}
	for i := range ops {
		switch op := &ops[i]; {
		case op.Outcome != Done || op.stores():
		case op.Kind == SwapIf:
			g.loose = true
		case op.Result == Absent && g.vanishes:
			g.nils = append(g.nils, op)
		case find(op.Result) == nil:
			return unwritten(ops, op, op.Result)
		default:
			g.byValue[op.Result].seen.add(op)
		}
	}
	for i := 0; i < len(pending); i++ {
		v := pending[i]
		if v.maker.Kind == Write {
			continue
		}
		if v.maker.Expect == Absent && g.vanishes {
			g.loose = true
			continue
		}
		switch v.prev = find(v.maker.Expect); {
		case v.prev == nil:
			return unwritten(ops, v.maker, v.maker.Expect)
		case v.prev.next != nil:
			return violated("two swaps replaced the same value", v.prev.maker, v.prev.next.maker, v.maker)
		}
		v.prev.next = v
	}
	return passed
}

// unwritten explains an operation that saw a value which nothing stored.
func unwritten(ops []Op, witness *Op, value Value) Result {
	for i := range ops {
		if ops[i].Kind != Read && ops[i].Arg == value {
			return violated("a write that was reported as not applied took effect", &ops[i], witness)
		}
	}
	return violated("the key held a value that nobody wrote", witness)
}

// buildCounter handles reads and increments by one. Every count up to the
// highest seen was made by one increment. Those that no reply names go to the
// Unknown increments, earliest to lowest, which no other choice can better.
func (g *graph) buildCounter(ops []Op) Result {
	var (
		unknown []*Op
		highest = g.versions[0].maker
	)
	if slices.ContainsFunc(ops, func(op Op) bool { return op.TTL > 0 || (op.Kind != Read && (op.Kind != Add || op.Arg != 1)) }) {
		return Result{}
	}
	for i := range ops {
		op := &ops[i]
		if op.Outcome == Done && op.Result > highest.Result {
			highest = op
		}
		switch {
		case op.Kind == Read || op.Outcome == Refused:
		case op.Outcome == Unknown:
			unknown = append(unknown, op)
		case g.byValue[op.Result] != nil:
			return violated("two increments returned the same count", g.byValue[op.Result].maker, op)
		default:
			g.add(op.Result, op)
		}
	}
	slices.SortStableFunc(unknown, func(a, b *Op) int { return byStart(*a, *b) })
	for count := Value(1); count <= highest.Result; count++ {
		v, prev := g.byValue[count], g.byValue[count-1]
		if v == nil {
			if len(unknown) == 0 {
				return violated("the count rose by more than was added", prev.maker, firstToReach(ops, count))
			}
			v, unknown = g.add(count, unknown[0]), unknown[1:]
		}
		v.real, v.prev, prev.next = true, prev, v
	}
	for i := range ops {
		if op := &ops[i]; op.Kind == Read && op.Outcome == Done {
			g.byValue[op.Result].seen.add(op)
		}
	}
	return passed
}

func firstToReach(ops []Op, count Value) *Op {
	var reached span
	for i := range ops {
		if ops[i].Outcome == Done && ops[i].Result >= count {
			reached.add(&ops[i])
		}
	}
	return reached.first
}

// life returns the operations that made the version or found it in place.
func (v *version) life() span {
	life := v.seen
	life.add(v.maker)
	if v.next != nil {
		life.add(v.next.maker)
	}
	return life
}

// checkLifetimes finds a value that outlived its time.
func (g *graph) checkLifetimes() Result {
	for _, v := range g.versions {
		if v.real && v.maker.TTL > 0 && v.maker.Arg != Absent {
			if life := v.life(); life.start()-v.maker.TTL-g.tolerance > life.end() {
				return violated("a value outlived its expiry", v.maker, life.first, life.last)
			}
		}
	}
	return passed
}

// absentFrom returns the first moment at which a version may read as nil.
func (g *graph) absentFrom(v *version) time.Duration {
	switch {
	case v.maker.Arg == Absent:
		return v.maker.Start
	case v.maker.TTL > 0:
		return v.maker.Start + v.maker.TTL - g.tolerance
	}
	return forever
}

// checkNils finds a nil for which every version was either already overwritten
// or still had time to live.
func (g *graph) checkNils() Result {
	if len(g.nils) == 0 {
		return passed
	}
	type entry struct {
		*version
		madeBy time.Duration
		newest *Op           // the maker that started last, of this entry and those before
		absent time.Duration // the soonest absentFrom, of this entry and those after
	}
	entries := make([]entry, len(g.versions))
	for i, v := range g.versions {
		entries[i] = entry{v, v.life().end(), v.maker, g.absentFrom(v)}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.madeBy, b.madeBy) })
	for i, j := 1, len(entries)-2; j >= 0; i, j = i+1, j-1 {
		if entries[i-1].newest.Start > entries[i].newest.Start {
			entries[i].newest = entries[i-1].newest
		}
		entries[j].absent = min(entries[j].absent, entries[j+1].absent)
	}
	madeBefore := func(t time.Duration) int {
		return sort.Search(len(entries), func(i int) bool { return entries[i].madeBy >= t })
	}
	for _, op := range g.nils {
		newest := entries[madeBefore(op.Start)-1].newest
		if i := madeBefore(newest.Start); i < len(entries) && entries[i].absent > op.End {
			return violated("the key vanished before its time", newest, op)
		}
	}
	return passed
}

// explainNils gives each nil to the most recent version that could be absent by then.
func (g *graph) explainNils() {
	type entry struct {
		ready, lastSeen time.Duration
		version         *version
	}
	var entries []entry
	for _, v := range g.versions {
		if v.real && v.next == nil {
			lastSeen := v.life().start()
			entries = append(entries, entry{max(lastSeen, g.absentFrom(v)), lastSeen, v})
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.ready, b.ready) })
	for i := 1; i < len(entries); i++ {
		if entries[i-1].lastSeen > entries[i].lastSeen {
			entries[i].lastSeen, entries[i].version = entries[i-1].lastSeen, entries[i-1].version
		}
	}
	for _, op := range g.nils {
		// The version before any write is always ready.
		ready := sort.Search(len(entries), func(i int) bool { return entries[i].ready > op.End })
		entries[ready-1].version.gone.add(op)
	}
}
