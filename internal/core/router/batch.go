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

// admitBatches starts each batch that has come in this step, or has it wait for the most crowded of its cells.
func (r *Router) admitBatches() {
	for r.batched.first != nil {
		batch := r.batched.first.Batch
		var tightest *admission
		for c := r.batched.first; c != nil && c.Batch == batch; c = c.links[placeLink].next {
			if !c.window.isOpen() && (tightest == nil || c.window.queued > tightest.queued) {
				tightest = c.window
			}
		}
		for c := r.batched.first; c != nil && c.Batch == batch; c = r.batched.first {
			r.batched.leave(c)
			switch {
			case batch.is(refused):
				r.refuse(c)
			case tightest == nil || batch.is(admitted):
				r.place(c)
			default:
				tightest.lineUp(c, c.joined)
			}
		}
	}
}
