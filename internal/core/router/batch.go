package router

// Batch ties together the calls that do one piece of work, in any number of rounds. Work that is partly done holds locks
// and memory, and is lost if one call is late. So a batch waits for a window whole, holding nothing. Once one of its calls has
// a place, the others wait for no window. If one is refused for the load, all are, and none has been sent.
type Batch struct {
	// Admitted, if not nil, is called from Flush when the batch's wait is over.
	Admitted func()
	state    batchState
}

// batchState only moves forward, and ends at either of the last two.
type batchState uint8

const (
	kept batchState = iota + 1 // it is past its verdict, and waits on
	admitted
	refused
)

func (b *Batch) is(state batchState) bool { return b != nil && b.state == state }

// undecided is also true of a call that stands alone.
func (b *Batch) undecided() bool { return b == nil || b.state == 0 }

func (b *Batch) become(state batchState) {
	if b != nil {
		b.state = state
	}
}

func (r *Router) admitBatch(b *Batch) {
	if b == nil || b.state == admitted {
		return
	}
	b.state = admitted
	if b.Admitted != nil {
		r.finished = append(r.finished, outcome{done: func(Result) { b.Admitted() }})
	}
}

// admitArrivals starts the calls that have come in this step, or has them wait.
func (r *Router) admitArrivals() {
	for r.arrived.first != nil {
		r.pass(r.arrived.first, nil)
	}
}

// nextInBatch returns the call behind one that waits, if the two are of one batch.
func (c *call) nextInBatch() *call {
	if next := c.links[placeLink].next; c.Batch != nil && next != nil && next.Batch == c.Batch {
		return next
	}
	return nil
}

// firstInBatch is the same for the furthest ahead, which may be the call itself.
func (c *call) firstInBatch() *call {
	for c.links[placeLink].prev != nil && c.links[placeLink].prev.nextInBatch() == c {
		c = c.links[placeLink].prev
	}
	return c
}

// pass moves a call whose turn has come, and the rest of its batch: to the longest lines that any of them has ahead, or else into the window.
// It returns how many calls they were.
func (r *Router) pass(first *call, passed *lines) (calls int) {
	var longest *lines
	for c := first; c != nil; c = c.nextInBatch() {
		ahead := r.linesAhead(c, passed)
		if ahead != nil && (longest == nil || ahead.queued > longest.queued) {
			longest = ahead
		}
	}
	for c := first; c != nil; calls++ {
		next := c.nextInBatch()
		c.held = r.waitClock() - c.joined
		c.queued.leave(c)
		switch {
		case c.Batch.is(refused):
			r.refuse(c)
		case passed != nil && !c.Batch.is(admitted) && r.now.Mono >= r.refusalTime(c): // behind a call that may wait longer
			r.refuse(c)
		case longest == nil || c.Batch.is(admitted):
			if passed == nil {
				c.window.noteDirect(c, r.now.Mono)
			}
			r.place(c)
		default:
			longest.lineUp(c, r.now.Mono)
			r.waits.Add(1)
		}
		c = next
	}
	return calls
}
