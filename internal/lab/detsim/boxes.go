package detsim

import (
	"time"

	"github.com/gammazero/deque"
)

// What a processor spends, as on virtual machines whose hosts are busy.
const (
	stepCost      = 25 * time.Microsecond
	sendCost      = 40 * time.Microsecond
	receiveCost   = 25 * time.Microsecond
	messageCost   = 5 * time.Microsecond
	handshakeCost = 500 * time.Microsecond

	// timeSlice is how long a process keeps a processor while others wait.
	timeSlice = 2 * time.Millisecond
)

// box is a computer on which several hosts share some processors and one network queue.
// The hosts that are on none have processors and links of infinite speed.
type box struct {
	w     *world
	idle  int
	ready deque.Deque[*process]
	// used is the time that its processors have worked.
	used  time.Duration
	queue packetQueue
}

// task is a process as its box sees it. A step's logic runs at once when the step gets a
// processor. The step then keeps the process busy for its cost, and its frames leave as that is paid.
type task struct {
	// running means that it has a processor or waits for one, and again that another step is to follow.
	running, again bool
	// cost is that of the present step, of which paid has been spent. owed is charged to the next.
	cost, paid, owed time.Duration
	departures       []departure
	// used is all that it has spent.
	used time.Duration
	// resumes is when it is to take a step that a stall has put off.
	resumes time.Duration
}

type departure struct {
	after time.Duration
	leave func()
}

// wake has a process take a step as soon as it gets a processor.
func (b *box) wake(p *process) {
	if p.task.running {
		p.task.again = true
		return
	}
	p.task.running = true
	b.ready.PushBack(p)
	b.w.after(0, b.dispatch)
}

func (b *box) dispatch() {
	for b.idle > 0 && b.ready.Len() > 0 {
		b.idle--
		b.runSlice(b.ready.PopFront())
	}
}

func (b *box) runSlice(p *process) {
	t := &p.task
	if t.paid == t.cost {
		if t.again = false; p.alive() && !p.paused {
			p.run()
		}
		t.cost, t.paid, t.owed = t.owed+stepCost, 0, 0
	}
	slice := min(t.cost-t.paid, timeSlice)
	for ; len(t.departures) > 0 && t.departures[0].after <= t.paid+slice; t.departures = t.departures[1:] {
		b.w.after(t.departures[0].after-t.paid, t.departures[0].leave)
	}
	t.paid, t.used, b.used = t.paid+slice, t.used+slice, b.used+slice
	b.w.after(slice, func() {
		if t.running = t.paid < t.cost || t.again; t.running {
			b.ready.PushBack(p)
		}
		b.idle++
		b.dispatch()
	})
}
